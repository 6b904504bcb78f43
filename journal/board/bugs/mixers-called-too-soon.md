# The mixers were called too soon on full cores

**How it showed.** The judge's mix scenarios send 200 voters a second to twenty nodes on three cores. The fourth release keeps up with that. The new board and fronts served about 125, so the officer's stop refused members who had begun in time.

**Causes.** A replica calls for the mixers' votes when a certificate has lacked its last replicas for 100 ms. Where every node is slow, that is so in every view, and the mixers' votes then take more of the same cores.
Also, replicas and issuers each spent over a second on compressing the page as they started, though only the issuers now serve it.

I tried two changes, with one rehearsal each of 10 s at that rate, on three cores of a very busy machine.

| build | median wait, in s | the mixers' processor seconds |
| --- | --- | --- |
| 3dc2007e | 2.1 | 9.4 |
| unchanged | 2.0 | 11.4 |
| the mixers are called after 400 ms | 0.9 | 8.0 |
| and views are at least 120 ms apart | 1.0 | 8.4 |

I had expected fewer views to gain most, and they gained nothing. The wait before the call now grows with the board's lag, as its other timers do, and a replica compresses the page ahead only in older polls.

The two scenarios that had failed then held. **The waits in them still reach 11 to 13 s,** so they are near their limit. The profile is flat: the board's streams take a tenth of the time, and the checks of small batches a twelfth.

[One beat](../one-beat.md) later brought those waits to 3.4 s, and full cores now serve more voters than in the fourth release.
