# The service collapsed after a long outage

After 60 s without a quorum, the judge's `backlog-long` served almost nobody, and never recovered. The independent check of the third release found it. With the nodes on two cores, their cores were full 10 s into the outage with 1,300 devices waiting.
Their limit was 100 a second. In the three minutes after the repair the backlog grew from 7,000 to 23,000, and in the end they served nobody.

Three things fed one another.

- Each device asked all five issuers every 2 to 4 s, for ever, so the load grew with the crowd.
- An issuer took up to 8,192 claims and held each for 8 s. So it had a copy of nearly every waiting claim, and after the repair it signed for requests whose time had run out. Only a seventh of the issuers' time went on signing at all.
- Issuers asked one another for shares, and replicas probed them, over HTTP/1.1. Each request that overlapped another or timed out needed a new connection, which had to compete with the crowd's.

Now the gap between a device's rounds grows with its wait, up to a minute (`internal/util/hedge/schedule.go`, which the page repeats). A node that is behind takes only what it has lately finished in 2 s.
Before it comes to that, it keeps new connections from their handshake, since a refusal after the handshake costs many times more. Nodes keep one HTTP/2 connection to one another, and an issuer's is never dropped.

`TestANodeUnderACrowdTakesOnlyWhatItCanFinish`, `TestADeviceAsksEverLessOftenAndIsBackInTime`, `TestAFullRoleHoldsHandshakesButNotOpenConnections`, `TestAProbeThatIsGivenUpCostsNoConnection` and
`TestAPartysLatestConnectionOutlastsACrowd` show the parts. The judge's `backlog` set shows the whole.

The cost: a device that has waited for a minute, even through a fault of its own network, may wait another before it tries again. The close must wait for it too ([late members](../../closing/bugs/members-refused-as-late.md)).
A board that takes more than 1.5 s over every entry now gets fewer of them, where it used to get several copies of each.

## That was not enough

With those changes the judge's `backlog-long` still fell from 318 voters a second to between 9 and 100. The nodes shared three cores.

The crowd had moved to the replicas. Each kept 8,192 idle connections, whose garbage collections held up consensus, and the board went through nine terms in 55 s. So a strained node now drops connections that are idle for 10 s.
A replica also held handshakes back while the board did not work at all. Together those gave a steady leader, and about half the limit.

A profile then showed the rest. The replicas spent half of all the processor time, mostly on serving the page to devices that then queued at the issuers. A ballot took 1.8 s where it had taken 0.5 s, and an issuer takes only what it can finish in 1.5 s.
A replica's gate looks at its own queue of goroutines, which says nothing when other processes take the cores.

So a replica now has a brake (`internal/server/node/brake.go`). It lowers the rate of handshakes while the process is short of processor time and the board is stuck or a submission takes over 400 ms, and otherwise raises it.
The crowd then waits for the page, where a refusal wastes no earlier work. In a trial of the same scenario, with a limit of 288, the cluster served between 215 and 439 in each 5 s after the repair, and the backlog shrank while members came at the whole limit.
[The judge's runs](../../testing/trials/judge-runs.md) give the verdicts. `TestACrowdIsKeptOutOnlyWhileARoleIsBehindAndShortOfTime`, `TestABrakeFindsTheRateAtWhichARoleStaysPrompt`, `TestAReplicaTellsItsBrakeWhenTheBoardIsSlowOrStuck`
and `TestOnlyAStrainedNodeDropsIdleConnections` show the parts.

The brake of that trial tightened on a stuck board whatever the processors did. A tester of the close showed that one burst then held a replica at 22 visitors a second with idle processors, since the brake's own queue counted as strain.
That happened at a replica that was cut off, and after the close with two replicas down. It now needs the shortage of time in every case, and acts only while the poll is open.

**The 80% is not yet shown for the final code.** With that change, `backlog-long` served all 60,742 members, but only 67% of the limit in its slowest 10 s. The history showed a prompt board and a brake that was still climbing from its floor,
so 6e554ed had the brake return quickly to the rate that the board last kept up with. The next run failed too, with 47%. It shared the machine with the whole test suite,
and its limit was 162 while it served 350 a second at its end. For 50 s a ballot took a second although about as few devices came in as the brake ever allows. So a board that is slow for another reason, on busy processors,
can probably hold the brake at its floor. That cause was not shown. A third run, also beside other work, had a limit of 203 and a slowest 10 s of 51%, with the same trough from 20 s after the repair.
None collapsed, but nothing shows that the quicker return helps, and no run of it had a quiet machine.

Both runs with 6e554ed were worse than the one before it, so it was taken out again. [The judge's runs](../../testing/trials/judge-runs.md) have the figures since.

The cost: in an outage with a crowd that fills the processors, each replica gives its page to as few as 15 new members a second, so most cannot fill in their ballot meanwhile. A replica behind a proxy has no brake, since the proxy makes the handshakes, and no backlog was run that way.

## What the whole set showed

Once every backlog scenario had run, two held and three missed the 80%, with 57 to 73%. [The judge's runs](../../testing/trials/judge-runs.md) have the figures. All those at three quarters of the limit drained, once their generators had room.

Two profiles of the nodes' cores during a drain showed no great waste. Refusing connections took about 3% of the time with 4,000 devices waiting, and the gate's ticking too little to see. So cheaper refusals would not close the gap.
In `backlog-cut` the dip came 13 to 23 s after the repair, and the nodes were 8% idle as it began. The brake takes about 8 s to climb from its floor to that cluster's rate, and the rush of devices that already have the page probably holds it at the floor first.
That is not shown. A brake that eases faster while processors are idle is the next thing to try. It would not explain `backlog-down` or `backlog-long`, whose nodes were full in their dips, on a machine whose cores' speed varied by a fifth.
A later run of `backlog-long`, with no compiler or tester on the machine and the same brake, met the 80% with 92%.
The dips were later traced to [the brake's resting at its floor](a-brake-held-at-its-floor.md).

## Ideas that were dropped

Braking whenever the issuers are overloaded would let a flood on them take the page from everyone. Braking on slowness alone would choke a board that only has slow disks.

A `Retry-After` that grows with the queue was the first idea. But the cheapest refusal is a connection that is closed unread, which carries no header, and a lying node could send members away until after the close.
Asking one issuer in each round was the second. Past two dead issuers that takes three gaps, so for the same wait at the close it saves less than a third of the requests.

Devices must not wait for `/can-vote` before they claim. It fails while nodes are overloaded, so the crowd would be served in bursts. `/can-cast` is for them.
