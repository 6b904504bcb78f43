# Trying to break the fifth release's fixes for operators

A tester who wrote none of them ran the programs as separate processes, with no terminal.

## What broke

| sequence | what happened | now |
| --- | --- | --- |
| A club goes on from a backup with `--accept-risk`. Then that backup is put back again, or the start fails and an older one is tried. | It started unasked. Members voted again, and the declaration said nothing of the lost ballots. A copy made after the refusal let the same flag work twice. | [The anchor keeps the risks.](../../club/club-anchor.md#what-a-second-reader-changed) `TestClubRemembersARisk` |
| `club move` is killed after it has closed the anchor. | Neither folder started, and the move could not be repeated. | The same command finishes it. `TestClubFinishesAMove` |
| A club's list is longer than `max_members`. | The keys, backup and manifest were made first. The refusal named no setting, and raising the limit meant deleting the folder. `roll check` ignored the limit. | It is refused first, by name. `TestClubChecksTheLimitFirst` |
| The judge runs the fourth release. | It wrote a setting and a flag that this refuses, and misread its claims. | `turns-short` runs there, and breaks only D11, as it should. |

## What held

- **The anchor.** A club was killed 14 times while 400 members voted. It started each time, and counted 400. Copies made while it ran were refused afterwards, as was an older copy of a folder of the fourth release after the upgrade.
- **No early close.** Each outage began 28 s after the deadline, just before the last call, with a grace period of 10 s. The last call came 43 to 46 s after a pause of every replica for 5 s, a cut for 8 s, a pause of three for 6 s,
  or pauses and kills for 20 s. It came 75 s after a pause for 60 s, and 13 s after one of the issuers for 6 s. The judge keeps three of these as `true-*`. A build that always drops its wait fails `true-pause`.
  A build that ignores the nonce passes all three, so only `TestMajorityWaits` guards the nonce.
- **No late close.** Followers were killed in turn, cut off in turn, or paused in turn beside a dead one. The close was seen 41 to 45 s after the deadline, and 40 s is the least.
- **Questions.** Ten commands that ask changed nothing with no input, or with `n` or `y` from a pipe.
- **`--accept-risk` left in five replicas' settings.** It ended a second wait in the fourth release, and does not now.
- **Parties.** The fourth release's `officer setup` took four replicas, and seven mixers with no word on custodians. It now refuses both before it writes a file. The fourth has no `max_members`.
- **A mirror with a rate limit,** with 429 or 503. The fourth release gave up after 3 s. Both checkers now verify the demo's record in about 30 s.
- **The election file,** in 60 variants. None was misread, and each refusal named its cause.

## The fault tests that were changed

The new endorsing test has both cases of the old, and four more. The test of a restarted mixer keeps its limit. `TestTwoSlowMixersFinish` does not finish without the doubling.
The deleted tests of the traffic clock tested a promise that was given up. The two deleted tests of withholding, and the old one of secrecy, were expected to fail: those limits remain, and are now the officer's choice.
The judge's remedy for a split stops the replicas cleanly, where it killed them. That is gentler, but it runs only after a promise has been broken, so it changes no verdict.

## What is left

A club whose anchor is deleted stops at its next checkpoint, and needs `--accept-risk` although its folder is whole.
