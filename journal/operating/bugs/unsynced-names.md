# Files that were read back before their names were durable

A file is written, renamed, and then its folder is synced. A process that is killed between the last two steps leaves a file that the next process reads and acts on, and that a power cut still
undoes. The witness's head was the case that was found. Every file of a data folder or a key folder had the same window, except the pins, which synced for themselves.

So the cure is not in each reader. Taking a folder's lock, and opening a node's key folder, now syncs that folder and all below it. An issuer's head is also overwritten in place, but each run
stores it afresh before it signs.

`TestWhatAKilledProcessLeftSurvivesAPowerCutOnceTheFolderIsTaken` shows it. The cost is one sync of each folder at a start.

The review of this fix found that the folders above were left out. A wallet whose first run was killed just after it made them could store a secret, claim, and lose the secret in a power cut.
The same sync now covers every folder that leads to the one taken, and the wallet uses it. `TestASecretOutlastsAPowerCutInFoldersThatWereNeverSynced` shows it.
