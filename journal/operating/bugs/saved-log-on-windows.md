# The saved log never worked on Windows

The review of the third release found it. With `O_APPEND`, Go asks Windows for no right to write data, and Windows then refuses to truncate. The saved log truncates at every start, so an issuer or mixer warned, and read the whole log again.
It now opens the file plainly, and seeks to the end that it keeps.

No Windows machine was used. `TestTheFileIsOpenedSoThatWindowsCanTruncateIt` tests only how the file is opened. The fix costs nothing.

**On the third release.** `TestTheFileIsOpenedSoThatWindowsCanTruncateIt` fails at b7a05b1, since the file is opened with `O_APPEND`. That shows the flag on Linux, and not the fault on Windows.
