# A text formula read as empty, and empty lines as one long row

**How it showed.** The review of the third release found it. A member whose email address was a formula with no saved value was loaded without an address. A list with over 1 MiB of empty lines was refused with advice about a quotation mark.

**Cause.** The reader could not tell a missing value from an empty one, and counted the empty lines before a row as part of it.

**Fix.** A formula without a value is refused whatever its type. Empty lines are passed over before each row's size is counted.

**Tests.** `TestATextFormulaWithNoSavedValueIsRefused` and `TestManyEmptyLinesAreNoLongRow`.

**Cost.** Nothing.

**On the third release.** `TestATextFormulaWithNoSavedValueIsRefused` and `TestManyEmptyLinesAreNoLongRow` both fail at b7a05b1, the second with each kind of line end.
