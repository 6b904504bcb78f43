# A club did not hear what its backup knew

A tester of the latest fixes, a model, found the first three. Another suspected the last.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A backup with the result was attached during the pause, and the copy declared another winner. | The club looked for a result only as it began the pause. | It looks each second. | `TestABackupThatIsAttachedLateShowsAResult` |
| A backup that was attached after the result got no record, so a copy could be counted again. | There was one try. | The club tries until it stops. | `TestABackupThatIsAttachedLateGetsTheRecord` |
| A moved club started unasked, though a copy had gone on in its place. | A trace that lacked any of the folder's risks was taken for an older one. | Only a declared loss outdates a trace, and only if the trace has no later risk. Accepting a loss takes over the trace's risks, so a wrong clock can cost only one more question. | `TestTheBackupShowsAMovedClubThatACopyWentOn` |
| A share that hung kept the club from stopping or starting. | The club waited for calls that cannot be cut short. | It leaves one such call behind, and goes on as if the backup were unplugged. | `TestABackupThatHangsHoldsNothingUp` |

**Cost.** The club asks the backup about one more file each second. A share that hangs delays a start by ten seconds, and a stop by three.
