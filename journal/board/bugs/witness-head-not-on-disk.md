# A witness could cosign a head that was not on disk

A witness that was killed between renaming its head and syncing the folder read that head at its next start, and cosigned it again without a write. A power cut could then bring back the older head, and the witness would cosign another log.
The review of the third release found it.

A witness now syncs its folder when it loads the head, and a replica does so before it opens its log. [Every other folder](../../operating/bugs/unsynced-names.md) is synced when it is taken. `TestWitnessSyncsTheHeadThatItStartsWith` shows it. The cost is one sync at a start.
