# A member who loses their secret between claim and cast cannot vote

This is open. It takes a device that dies with its storage in the seconds between the claim and the cast, or an early claim, and a recovery code that was not kept.

It cannot be fixed for a member who keeps nothing but their codes, as long as no group of servers may tie a ballot to its voter. A recovery must add a vote if the member's credential is unused, and none if it is used.
The registrars hold the codes, so all the servers together can run the recovery themselves, on copies of the log. On the copy without ballot *j* it adds a vote exactly if *j* is that member's.
A recovery that replaces the old ballot shows *j* by what it removes. Sharing the secret among servers fails in the same way, since those servers then know the credential.

So recovery needs a secret that no server has, which is the recovery code. A password would be a weak one, since each guess can be tested against the public credentials.
What can be done is to keep the time short, and both clients now claim only when a ballot can follow ([spent-slot.md](../pages/bugs/spent-slot.md)).

`TestAMemberWhoKeepsOnlyTheirCodesCanStillVote` shows it on a running cluster, and is expected to fail.

The review of the third release reported it.
