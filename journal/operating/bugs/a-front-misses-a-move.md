# A claim front did not follow its issuer's move

**Who found it.** A tester of whole elections, a model.

**How it showed.** A group got a new public URL. Its claim front went on dialling the old one, and stayed in the balancer, so the new URL served nobody.

**Cause.** The front read that address once, and talked to nobody who could tell it another.

**Fix.** While a front without `--node` does not reach its issuer, it asks the replicas' public URLs for the address book every 2 s. It takes another URL that its issuer has signed, once the issuer has proved its key there. It stores nothing, and asks again after a restart.
The first answer was only to [leave the balancer](../../voting/bugs/a-deaf-front-kept-its-members.md), and to tell the operator to give `--node`.

**Test.** `TestFronts/follow_a_move_of_the_issuer`.
