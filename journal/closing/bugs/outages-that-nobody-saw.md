# The poll closed while no credential could be made

**Who found it.** Testers of the core, of the clients and of whole elections, all models.

**How it showed.** The issuers could not reach one another, or all those that serve members were down. `/can-vote` said `ok`, the poll closed on time, and members were left with a used code and no vote. An issuer whose data disk hung had the same effect.

**Cause.** A node had one bit of health, and the replicas only counted those bits against the threshold. The issuer's bit also ignored the write of its saved log.

**Fix.** A node now gives its condition as separate facts. Each issuer that serves members asks the others for `/head` twice a second, and says whom it does not reach. The replicas require a threshold that can sign, and one issuer that serves members and reaches enough of those. Fronts send members on while their issuer reaches too few.
The replicas' own public URLs no longer count from version 5 on, since no member needs them. A new election may not leave all the claims to one group, which could otherwise hold the poll open.

**What was not taken.** Failing the health of an issuer that cannot call out would hold open a working poll, since it can still give its shares to the others.

**Test.** `TestCanVoteAgreesWithWhatANewAndAReservedMemberGet` draws cuts for four layouts. Its first form also demanded that a member with a credential fail while the issuers are out, which was wrong. No Go test has the hung disk.

**Cost.** Each issuer that serves members sends eight small requests a second.
