# One replica could stop or mislead a party's command

**Who found it.** A tester of the core, and a reader of the testers' reports, both models.

**How it showed.** With one replica cut off from the others, `roll publish` never ended, though voting went on. By reading, the officer's images had the same fault, and commands that list entries could act on the list of a single replica that lagged.

**Cause.** A blob went to one replica, always the same, and the others had to fetch it from there. `AllEntries` made do with one answer if the other replicas failed.

**Fix.** If the entry is not logged within 5 s, the party gives the blob to the other replicas too. `AllEntries` now fails unless a majority answers.
Uploading to a majority from the start would have tripled the time for every large roll.

**Tests.** `TestABlobIsPublishedPastAReplicaThatIsCutOff`, `TestNoCommandTakesOneReplicasList`.

**Cost.** A command that lists entries now fails while most replicas are down.
