# After a role had moved, `join` could not take a later list

**Found by** a tester of the fix for [moving one role](../../operating/bugs/moving-one-role.md), a model.

**Cause.** With the other nodes running elsewhere, the moved one was this command's only node, so its refusal ended the command.

**Fix and test.** A group's seat that has moved is left out before anything starts. A new step of `TestAGroupsNodesOutlastOneThatMoves` failed before.
