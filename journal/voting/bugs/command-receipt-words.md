# The command's receipt lacked its fingerprint, and vouched for added words

**How it showed.** The file that `hustings vote` saves had no readable ballot fingerprint, and the one from `hustings receipt --recovery-code` had no heading at all. `hustings receipt` also said "Your ballot is saved"
of a file with the line "You voted for…" added, and nothing more. The review of the third release found both in the page, and the comparison of the two clients found them in the command.

**The fix.** One function writes the file, with both fingerprints. The check says that the signatures prove only the details which it prints.

**Test.** The case `receipt` in `cmd/hustings/vote_test.go`. It cost nothing.
