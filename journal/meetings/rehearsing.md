# Rehearsing a meeting

## The problem

A meeting's targets are times that a hall feels: from Put until the phones show the motion, and from Close until the screen shows a checked result. They hold for thousands of phones that stay connected for sixty rounds. The rehearsal had voters who came once and left, and a charter could be rehearsed only on one machine.

## Choices

**One harness for elections and rounds.** A rehearsal under a charter is now a plan that machines play, and one machine is a plan with one host. The elections and the meeting are two agendas on that. Folding both into the single election's runner was the other way. That one starts nodes, fronts and wrappers from a fixed manifest, and almost none of its steps fit a group's server, so only the events, the list of machines and the injector are shared.

**TLS across machines.** A charter allows plain HTTP only on loopback. Forwarding loopback ports would have put a proxy of ours in every path that is timed. So the servers get a self-signed certificate, and every process trusts it through `SSL_CERT_FILE`. The product has no switch for this.

**The checker's machine leads,** and not the first with voters. The time to a result ends at the chair's own checker, which must not share cores with 20,000 devices.

**The chair is a small program that reads the real chair's state.** It knows nothing of the faults. It prepares the next round while one is open, as a chair with an agenda would, and the report gives that time apart, for a motion from the floor. It posts no countdown, since that is in whole seconds and would move the close by up to half a second. So the devices are woken twice in a round, where a real hall's are woken three times.

Its patience is a guess at a person's. It omits a group after 10 s, and voids a blocked count after 25 s, so that a restart voids nothing and the meeting still goes on well within a minute. It also waits 14 s after an issuer is shown as lost, since a device takes 12 s to notice one that is silent.

**The load is open-loop.** A member's moment counts from the round's opening, and not from when their device showed it. A device that never shows a round leaves its member without a receipt, which fails the run.

**Devices share their checks.** Each has its own connections and parses its own news. A process derives a round's manifest and checks its keys once for all devices that got the same bytes. The figures therefore leave out a phone's own time.

**The invariant is tried on real servers.** A simulation of the state machine would be quicker and repeatable. But whether a reissued code is dead in a round depends on what the replicas copy, and whether a phone learns of a void depends on the issuers' news, and neither is in the state machine. The test's steps come from a seed and wait for one another, so it asserts no time. It takes about 30 s, of which 10 are the wait before a void after the close.

**Cheats and lies come from the laboratory's program.** At first a fault under a charter could only hit a whole server, so no mixer cheated and no replica lied. The group's server now takes the two functions that run a replica and a mixer, and `hustings-lab` passes the single election's wrappers. Those talk to the injector on their standard input and output, which a group's process already uses as its lifeline and for its last words, and one process holds many rounds. So each node opens a connection of its own on loopback, and first names its election or round.

A single election's mixer waits for the time of a cheat before it decrypts, as that is its last chance. In a meeting, that would hold round 1 for a time that counts from round 2. So only work after the last close waits. A round numbers only the mixers that it has, so a finding is matched to a cheat by the group's name. One run failed because the checker did not name a cheat in a round that was then void. The specification checks no shuffle there, so the expectation was wrong and went.

Small meetings and overlapping elections then met each of these faults, and every count was right. With 50 present on four cores, a lying or censoring leader put a result 3 to 5 s after its close.

## Measurements

On 32 cores of AMD EPYC with AVX2, which ran all 22 groups and the devices, in single runs:

| present | rounds | shown, p99 | close to verified | Prepare |
| --- | --- | --- | --- | --- |
| 2,000, plain HTTP | 5 | 0.11 to 0.21 s | 0.60 to 0.77 s | 0.6 to 1.1 s |
| 2,000, TLS | 60 | 0.05 to 0.32 s | median 0.64 s, worst 1.36 s | 0.5 to 1.4 s |
| 6,000, TLS | 5 | 0.16 to 0.67 s | 0.94 to 1.74 s | 0.6 to 0.8 s |

On four busy cores, with 500 present, a destroyed group was omitted 11 s later. The round that it blocked was void after 27 s. Its repeat had to wait for the floor, and was verified 50 s after the loss.

**Memory was the worst gap.** With 200 present on four cores, the servers held 3,646 MiB in round 5 and 4,088 in round 60, and 3,475 and 3,665 in a second run. The first guess was that rounds leaked. They hardly do: goroutines and open files stay level, and a process keeps about 10 KB for each round's notice and manifest. But a replica had 261 MiB resident for a live heap of 30. Each round made it compress two short files with Brotli, whose encoder takes 32 MiB for its usual window whatever the input.

| change | the five replicas in round 20, with 200 present |
| --- | --- |
| none, in two runs | 1,510 and 1,478 MiB |
| a window that fits the input | 1,112 MiB |

Each process now also gives its free memory back when a round's node stops. That was not measured alone. With both changes and 2,000 present, all servers held 3,692 MiB in round 5 and 3,781 in round 60, and the last ten rounds lay between 3,781 and 3,912. So the target of no growth is missed by 2% to 6%. Much of that came in one step at round 17, mostly at the issuers, and its cause was not found.

## What went wrong

- With two registrars, half of all Puts failed, since the replicas copied the two rolls into a round in either order. The rehearsal's chair tried again in silence, so the run only hung. It now says why it tries again.
- A group looked at a meeting only every 20 s, so the record came that long after the adjournment.
- The planted bug that takes a ballot after the close was first missed. The ballots that raced the close were never late enough to show it. One is now cast after every round's end.
- A planted bug counts only if the test fails with the words that belong to it, since a busy machine could fail it for another reason.

## Left out

A meeting ignores `think_seconds`, since a round's `burst` and `open_seconds` already fix when each member casts. No bug is planted against two wordings, which the log refuses twice over, by the notice's key and by its number.
