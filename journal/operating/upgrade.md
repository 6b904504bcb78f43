# Upgrading in the middle of a poll

**The problem.** A poll that began under 4b5525e must finish while its operators install this release, each at their own time. The tests of
stored files start every node in the new release at once, so nothing had shown that old and new nodes work together.

| option | why not, or why |
| --- | --- |
| A new fault, `upgrade`, in the rehearsal | The new program would have to write a plan that the old nodes read, and only new voters would be tried. Not built. |
| A script that starts nodes and voters itself | It would repeat the rehearsal, without its history check. Not built. |
| **The old release's rehearsal, with its program file replaced once the nodes have started** | Chosen. Each `kill` then restarts a node as the new release. The voters run as a second machine of the same plan, so they can be of either release. |

The script is `packaging/rehearse-upgrade.sh`, and `make upgrade` runs it.

## Runs

Each had 5 replicas, 5 issuers, 3 intake nodes and 7 mixers on production groups, and 300 voters a second, some of whom misbehaved. One node was
killed every 5 s and came back 1 s later. All ran on one 32-core machine with a load average of 100 to 200, so the waits mostly measure that load.

| order | voters | saved and counted | without a receipt | p99 and longest wait, ms |
| --- | --- | --- | --- | --- |
| mixers, replicas, issuers, intake nodes | 36,000 old | 34,927 | 0 | 1,461 and 2,282 |
| the same | 36,000 new | 34,926 | 0 | 563 and 854 |
| intake nodes, issuers, replicas, and only three of the mixers | 30,000 old | 29,100 | 0 | 280 and 442 |
| the same | 30,000 new | 29,099 | 0 | 1,373 and 2,351 |

Every history check passed, and both releases' checkers accepted every record. The last two runs show that old and new mixers can share one chain.
No file had to be edited: the cards and signed addresses that the changelog asks for are needed only for a new election.

Not tried: custodians, the old voting page in a browser, HTTPS, and going back to the old release.

## The third release

Old and new nodes no longer work side by side, so the script and `make upgrade` are gone. The tests of stored files now cover both earlier releases.
