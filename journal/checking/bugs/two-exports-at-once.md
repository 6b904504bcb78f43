# Two exports into one folder blamed the publisher

**Who found it.** A tester of the clients, a model.

**How it showed.** One of the two often failed, though the folder then verified.

**The cause.** Each rewrote files that the other was checking.

**The fix.** An export locks the folder itself, since a record may hold no lock file. Where the system cannot lock a folder, it goes on as before.

**Test.** `TestAnExportThatIsKilledInItsCheckGoesOn`.
