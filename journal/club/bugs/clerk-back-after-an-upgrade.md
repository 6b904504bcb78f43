# An old copy brought back a removed clerk after an upgrade

**How it showed.** A tester of the operator's tools found it. A registrar removed its only clerk under the third release, upgraded, and later put back a copy of `roll/`. The clerk signed in again.

**Cause.** [Clerks move to the key folder](../../registrar/bugs/restored-registrar.md) if that has no file of clerks, and a book without clerks made no file. So the copy's were moved in later.

**Fix.** The first command that opens a book makes the file, even an empty one.

**Test.** `TestACopyOfTheThirdReleaseBringsBackNoClerk` failed before the fix.

**Cost.** One small file. A copy that is put back before any command of this release has opened the book still brings its clerks, since nothing else records the removal.
