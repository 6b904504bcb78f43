# A claim names the changes that its device has seen

**The problem.** No list of withdrawals and corrections proves that it is whole. Release 4 [asked more and more parties](../pages/bugs/hidden-change.md), and [recalled a stalled ballot](../pages/bugs/recalled-ballot.md) after a change.
Each patch brought a fault of its own, and four stayed open. In a trial of the pages, a candidate withdrew while three members were casting, and one was told only "Your ballot is saved".

**The options.**

| option | verdict |
| --- | --- |
| The ballot names the number of changes. | A refusal loses a vote, and a liar can mark one member's ballot by hiding a change from them alone. |
| The replicas sign a fresh statement of the number. | One liar and two replicas that lag still hide a withdrawal, and it adds a signature to every visit. |
| The claim names the number. | Chosen. A claim already names its slot, so the number marks nobody, and a refused claim spends nothing. |

**The rules, and why.**

- The proof covers the number, or whoever passes the claim on could raise it. It must equal the log's, so that a device cannot name a change that has not come.
- It is checked after the slot's uniqueness, and an issuer's digest of a claim leaves it out. A retry therefore gets its signature after any change.
- It stands before the blinded credential, because an issuer's and a mixer's saved log keep only that much of a claim, and replay it through the same rules. It has four bytes, since 100 contests of 1,000 candidates allow more withdrawals than two would count.
- The refusal carries no receipts. One correction can have 20 KB, so they would need paging, and the device already fetches the receipts for a later deadline in a request of their own. That comes only after a refusal.
  The page first asked only the replicas. An older test, in which every replica hides the change, failed, so it now asks the issuer that refused as well.

**A wrong guess.** I first took any signature to show that the list was whole. It does so only for the browser's first claim: if an earlier one was logged and its answer lost, a retry is signed whatever has changed since.
So a press notes whether a secret was stored before it, and if so the page asks a majority of the replicas, as it does for a member who claimed early.

**That majority is now strict.** Release 4 went on with fewer answers after 10 s, which was one of the open faults. The cost is that such a member, whose line reaches only two replicas, waits, and must try another line.

**The wallet.** We meant to store each press under its number of changes. The wallet's names are hashes of a fixed list, so that needs a chain of reads. Instead a press that the page gives up is marked as `dropped`, and the next overwrites it in one committed write.
`released` holds the whole press, so an overwrite cannot confuse which choices were cast. That was the objection to overwriting in [the earlier file](../pages/bugs/left-page-holds-the-storage.md).

**What it gains and costs.** A visit has three requests fewer at Cast, and one TLS connection fewer, to the second issuer. A claim is four bytes longer. A change in the last seconds can make a member late.
The fourteen browser tests of the recall and its two expected failures gave way to the seven in `web/test/changes.test.ts`.

**What remains.** A change between a claim and its ballot does not stop the ballot, which counts like one cast just before the change. Reports therefore give the claims before each change, as well as the ballots.

**Telling that member.** They should still hear of it, beside their receipt.

| way | verdict |
| --- | --- |
| Wait for the page's next question | It comes up to a minute later, when most members have gone. It stays as the fallback. |
| Ask a replica after the receipt | It tells the replica, which may have seen the slot, when the member cast. |
| Ask a replica a fixed 15 s after the claim | It leaks nothing, and costs every visit a request and a handshake. |
| The intake node gives the number of changes in a header of its answer | Chosen. Only a page that lacks one asks for the receipts, on the ballot's own connection. |

It costs each intake node four small requests a second to a replica. A change in the last quarter of a second, or one that the intake node or its replica hides, is left to the fallback.
