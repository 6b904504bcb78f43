# Fronts as processes of their own

## The problem

Handshakes and HTTP were most of a voter's cost, and they fell on nodes that hold a party's key. So no role could add a machine, and one node's death put its load on the others.

## How a front is trusted

| option | why not, or why |
| --- | --- |
| List fronts in the manifest or the log. | The manifest cannot change in a rush, and both checkers would have to learn an entry that no count depends on. |
| Give each front a pass that expires, which the node renews. | Removal needs no message. But every ballot front dies some minutes after its intake node, and a replica's wrong clock shuts a group out. |
| **Sign a numbered roster, which spreads as moves do.** | Chosen. A front's certificate carries the roster, so adding needs no message at all. A removal reaches the replicas in the command itself. |

Only the last was built. Replicas [at first](bugs/removed-front-returned.md) kept rosters only in memory, and the group's node, its other fronts and the other replicas tell a restarted one within 2 s. A removed key could work again only if all of those had restarted or were down. It then admits what anyone can do through a front, within the group's quota.

An issuer has no peer listener. Giving it one would have changed cards, the address book and every firewall, and a first front would have needed a restart. So the front upgrades a connection to the public listener, and the peers' TLS runs inside it.

Rosters name no addresses, since fronts are usually on a private network that other groups cannot reach. The replicas find each front through the balancer instead, by a header. That also meets a front that is on no roster.
A front that gives another's name can end a look early, but has then been checked itself. One that picks its victims is not caught, as no host is.

## The balancer

HAProxy 2.6 ended a held connection to a paused front after 337, 352 and 342 ms, in three runs of `TestBalancer`. In 58 s with 36 nodes and eight balancers starved on three cores, each balancer logged at most seven drops, those at the start included.

- The check goes to the metrics listener. A crowded front stops accepting at its public port, so a check there would drop fronts because they are full.
- My first `/alive` waited until the node had once been healthy. That was wrong: in a rehearsal, no group answered at all until its issuer had read the roll. Issuers that restart together could even have waited for one another's heads for ever. A node is now always alive, and a front is once its key has been admitted.
- With TLS passed through, HAProxy cannot replay a handshake that it has sent to a silent front. It closes that connection. A claim or ballot is then sent again at once, but a member who was loading the page must reload or use a spare link. One of 1,600 did so in a rehearsal.

## The issuer's path

`BenchmarkClaims` sends 40,000 claims over one link to five issuers and one replica, all in one process on three cores of a busy machine. One X25519 exchange took about 37 µs. The runs alternated.

| change | µs of processor time a claim, for all six nodes and the link |
| --- | --- |
| a goroutine for each claim at the issuer | 241, 227, 219 |
| claims stay in their batch, from the link to their shares | 223, 210, 218 |
| and signers use the root that the claim carries | 201, 171, 185 |

I had expected goroutines and locks to matter most. They were about 5%. The profile showed 151 µs in three signers' arithmetic, of which 19 were square roots that the claim already gives. All six nodes now take about 5 exchanges a claim, against a floor of 3.9 for the signers alone.
Two runs of the middle row each stood still for about 4 s. Thirteen more runs, with every failure printed, did not, so the cause is unknown.
For the sixth release it ran 87 more times, under a watchdog that prints every goroutine. One run stood still for 2.06 s, which was just too short for the watchdog. The 69 shorter runs that followed, with a limit of 1 s, never did. Nor did 75 runs in the test suite of groups, on shared cores. One of those seemed to, but its watchdog was left over from the benchmark's trial run. The cause is still unknown.

The gathering issuer's own part is about 65 µs by that profile, which is two cores at 30,000 a second. That rate was not run. Between distant sites, the public listener's HTTP/2 window of 64 KiB would bind first: about 300 claims for each round trip between two issuers.

A follower now takes up to 64 bundles in one short step, not 16, which would have been 68 ms of the log at that rate. That is untimed.

Each claim's outcome is sent back by itself. If a batch were answered whole, one forged claim would make its 255 neighbours wait for a second replica's refusal.

## The ballot front's path

At 1,200 ballots a second on shared connections, an intake node took 209 µs a ballot. Its own work and its batches for the board were 12% of that, and the rest was HTTP, the kernel and the scheduler. So I changed only its limits.
It may now have 32,768 entries waiting for a replica. It leaves as many ballots unchecked as it saved in the last 150 ms, and 192 more. The price is that a sudden stream of forgeries can get that many past a busy front, once.

## Faults

Five replicas, three issuers, eight fronts and five balancers shared three cores, at 25 new devices a second, whose median wait was about 280 ms. These are the p99 of the 10 s after each fault, in two runs.

| fault | ms |
| --- | --- |
| an issuer is paused | 1,196, which overlapped a slow start; 513 |
| an issuer is killed | 436; 437 |
| a ballot front is paused | 495; 489 |
| a claim front is paused | 554; 1,340, while waits were still high from the replica's pause |
| a replica is paused | 728; 2,456 |

In the second run, every voter was slow from 3 s into the replica's pause until 9 s after it ended. I did not find out why. With only three fronts and no balancer on those cores, two pauses of a replica gave 596 and 463 ms, and a kill 385.
A later try had five replicas, eight fronts and four balancers on three cores, with six commands a second. Through three pauses of 8 s, no member waited over 0.8 s. That load is much lighter, so it does not rule out plain overload.
