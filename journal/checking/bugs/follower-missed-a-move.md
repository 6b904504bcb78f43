# `verify --follow` never learned of a move

**Who found it.** A tester of the operator's tools, a model, as a lead.

**How it showed.** Once every replica that it knew had moved, a follower waited without end.

**The cause.** It read the address book only at its start.

**The fix.** It asks for the book every five seconds, and follows each move that its party has signed. If every replica moves within those seconds, it must still be started again.

**Test.** `TestAFollowerGoesWithAReplicaThatMoves`, which does not end without the fix.

**The first fix had no effect on real nodes,** as a tester of the fixes, a model, found. It went by the numbers of moves, which only the private address book has, and its test served that book. The follower now takes the signed URL that most replicas give, and the test serves the public book.
