# A member checks their vote after the cast

## The problem

Releases 1 to 4 let a member test their device: it opened an encryption, another device showed the marks, and the first encrypted afresh. The documents said that this caught a page that changed votes.
It did not. A review played a dishonest page through the `voter` package. Three members chose Ann, and the verified result gave her one vote.

- The second member was shown the first's encryption and receipt, while the page cast something else. The test, the receipt and the look-up of the slot all passed.
- The third was given the first's secret. The two shared a credential, so even the recovery code found a saved ballot.

This is known as a clash attack. Nothing that a member could check was tied to that member. Reviewers also found that the test's words meant nothing to an ordinary reader.

## The options

| option | verdict |
| --- | --- |
| Keep the test, and add a check | The test passes under a clash, so it would only give false comfort. It is deleted from the page and from `hustings vote`. |
| Derive the credential from the secret and the slot, and have the checking page compare the slot's claim with the ballot | It stops the clash. But an honest checking page would ask for a slot and then for a ballot, and so show a replica whose ballot it is. |
| Return codes | Servers must know whose ballot it is. |
| Derive the ballot's randomness from the slot and a fresh seed | Chosen. The checking page asks only for one entry, and the record and the credentials do not change. |

A ballot's first element is *r*·*G*, so opening it for two slots needs a collision in a hash of about 252 bits. The seed has 144 bits, and the slot in the hash stops one guess from being tried against all ballots.
The class comes from the letter too. Otherwise a host could cast a heavy member's own choices under a light member's credential.

If 1% of members check, 500 changed votes go unnoticed with a chance of 0.99⁵⁰⁰, which is 0.7%.

## Decisions within it

- **The checksum does not cover the slot.** If it did, a borrowed code would look like a typing mistake. As it is, a cheat must either show a failure or imitate a slip, and the page says to report the second wrong try.
- **The code is never stored after the receipt.** Keeping it in the tab's storage would let it outlast a reload. But it proves a vote, and trying six million slots against it takes minutes, so it also names the voter.
  A member who reloads loses the check, and nothing else.
- **The receipt's screen has no link or QR code.** A dishonest page would lead to a checker of its own. The link is in the letter, which on paper has a second QR code for it. A voting code can be typed in its place.
- **A replica gained `GET /entry/N`.** Tiles would have hidden the index among 256 entries, but cost a bundle, three levels of tiles and a second reader of the log in the voting page.
  A replica that is asked learns that one network address cares about one ballot, as it does when a receipt is checked.
- **No rule of the record was added.** A checker cannot tell how randomness was drawn, and the command gives a check code in a poll of any version.
- **`hustings challenge` stays, as a reader only.** A poll of an earlier version keeps its pinned page, which still exports test encryptions in two formats. A wallet's `pending` file begins with the same text, so one that an earlier release left still opens.

## What it costs

The check comes after the vote is spent, so it shows a change and cannot undo it. It is no proof to others, since a member can make up a code that fails. A dishonest checking host learns the slot and the vote, with proof,
and a buyer of votes can ask for the code. A copy of the page on disk, or the command, avoids the first of those. A host can still read the votes that it does not change.

`TestCheck`, `TestCheckSwappedClass`, `web/test/check.test.ts` and `federation.test.ts` play both tricks, a swapped class and a changed vote.
