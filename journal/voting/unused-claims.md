# Three issuers can cast for unused claims

This is open. Three of the five issuers can sign any credential. More ballots than claims void the election, so they have room for one forged ballot for each member who claims and does not cast.

It cannot be fixed with blind signatures, which the brief prescribes. Blindness means that every credential fits every claim under some blinding factor. So the record with the forged ballot is one that an honest vote by the
claimer would have made just as likely, and no checker can tell them apart. Having members confirm their ballots afterwards does not help, since those who never cast are the ones who will not answer.

It is not impossible in another design. A ballot could prove in zero knowledge that its credential is hidden in one of the claims. That would replace the issuers' signature and need a new kind of proof, with its own cost for 6 million claims.
It has not been built or measured. A higher `issuer_threshold` raises the number who must collude, at the price of fewer that may be down. The result states how many claims went unused.

`TestThreeIssuersCannotCastForAnUnusedClaim` shows it, and is expected to fail.

The review of the third release reported it.
