# Refusals and copies filled a narrow mixer's link

**How it showed.** In the judge's `slow`, a mixer on 2 Mbit/s [lost its turn](../../testing/trials/judging-the-sixth-release.md#what-broke), since its proof reached the record 24 s after it was made. The repeated work put the result past its limit.

**A wrong guess.** We took the proof for the load. It has only a few hundred kB. It waits behind the mixer's list, which goes to the next mixer first, and that list was slow.

**Cause.** The relay's simulated network showed nothing wrong, since its links lose no packets and have no TCP. So a throwaway test played a mix's traffic among twelve relays over real connections, with one behind the judge's throttle. Its record of that node's requests showed three faults.

| fault | fix |
| --- | --- |
| Ten other nodes wanted the list too, and asked again 50 ms after each refusal. Under 200 refusals a second, the list moved at about 160 kB/s of the link's 250. | A node leaves a busy peer alone for a quarter of the time that it has been busy, up to 2 s. Urgent requests do not wait for that. |
| The link was kept for the list for 1 s from each request. A piece that took longer let everyone else in. | That second now begins when the piece should have arrived. |
| When the link came free, all ten asked for the same first 32 kB of each chunk. Those copies took 2 s, and left every window at its smallest. | A node that has waited over 2 s for a peer that it has not measured begins with a small piece, which the peer sends only once. |

| with | seconds until three replicas held both proofs, in each run |
| --- | --- |
| no fix | 31.0, 35.7, 38.0 |
| the first | 28.6, 29.6, 30.4, 31.0, 32.8 |
| the first and third | 26.6, 28.4, 29.6, 29.7, 29.7 |
| all three | 26.3, 28.4, 29.1, 29.2, 29.4 |
| simulated links, with no fix | 25.6, 27.4, 28.9 |

The machine was busy in some of those runs. The last two fixes are within the noise of these times, but they cut the bytes that the mixer sent to the others from about 900 kB to about 400.

**What we did not take.** A deadline that starts again at a released proof, or stands while bytes move, would let a mixer [keep its turn by doing nothing](a-turn-kept-by-doing-nothing.md). The deadline is unchanged.
A server could hold a request until its link is free, but the reader would take that for a stalled peer.

**Tests.** `TestANarrowMixerSendsLittleButItsListAndItsProof` failed without the fixes, on its count of refusals. So did `TestALongUrgentPieceKeepsTheUplinkWhileItTravels` and `TestUrgentChunksDoNotWaitOutTheRefusalsOfOthers`. No test fails without the third fix alone.

`slow` then ran twice, unchanged, on four cores. The first build also had a change to the request for stamps, which was not kept. It held both times, and nobody voted to move a mixer.

| ballots | the narrow mixer's longer turn, of 20 s | result after the close, of 150 s |
| --- | --- | --- |
| 39,891 | 16.2 s | 112 s |
| 38,309 | 17.0 s | 114 s |

**What is left.** The run that failed had 43,666 ballots, at which that turn would take about 19 s. So `slow` may still fail on a machine that casts more. The runs were not repeated without the fixes.
A mixer whose link cannot carry a list within the deadline is still moved, as it should be. The default deadline is 15 minutes.

**Cost.** A node may begin a download that is not urgent up to 2 s after its peer is free. A mix on fast links was measured only in the simulation of `TestCascade`, which still passes.
