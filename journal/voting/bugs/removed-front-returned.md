# A removed front's key worked again after a power cut

**Who found it.** A tester of whole elections, a model.

**How it showed.** A group removed a front. Every node was then killed, and all but that group's were started. A copy of the front's folder was admitted, and a restore of the group's node made that permanent.

**Cause.** Replicas held rosters only in memory, and a front's certificate brings its old one. [The design](../fronts.md) had accepted that, but had not seen that a restore believes the replicas.

**Fix.** A replica stores every roster before it answers the party that sent it, and reads them before it serves.

**Test.** `TestARemovalOutlastsARestartOfEveryNode`.

**Cost.** Each change to a roster costs each replica one small file's sync.
