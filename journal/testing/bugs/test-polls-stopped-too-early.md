# Two stored polls were not in the mix

**How it showed.** A new test ran `custodian stand-in` once on the stored polls that were "killed after the close". For versions 2 and 3 it said that the poll had not closed, which was true.

**Cause.** The script that made them waited for the words `mixer:2` in the status, which those releases print in every phase. So it killed the nodes between the officer's stop and the close.
The tests passed, since the new program closed those polls itself, and the custodians' test tried again until it had.

**Fix.** The script waits for the first mixer's completion. Both archives were made again with the programs of 5cb1a39 and b7a05b1, and every test of them still passes.

**Test.** `TestReleasedPollsCustodiansStandIn` now fails on a poll that has not closed.

It was found while that test was being written.
