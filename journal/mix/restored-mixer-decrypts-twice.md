# A mixer that is restored from its backup can decrypt a second list (open)

**How it shows.** The review of the third release described it. A forked board and the other mixers have an honest mixer decrypt a poll with one ballot less. Its operator later restores it from its backup, which holds the key and no pin.
It then decrypts the real poll, and the difference between the two is one member's vote. `TestAMixerRestoredFromItsBackupDecryptsNoSecondList` shows it, and is expected to fail.

**Why no fix is possible.** Take two histories. In one the mixer decrypted a fork, and was then restored. In the other it was restored having decrypted nothing. Its disk is the backup in both.
Everyone who saw the first decryption is corrupt, so they send it the same messages in both. It must decrypt in the second, since a backup from the first day is promised to be enough, and so it does in the first.

We looked for the argument's gaps, which are any state that is not rolled back and any honest party that saw the first decryption.

- Having other mixers or the replicas countersign the pin helps only if one of them is honest. With a sound board there is no fork to begin with, and a second honest mixer's own pin already stops the attack.
- The issuers now vouch for the log too, but the promise does not assume that any of them is honest, and they do not see a decryption.
- Custodians are offline, and need not exist.
- A counter in hardware is lost with the machine, which is the case that backups are for.
- Writing the pin to the backup before any share leaves would work. But backups are kept offline, so every count would wait for seven people.

What remains is the operator's own knowledge. A mixer logs `decrypted` when its shares leave, so the runbook has the operator look for that line before a restore after the close.
