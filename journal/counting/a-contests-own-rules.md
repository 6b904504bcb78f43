# A contest's own rules

A trial against real rulebooks found no wrong count, but found that most organisations could not adopt Hustings. One reserves a seat by age, and the trial declared two older candidates elected. Another takes regional winners out of its national count.
Each such rule is a function of the decrypted papers, so it is fixed in the manifest and both checkers apply it.

## Reserved seats

| option | why, or why not |
| --- | --- |
| Count as usual, and swap winners afterwards | The ballots of a candidate who cannot win never pass on. Hill's paper rejects every method that starts from the plain result. |
| Guard or exclude when one limit is reached | This is the older rule of Grey and Fitzgerald. With two overlapping tags it can reach a state in which no result meets both. |
| Hill's method: guard whoever is in every possible result, and doom whoever is in none | Chosen. It is published, and it is the same for approval and for all three STV rules. Only the opening of Hill's paper could be read, so the method was checked against Otten's restatement of it. |

Hill lists every possible result, and Otten shows that the list can be astronomical. Here a search over kinds of candidate answers one question at a time, and remembers the states that failed.
The manifest bounds their number, and at first that was thought enough. But valid contests with 8 to 18 overlapping random tags, and 200 to 1,000 candidates, did not finish in 15 s, since each stage searched twice for each of hundreds of kinds.
Trying the latest results before a search brought those of 200 and 300 candidates to between 8 and 12 s. A bound of 64 kinds then brought them under 1.4 s, and the worst of 1,000 candidates to 6 s. The tests' naive counter does list every set of candidates.

A guard or a doom often changes nothing. So the declaration does not infer that a limit decided a seat: it counts again without the limits, and compares. That doubles the time of such a contest.

A withdrawal can make limits impossible. Refusing the withdrawal would keep a dead candidate on the ballot, and stopping the count would void the poll. So a `most` always holds, and a `least` is lowered by a rule that looks at no vote.

Limits with "Re-open nominations" are refused. A guarded candidate could not lose to it, and without guards a reserved seat could stay empty although members wanted its candidate. No published method for the pair was found.

## Re-open nominations

Leaving every seat after its election unfilled is common, and the National Union of Students' model ruling calls that a distortion. Its own method, a further candidate of that name for each seat won, is used here.
The copies are written into the papers, so none of the three counts knows of them. At first only seats that a copy won were called re-opened. A random test then found seats unfilled "for want of candidates" after candidates had lost to the option, so every unfilled seat now is.

## Declared ties

Stopping an STV count at its first lot would stop most small ones, over two candidates with no votes, and the chair would have no way to go on. So only a tie that decides the last seats is declared.

## Linked contests

A person is known by their name in the manifest. An id for each candidate would be one more thing to get wrong, in the same way. The election file refuses names that differ only by case, accents or spacing, and `preview` lists who is linked.

## Marks

The page cannot stop an altered device from marking too few, and the least number depends on withdrawals. So short markings stay in the packing, and the count sets them aside in that contest alone.

## A quick vote

Building societies offer one, and it is disputed, because it favours the board that sets it. So there is none unless the election file gives one, and the declaration states it.
It makes many ballots alike, which would have let a dishonest page pass the old test of the device by showing one member another's ballot. So it waited for the check of the saved ballot, which replaced that test.
