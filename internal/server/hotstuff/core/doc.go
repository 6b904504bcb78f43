// Package core is the board's agreement on one log. It has no clock, disk, socket or goroutine.
//
// The protocol is HotStuff-2 (Malkhi and Nayak, ePrint 2023/397), over the board's own quorums. Its members
// are the replicas, numbered from 0, and after them the mixers, which vouch for the order and hold no entries.
// A certificate is a quorum's signatures on one claim. The leader of view v is replica v mod n.
//
// The rules of HotStuff-2, with votes sent to all, and plain certificates of timeouts:
//  1. The leader proposes a block on its highest certificate. Unless that is of the previous view,
//     it first waits to hear of the others' locks.
//  2. A member gives its first vote to the first proposal of its view, if the parent's view is at least
//     its lock. It locks on that view.
//  3. On a certificate of first votes of its present view, it locks on that view and gives its second vote.
//  4. A certificate of second votes commits the block, and opens the next view. Whoever sees it locks on it.
//  5. A certificate of timeouts opens the next view too. A timeout promises nothing.
//
// The proof needs any two quorums to share a member that votes once in a view, and never below its lock.
// So a member syncs its view, votes and lock before anyone hears of them. A replica cannot tell whether its disk
// is old, so it has one rule that is our own, and that only withholds votes:
//  6. At each start it rejoins. A hearing is a set of fresh statuses that shares with every quorum a member that
//     has forgotten nothing. A first hearing gives it a floor, above which it cannot have voted. In a second,
//     all have left the floor's view. It locks on the highest certificate that they show, and may vote.
//
// What is ordered:
//  7. Each replica sends its own batches to the others. A block names a base, which is a log that has been
//     applied, and all the batches after it. So any committed block is a snapshot too.
//  8. A replica votes only if it has itself reached exactly that base, has synced each batch, and has committed no other in its place.
//  9. An epoch's first block adopts a log that was there before, which must extend the logs of enough members.
//     That log is empty in a new election, an earlier release's after an upgrade, or what is left after a loss.
//  10. A replica signs as a checkpoint only a log that is committed and synced, and that extends every standing
//     checkpoint which it knows. A mixer cosigns one that enough replicas have themselves sent it, if it
//     is consistent with its head. This is a round of its own, since a checkpoint names no view.
//
// A driver gives a [Node] what it hears, and calls [Node.Step] after each other call and at least every 25 ms, or every 50 ms while it is quiet, or every [RestTick] while it rests.
// journal/board/hotstuff.md has the reasons, and the packages model and simulation test these rules.
package core
