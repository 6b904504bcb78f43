# The saved log never worked on Windows

The review of the third release found it. With `O_APPEND`, Go asks Windows for no right to write data, and Windows then refuses to truncate. The saved log truncates at every start, so an issuer or mixer warned, and read the whole log again.
It now opens the file plainly, and seeks to the end that it keeps.

No Windows machine was used. `TestTheFileIsOpenedSoThatWindowsCanTruncateIt` tests only how the file is opened. The fix costs nothing.
