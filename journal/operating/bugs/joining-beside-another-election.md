# Joining beside another election

A model that played an elections secretary held a by-election on the machines of an earlier poll, and found three faults.

- **Busy ports showed only after the fingerprint call,** and the checklist then told the operator to delete the data of the nodes that answered, which held the earlier election. `join` now opens and closes each port before it makes a key. A port that needs root is passed over, since a service may get it. No advice says "delete" any more: the checklist cannot tell another election from this one's earlier manifest, and moving a folder aside serves both.
- **A refused `join` stopped the whole set-up.** In the old folder it asked for the manifest under its old key, to learn whether the invitation was its own, and the server took that for a second user. Only a second card now counts. Whoever comes second with a stolen or a true invitation hands one in, so a theft still shows.
- **`mixer erase` failed in the group's folder.** It and `mixer show-backup` now find the mixer's folder from there, also where a service has moved it.

The tests are `TestABusyPortIsFoundBeforeTheCardLeaves`, `TestASecondKeyIsRefusedAndShows` and `TestEraseFindsTheMixerFromItsGroupsFolder`.
