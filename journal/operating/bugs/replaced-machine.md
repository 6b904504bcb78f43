# A replaced machine came back every 2 s

The shipped unit restarts a node after any exit. A machine whose party had moved knew that only in memory, and looked at it only after every replica had answered or timed out. With one replica
frozen it ran for 3 s in every 5, its streams displaced its successor's, and voters' longest wait went from 0.6 s to 34 s.

The node now stops the moment that it hears of the move, and writes the move's number into its key folder. It refuses to start while its own address has an earlier number. So nobody has to
delete the mark: `hustings restore`, or a new move, gives the address a later one. Letting any `--public` or `--peer` flag override the mark would not do, since the unit keeps such flags.

An old machine still runs until it first hears of the move, which it cannot avoid. If its disk is full it stops without the mark.

`TestAMachineThatHasHeardOfItsMoveNeverServesAgain` shows it with real processes, and `TestANodeThatHasHeardOfItsSuccessorDoesNotStartAgain` on one node. `TestANodeStopsOnceItsPartyHasMoved`
used to read a flag, and now runs a node. The cost is one more small file.

**A restore under the same addresses.** A tester of the operators' tools restored a mixer under its old addresses. That was no move, so the old machine heard nothing, and both ran with one key. The count was right in that one run.
`hustings restore` now always signs a move, so the old machine stops as after any other. `TestARestoreAtTheSameAddressesStopsTheOldMachine` shows it with real processes, and failed without the fix.

That alone would have caused a new fault: nodes do not follow a moved URL to a private address, so a group whose names resolve inside its own network would have lost sight of its restored node.
Each node now notes whether the moves have kept the approved URL (`TestOnlyTheFirstURLCountsAsApprovedAfterAMove`). The cost is version 3 of `network.json`, which is written only then.

A tester of that fix found that it missed the guide's usual path. A restore that may not listen on port 443 stops, and the service then starts the node. The move had been signed only in memory, so the old machine ran on.
A restore now stores a move to the same addresses before it listens. New addresses are still stored only once they work. `TestARestoreThatCannotListenStillTakesTheOldMachinesPlace` failed without that.

A tester of the operations then found two more faults of this fix. Each test failed without its fix, and neither fix has a cost.

- One restore at the same addresses made every list of moves a book of version 3. A lost machine that booted with the third release could not read it, and ran on. Moves are now sent without `kept` (`TestMovesAreSentInTheVersionThatTheThirdReleaseReads`).
- A restore at new addresses that was refused port 443 said that no step was left, and had stored only the old addresses. A refusal for want of rights now stores the new ones (`TestARestoreThatIsRefusedItsPortKeepsItsNewAddresses`).

A key that is put back by hand, with `hustings keys restore`, signs no move, since its address book may be out of date. The runbook uses that command only before any replica runs.
