# Cheap devices, and what a connection costs

## The problem

A generated device cost 7.4 ms, which is more than the servers should spend on it, and one process held them all. At 2,000 a second that process ran out of its 20,000 files.
Its voters also never stopped to think, so no server had to keep their connections. The rush could not be measured.

All figures here come from four virtual cores of a machine whose other 28 were busy. An X25519 exchange took 50 to 53 µs, and equal runs differed by up to a quarter. Figures are single runs unless stated.

## The generator

| change | gain by itself |
| --- | --- |
| A small HTTP/2 client on `x/net`'s framer, and claims blinded before their moment (36fe17e4) | 7.4 ms a device fell to 4.6. The second run had one node of each role, so three connections in place of four, and part of the gain is from that. |
| Our own TLS client, with key shares made once and no check of the certificate (2789de50) | 4.6 to 3.7 ms. Handshakes fell from 28% to 16% of the profile. |
| Key shares of the secrets 1 and 0 (f51cadf6), which replace those | It removes the decapsulation and the exchange, which were 10% of the profile. |
| That, with the visit of five requests | 2.3 ms at 700 a second, with the rehearsal's readers and meters included |

**The aim of 1 ms is missed.** Connections and requests alone take 0.7 to 0.9 ms in `BenchmarkVisit`, over a third of it in the kernel. Of the whole, blinding and unblinding take 12%, the claim's and ballot's proofs 8%,
and the regular expressions with which the client reads a receipt 6%. The rest is spread thinly. I kept the real client, so that every credential and receipt is checked.

A server cannot gain from the weak key shares, since its X25519 and ML-KEM take constant time. They keep nothing secret, so the package is only in `hustings-lab`. One device in 101 uses `crypto/tls`, and checks the certificates.
The judge keeps Go's own client, because it must also build against the fourth release.

## Processes

A device that waits has a connection to each of five groups, and one for its ballot. So a process takes 3,333 devices for 20,000 files. A fixed number of processes would have to suit the worst stall, and would make
every batch small the rest of the time. So one dealer fills as few as the rate allows, and keeps room for 2 s of arrivals.

Two versions failed. In the first, a new process fetched the election's keys as any client does, from the fronts. Under ten times the limit it stood behind the crowd, and voters started 14 s late.
The second asked the replicas, and was 21 s late while they were paused. Now the dealer saves the keys beforehand.

## Reaching several fronts

Several DNS addresses cost nothing and hide a killed front. They do not hide a paused one, whose kernel still accepts connections. HAProxy does, but takes cores and two files a connection.
Groups will use both, so the rehearsal has both, and a figure must say which. `--page-elsewhere` only leaves out the request for the page. A device still gets the manifest and keys from its front, which a content network would spare it.
`--cores` exists because roles that share cores slow one another under a crowd, which separate machines do not.

## The history check

It kept the whole Merkle tree, and eight bytes for each slot. It now works out the four lowest inner levels when it needs them. With 15 million voters on a roll of 60 million it holds 127 bytes a voter, or 1.9 GB,
in `go test ./internal/rehearsal/history -bench Memory -benchtime 1x -voters 15000000`. The report's waits add 24 bytes a voter.

## The servers' side

`BenchmarkVisit` in `server/node` gives 1.24 to 1.58 ms, or about 27 exchanges, for a visit's two connections and five requests. Handshakes take 38%, and system calls 18%. Each variant below ran three times, in turn with the listener as it is, which gave 1.46, 1.58 and 1.48 ms.

| variant | ms a visit | verdict |
| --- | --- | --- |
| no corking | 1.58, 1.56, 1.56 | No gain, and the device pays a tenth more. |
| no table for the answers' headers | 1.67, 1.30, 1.49 | No gain. |
| no limiter, lock or gate at all | 1.45, 1.08, 1.24 | This bounds what a finer lock could gain on two cores. The devices were as much cheaper in those runs, so most of it is noise. |
| no ML-KEM | 1.29, 1.05, 1.34 | Rejected: a recorded claim and ballot must stay secret for long. |

So I changed none of them. Session tickets stay off, since they would link a member's connections.

**The collector was the one real finding.** With about 7,000 thinking members connected, it took 23% of a claim front's time, since its pace had been chosen for tables without pointers.
With garbage of 150% of the live heap it takes 9%, and the front has 1.0 GB in place of 0.7. Only `hustings front` has that pace.
For the same reason I left the limit of 8,192 connections: each one that is kept is scanned at every collection. The limit of 990 pages a second protects a link of 1 Gbit/s, and `--read-rate` lifts it.

## What is left: work that does not shrink

With one node of each role, a voter costs 3.5 ms over all of them at 700 a second. But the standard twenty nodes keep 3.1 cores busy at only 80 a second: the replicas 1.7, the issuers 0.8, and the intake nodes and mixers 0.3 each.
At 200 a second, a replica spends 17% on checking small batches, 13% on Ed25519 and about 12% on its streams.

Following the log every 500 ms, in place of 200, took a fifth off the mixers and two fifths off the checker, and is kept. In the same two runs, 50 ms between proposals and 25 ms between batches, in place of 20 and 10,
took 12% off the replicas. I did not keep that, because four full cores cannot show what it adds to a wait.

## Under a crowd

None of these runs had the cores that it needs, and in all but the second the generator's cores were full too. So they show where to look, and prove no figure.

| run | what it served |
| --- | --- |
| One replica, and three issuers on a core of their own; 2,000 arrivals a second for 20 s | 324 to 476 a second in each 10 s while the crowd stood. The history check passed. |
| The same at 380 a second, with the replica paused for 30 s | 426 to 712 a second afterwards. The history check passed. |
| The judge's `backlog-long` and `backlog-drain`, with twenty nodes on three cores, and one core for the generators in place of eight | About 10 and 45 a second after the repair, of limits of 172 and 162. The generators were full from the start. I stopped both. |
| `backlog-drain` again, with the cheap client put into the judge | 104 a second in the 75 s after the repair, of a limit of 250. The backlog grew to 20,000, and I stopped it. |
| The same, with devices that ask one front a round once they hear `shut`, do not ask for entries, and wait 3 s for a second front after their first round | 180 a second, of a limit of 230, but from 60 to 345 in single 5 s. The backlog held at about 9,500, and I stopped it. |

**So service still sags when twenty nodes share three cores.** In the fourth run the nodes' cores were full, and handshakes were the fronts' largest cost, at roughly ten for each voter served.
A device that hears `shut` asks all five fronts in each round. Each front therefore has the whole crowd, and drops its connections at 8,192, so the next round probably needs new ones.
The last variant was only in the judge, and is not kept. In the page, it would let two fronts that falsely say `shut` cost a member two rounds, which the close of the poll does not allow for.
