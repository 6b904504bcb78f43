# A sealed slot file stayed in the officer's folder after every registrar had erased

**How it showed.** A tester of the operator's tools found it. The first registrar's `join` was stopped once and run again. After the election and every `roll erase`, the officer's `setup/` and the second registrar's key still showed who had voted.

**Cause.** The first registrar sends its slot file on every run, and only a registrar who imported it had it deleted. One who already had those slots never asked for it.

**Fix.** Just before it publishes, each other registrar has the server shred a file that adds nothing to its slots. The first sends none to a registrar who has published them all.

**Test.** `TestNoSlotFileStaysAtTheSetUpServer` failed before.

**Cost.** One more request. The file of a list that the other registrar never takes, or takes by hand, stays. The set-up server need not be running by the close, so the guide tells the officer to destroy `setup/`.
