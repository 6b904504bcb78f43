# The promises of the seventh release

A reader who wrote none of the code compared the seventh release's documents with the brief, the fifth release's list of 169 promises, and the sixth release's two pages at 6a4adab5. The two pages were compared sentence by sentence. The list was compared with the guides, and the commands' flags with the sixth release's. Promises that stand only in a command's help were merely sampled.

## What was narrowed without a decision

| promise | what had happened | now |
| --- | --- | --- |
| `/can-vote` says `ok` only while members can vote | A resting election saw a fault up to 35 s late. | The product is mended, and the sixth release's words stand. |
| The status and the night watch say the same (D58, D147) | They have that delay too, and one minute for clocks and certificates. | **It remains,** and the security page says so. Standing servers ask for the status all the time, so no election could rest if that woke it. |
| Pictures lose the camera's notes (D143), the balancer drops a silent front in half a second (D146), and the declaration names who won or lost by a limit (D133) | The sentences were lost when the guides were shortened. | They are back. |

The page of promises also had nothing on charters or meetings, and the security page lacked a charter's limits.

### The answer of /can-vote

The sixth release was not instant either. By its constants, it saw a silent node within 1.2 s, a log that commits nothing in 2 s, a node that takes no new connection in 2 to 7 s, and a dead host in 3 to 8 s. The seventh has the same times while it is awake.

Now a question keeps the replicas awake for five minutes, and gets `ok` only once they have been awake for 8 s. A known fault is told at once. Three groups' real servers were left idle for 13 s or more before each fault. After the change, the first question kept them awake for the two that followed.

| | before | after |
| --- | --- | --- |
| The intake node has refused new connections for 8 s, and a member's vote fails | `ok` | 503, after 0.7 s |
| The intake node hangs: the last `ok` | 3.0, 3.0 and 4.0 s later | 0.9 s later |
| Two of three replicas hang: the last `ok` | 1.1 to 1.9 s later | 1.9 s later |
| All is well: the wait for the first answer, and for the next | 0 and 0 s | 8.3 and 0 s |

It has two costs. A monitor with a short timeout can miss its first answer. And anyone can keep an election awake, at about 0.55 cores in place of 0.12.

| rejected | why |
| --- | --- |
| One test vote for each question | It shows no commit, and a stranger could make the nodes shake hands without limit. |
| Waking for 5 s only | A monitor that asks each minute would wait every time. |
| Answering 503 during a rest | Every idle election would raise an alarm. |
| Taking the time of the rest from the health monitor | It looks only now and then, and the first test got `ok` at the very start of a rest. |

## What changed by decision

| promise | change | decision |
| --- | --- | --- |
| D10, D11, D62, D74 | Stamps and test votes replace the timers. Extensions total at most `max_delay`, and `end_by` ends an outage. | the new close |
| D12 | A member has 12 s to reach some front, in place of 30 s. A failure that the tests see extends the poll. | the same |
| D20, D68 | Withdrawals and corrections end at the closing time, and a motion's words are fixed by the first claim. | the same, and the pages' fixes |
| D83, D84, D128 | Papers need no officer, so all the registrars can add some. Their deadline can unseal a result with no winner. | no lost key leaves ballots uncounted |
| D76, D98, D99, D109, D129, D149 | The anchor, `club move`, `roll accept-copy` and written-off envelopes are gone. A restore needs the files beside the backup. | the journal |
| D60 | Polls of versions 1 to 5 take no more votes. | fewer mechanisms |
| B15, D41 | A seed has one output and proof. A mixer that has lost its key folder draws a new seed under the same attempt's number, where it used to log a new attempt. Both give an independent shuffle. | derived seeds |
| D120 | A member may decline the file with their recovery code. | the shorter way to the receipt |
| D135, D67 | One setting declares all small boxes open, and small boxes are mixed together. | constituencies |

Four limits moved from the sixth release's known issues to the security page: a person listed twice, a claim that every server forgot, a journal that goes back with its machine, and Back at a dead host.

## What checks each promise under faults

[The judge's list](../../../judge/PROMISES.md) has every promise with its check in a poll. This table adds the other two settings. *All* means that every election or vote of the scenario gets the check.

| promises | in a poll | in many elections | in a meeting |
| --- | --- | --- | --- |
| A receipt is counted once, with one credential and one ballot for a member (B1, B5 to B8, D4 to D8, D15, D18, D19) | every run | all of `elections`; `TestOverlappingElectionsOutlastFaults` | all of `meeting`; `TestEveryRoundIsVoidOrCountsItsReceipts` |
| One log (B9, D21, D24, D26) | every run, `liar*`, `three-*` | all, without liars | the same |
| A proved, true result (B4, B10 to B12, D29, D30) | every run, `mixers`, `cheats` | all, without cheats | all; `TestEachCheatAtAMeetingIsNamed` |
| One version of a shuffle (B14, B15, D41) | `pair-*`, `old-keys` | only as far as the log shows | the same |
| The close (D9 to D12) | every run, and the set `closing` | all, with groups killed across two deadlines | a close while members cast and a group restarts |
| Voting goes on, and nodes come back (D44 to D51) | `faults`, `splits`, `power` | `elections` | `meeting` |
| A lying replica (D47, D56, D78) | the set `liars` | **not in the judge** | **not in the judge** |
| Crowds (D52, D53) | the set `backlog`, where D52 is a known issue | **none** | **none** |
| Replaced codes (D14, D17) | `roll` | the trial below | the trial below; `TestMeeting` |
| The journal (D154) | `TestNothingConfirmedIsForgotten` | the trial below; `TestAStandingClubOutlastsItsMachine` | the trial below; `TestAStandingClubsMeetingOutlastsItsMachine` |
| Calls and erasure (D157, D158) | | `TestOnlyAllowedCallsOpen`, `TestCharter` | `TestMeeting` |
| Papers, held results and lost keys (D83, D84, D155) | `held*`, `TestNoLostKeyLeavesBallotsUncounted` | not offered | not offered |
| Secrecy (B3, B13, D38, D39) | tests of the mechanisms | the same | the same |

### Reading the judge

Its checks use the judge's own record of requests and answers, and its own reading of the log. Receipts, rankings, stamps and breaks are all worked out again there. These are the gaps.

- The meeting's 60 s applied to each of the chair's commands, so a void and a put could take 120 s. It now runs from the loss to the next open vote. `meeting` held with that, in one run on two cores, where it took about 11 s.
- Every vote of its meeting has the same wording, and it does not compare that with what the chair put. The rehearsal does.
- A claim whose request it did not see passes the check on latecomers, which matters only for its browsers.
- It asks `/can-vote` only under load or near the close, so it could not have seen the delay at rest. Its auditing readers record those answers, and nothing checks them.
- No scenario takes a journal's store away, holds a club, or has a registrar confirm a change before its machine is lost.

### A trial of what the judge leaves out

Three groups' real servers held two overlapping polls with no grace period, and a meeting of two votes, for 40 members, on two cores. Members used `hustings vote`. One script recorded every command and answer. Another read the exported logs itself, and took only the verdict and the totals from `hustings verify`. Neither script is kept.

| fault | what clients got |
| --- | --- |
| Every process of one poll is killed. | Both polls' members got receipts. |
| A group's journal is away. | Both polls went on. A replacement of a code failed, and the old code still voted. A call waited, and named the group. A count waited, and ended 7 s after the store came back. |
| A replacement is confirmed, and that registrar's machine is then lost and restored while members vote. | All got receipts. The old code was refused, the new one voted, and the old folder would not run. |
| The same happens in an open vote of a meeting. | A member who had voted could not vote again with the new code, and could in the next vote. The old codes were refused. |
| A journal is away during a vote. | All got receipts. |
| A vote closes while 20 members cast, and the intake node's group is killed. | 15 got receipts, and five were told that they were late. None of those five was counted. |

Of 83 tries, 70 got receipts, and the longest took 3.2 s. Each receipt is in the final log, under a prefix of it. The logs hold no other ballot, no member has two, and the totals are exactly the saved marks. The check failed, as it must, when one mark or one answer in the record was changed. This was one run, with a very small load.

It found one false hint. `hustings vote` told three members who were late for a meeting's vote that the officer can extend the poll. That is not mended.

## Two changes to tests, read again

**A cheat in a void round need not be named** (0d19d3a1c). That is right, since such a round has no result, and its mix may have been cut short. But the rehearsal excused every poll that it did not know to have a result, so a firing with a wrong or missing poll would have passed in any rehearsal. And no test showed the objection being made. It now excuses only a round that the record shows to be void, and `TestOnlyAVoidRoundExcusesAnUnnamedCheat` checks that.

**The demo's check of a rejected mixer** went with the old demo (af8790aa3), and no other test saw that line of the results page. `board.test.ts` now gives the page a status with one rejected mixer, and wants that mixer's row marked and no other. A Go test already has a real cheat named in a replica's status. No single test goes from the cheat to the page any more.

## The two pages

They had 6,009 words, and now have under 4,800, with the new promises. Tables became lists, each fact stands on one page only, and a promise names one or two tests. The longer lists of tests are in the pages at 3390e1a72.
