# Joining waited for ever, and could not turn a late list down

**How it showed.** The review of the third release found it. After a restore, or when the first registrar began again, `join` waited without end and advised deleting `roll/`. A late list stayed in the book after a no, and the first registrar published it before any other had seen it. `roll publish` left the slots beside the backup out of date.

**Cause.** `join` decided by its own progress file what was published, compared digests only for the first list, and asked after it had imported. Any registrar published on seeing a matching digest, even one that had been given up.

**Fix.** Every list is compared, and the board says what is published. The first registrar publishes once the others show its digest, and they publish only after it, so there is one moment of commitment. Before it, a new list drops the unpublished members, and the others follow new slots by themselves. The question comes before anything is stored. `roll publish` saves the slots where `join` did.

**Tests.** The tests in `cmd/hustings/registrars_linux_test.go`. `TestGuidesJoining` let the first registrar finish a late list alone, and now runs both. Two tests waited for the words of the harmful advice, and now wait for the new ones.

**Cost.** For late members, the first registrar's `join` runs until each other one has joined. Withdrawing the digest on exit would not have been enough, since a killed process withdraws nothing. This fix still trusted [digests that were left behind](../../registrar/bugs/stale-digests.md).

**After an upgrade.** A tester of the operator's tools found one more. The third release fixed every slot that it took from a file, so after an upgrade in the set-up the second registrar passed over the file of a new draw as an old one, and both waited for ever.
It now compares that file with its slots, and says to move its folder away. `TestARegistrarWhoCannotTakeANewDrawIsToldWhatToDo` follows that advice.

**On the third release.** `TestARegistrarWhoWasRestoredCanAddMembers`, `TestTheFirstRegistrarCanBeginAgainAlthoughAnotherJoinsMeanwhile`, `TestNoLateMemberIsPublishedUntilAllTheListsAgree` and `TestALateListThatIsDeclinedAddsNobody` all fail at b7a05b1.
The first also fails there without its first restore, since the slots beside the backup lack the member who was published by hand.
`TestARegistrarWhoCannotTakeANewDrawIsToldWhatToDo` is of a later fix. With that fix taken out, it waits for the advice in vain.
