# A rehearsal's report gave a destroyed node a peak of 0 MiB

CI found it, and refused a whole landing for it. `TestAPollClosesByTheClockThroughLostAndFloodedNodes` destroys a replica half a second into the poll, and the report said that it had never used any disk.

The supervisor samples a node's folder, and then rests for a hundred times as long as the sample took. The first sample sees an empty folder. On a busy machine it can take 60 ms, so the second came after the node was destroyed.
Only a node that lived to the end had its folder measured once more.

Now the folder is measured whenever a node's process is ended, before a fault can delete it. `TestThePeakCountsWhatANodeWroteJustBeforeItLostItsDisk` failed three times in three without that. It costs one walk of the folder after each kill.
