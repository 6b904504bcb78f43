# After a set-up by hand, `keys backup` left out a registrar's slots

**How it showed.** A tester of the operator's tools found it. A registrar who was set up by hand ran `keys backup` after publishing, as the runbook says, and got no slots beside the file and no warning. When the folder was lost, no code could be sent or replaced again.

**Cause.** The command knew a registrar only by the file that `join` and `restore` write.

**Fix.** It also knows one by a `roll` folder and the manifest. It notes the backup, so that `roll publish` keeps the slots beside it up to date. The guide to setting up by hand now has that step, since a backup from before the import cannot have the slots.

**Test.** `TestARegistrarWhoWasSetUpByHandCanBackUpItsSlots` failed before, with real programs.

**Cost.** The command makes a folder `join` for its note. A registrar who keeps the roll elsewhere with `--data` must still copy that folder, as the registrar's guide says.
