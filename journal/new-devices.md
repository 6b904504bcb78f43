# Voters who start at the link in their letter

## The problem

The rehearsal's voters shared connections, and one in a hundred loaded the page, over plain HTTP. Real voters each bring an empty cache and their own TLS connections. Once the generator did
the same, 3,000 a second gave a p99 of 4.2 s on machines of 4 cores, and the replicas' processors were full. Their links were at 60 to 70%.

All runs here are on the machines that [Performance](../docs/performance.md#a-voters-wait) describes. The tunnel that carries a machine's traffic took a quarter of a replica's busy time, and the host held back
up to half a core more, so a replica had about 2.3 cores for itself. The same work took up to a third longer in some quarters of an hour than in others. Only runs that follow one another compare well.

## Keeping the generator honest

The generator is Go and the page is TypeScript, so they can drift. A list of requests that both must match would have been simplest, but it cannot show that the page waits for one answer before it asks for the
next. So the browser test takes its steps from a live generated voter, and lets no answer through until the page has made all the requests of a step.
Its first run found that the page asked three replicas about the slot at the review, where the generator asked one.

A voter tries the spare link after 3 s even when the first is refused at once, since a person needs time too. Without TLS the old 250 ms stays: a default rehearsal must give a receipt to whoever
arrives 2 s before the closing time, and a wait of 3 s on a dead link cannot.

## What lowered the cost

| step | voters a second | median, ms | p99, ms | kept |
| --- | --- | --- | --- | --- |
| the start, with a page of 116 KB | 2,500 | 714 | 3,990 | |
| corked sockets, pushed after 1 ms | 2,500 | 346 | 3,266 | yes |
| a page of 80 KB | 3,000 | 542 | 3,594 | yes |
| the issuer gives the second opinion on the poll | 3,000 | 233 | 482 | yes |
| twice as much garbage between collections, in the same run | | | | no |
| the gate serves in order for 400 ms and not 100, and pages are paced | 3,000; 4,000 | 200; 289 | 254; 413 | yes |

**Packets.** Go's HTTP/2 server writes each frame apart, and a frame of 16 KB in two pieces. A replica sent 31,000 packets a second for 500 pages, and 13,000 with the cork. A buffer in the process would also
have saved the system calls, but each slow reader would have held one. HTTP/1.1 is cheaper for each request, but a browser then opens a connection for each request that it makes at once.

**The second replica.** One replica could hide a withdrawal, so the page asked a second. That connection carried two tiny requests, and was half of the replicas' handshakes. A connection cost a replica about 630 µs, and a request 50.
Dropping the second opinion when the first replica is also the page's host would be sound, since that host controls the page anyway, but it would not help a page from nginx. The issuer follows the log itself,
has processors to spare, and gets a connection in any case. The page picks one of another group than the replica's.

**The collector.** More room for garbage made an intake node spend more on clearing fresh memory than it saved.

**The key exchange** is a third of a connection's cost. Its post-quantum half stayed, for the [same reason as before](cost-per-voter.md#new-tls-connections).

**Pictures.** A budget of bytes did not protect the vote: with 25 pictures of 3.5 KB the link had room, but the requests took the processors, and the median wait was 10 s. Pictures are now also refused for half a second after
any handshake has waited 10 ms. That gave a median of 347 ms and a p99 of 769, with 4.5 pictures for each device.

## Restarts

An issuer's restart is in [its own file](issuer.md#a-restart-that-does-not-read-the-log-again). The first run at 11.7 million entries showed that a replica took 17 s: 4 to check its log's hashes, 11.4 to replay it, and 1.7 to rejoin.
The replay's one applying thread spent two thirds of its time in cache misses, in the tables of slots and credentials. Looking up 128 entries ahead lets the processor overlap those. On a synthetic log of that size the thread's
time fell from 7.2 s to 5.8, and the replay's from 7.3 to 6.8, since hashing then fills the four cores. A stored copy of the state would be faster still, but the log would no longer be a replica's only state.
