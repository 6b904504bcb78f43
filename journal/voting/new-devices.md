# Voters who start at the link in their letter

## The problem

The rehearsal's voters shared connections, and one in a hundred loaded the page, over plain HTTP. Real voters each bring an empty cache and their own TLS connections. Once the generator did
the same, 3,000 a second gave a p99 of 4.2 s on machines of 4 cores, and the replicas' processors were full. Their links were at 60 to 70%.

All runs here are on virtual machines of 4 vCPUs and 1 Gbit/s, which docs/performance.md describes at 3dc2007e. The tunnel that carries a machine's traffic took a quarter of a replica's busy time, and the host held back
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

With that change and a warm page cache, on busy hosts, a replica took 5 s to check its log, 8 to 11 to replay it, and 2.5 to rejoin. The voters' p99 in those seconds was 0.7 s. After all five issuers were killed it was 7.9 to 9.4 s.

## The runs

The quiet runs were made before 13:00 on 21ad042, or just before it for the pictures. From then on other work shared the hosts. The same commit, run again, had a p99 of 1.2 s at 3,000 a second and 10 s at 4,000.
The busy runs at 6 million members, the overload and the restarts were on a working tree between 92174eb and 2d53086, whose gate was 6 goroutines deep. Two of the picture runs and one run of the
killed nodes had the [earlier gates](overload.md#real-voters-and-a-gate), which gave 1.7 to 3.7 s without a fault. The final commit was never run on quiet hosts, and most rows have fewer than the three runs that were planned.

| the target | result |
| --- | --- |
| a p99 of 500 ms at 3,000 new devices a second | Met once, on quiet hosts with a small roll. Missed in every run at 6 million members, all of them on busy hosts. |
| 1 s with pictures | Met once on quiet hosts, by refusing most of them. Missed on busy ones, where even refusing 25 requests is too much. |
| the bytes of a device | Met. |
| 4 s after a node dies | Met for an issuer, an intake node and a mixer. Met for a replica on quiet hosts only: on busy ones its voters overload the other four. |
| twice the capacity | The mean is 92% of the capacity, but single seconds fall to 64%. |
| 1 s with nginx and distant nodes, on 2d53086 | Missed by half a second. The rate held, and the waits lie close together, which points to the chain of round trips and not to a queue. |
| floods on 2 cores, 1 s | Two runs of six met it, and the worst was 1.15 s. |
| a restart within 15 s | Met by issuers and intake nodes. Missed by replicas, and by mixers, which keep no copy of the log. |

Where the replicas serve the page, the bottleneck is their processors: handshakes, the page's bytes through the kernel and the tunnel, and consensus all share four cores. The next steps would be fewer round trips for a device, a stored copy of a replica's state, and a saved log for mixers.
