# A review of the cryptography

**A language model made this review, not a human expert.** It wrote none of the code that it read. The review is no
substitute for an audit, and an election that matters should have one first.

## How it was done

It read `internal/crypto`, the packages of the election and of each online party, `audit`, `voter`, `web/protocol` and the
voting page's client, beside the specification. It derived each equation of the shuffle and the decryption again, and
followed each secret from where it is drawn to where it is stored or sent.

Only abstracts and excerpts of the papers were at hand. So the shuffle was compared with fragments of other
implementations of Bayer–Groth and with the summary of a Coq proof of its soundness, and the aggregated Schnorr proof with a
second-hand account. Nothing here is a formal proof. The consensus protocol and the counting rules were not reviewed.

## Found and fixed

No way was found to make a checker accept a wrong result. No fix changes the record's format or any transcript.

| finding | what it took | fix | test |
| --- | --- | --- | --- |
| **One seed could serve two joint keys.** The sealed seed was bound to the election, position, input and rows. The election's identity does not fix the joint key. Under `Y` and `Y + δ·G`, one seed's outputs differ by `δ·ρ·G`, which gives every `ρ·G` and so the permutation. A trial linked 100 rows of 100. | A forked log with a second key from one dishonest mixer and as many ballots under it, and an honest mixer restarted without its note of the poll. That is a large coalition, but one honest mixer is promised to be enough. | The seal covers the joint key. | `TestP9ASealedSeedOpensForOneStatement` |
| **An early claim hid nothing from the issuers.** The command and the page kept only the secret, so a cast sent the claim again, slot and all, seconds before the ballot. | One curious issuer or replica. | Both keep the signature, and name the slot to nobody once they have it. | `TestC7AnEarlyClaimIsNotRepeatedAtTheCast`, and C7 in `web/test/vote.test.ts` |
| **Another member's recovery code wasted a vote.** `hustings vote` claimed the slot for a credential that was already someone else's. | A mix-up in a household. | The code must match the slot's claim, as on the page. | `TestRecoveryCodeCarriesAVoteToAnotherDevice` |
| **Erasing one election destroyed the key of another** in the same folder, and told the owner to destroy the backup too. | One key used for two elections. | The key stays while another election's sealing key does. | `TestEraseWaitsForTheResult` |
| **A resumed state forgot where the close was.** A restarted mixer writes its note of the poll again. Had it read on by then, its next start would have skipped entries. | A race, and two restarts. | The resumed state keeps the close. | `TestResumedStateGoesOnAlike` |

## Checked, with nothing found

- **Short weights in the shuffle.** The permutation and both lists are fixed before `t`, and both matrices before `y` and
  `z`. A wrong list then passes with a chance of 2⁻¹²⁸ for each hash that the prover tries. The weights need only be
  independent, not powers. They appear only in hiding commitments and under full-length masks, so nothing leaks.
- **Padding.** A cheat may swap a row with the padding only if that row holds the identity, so the plaintexts stay the same.
- **Transcripts.** Each holds the election, the prover, the whole statement and every earlier commitment. Each nonce derives
  from a secret and all that its challenge will hash, apart from values that the secret fixes.
- **Merged equations.** Every weight is drawn by the checker, after the proofs. The chain's are a link's times a
  component's, which is a polynomial of degree 2 in full scalars. Only the decryption's weights are hashed, and they hash the shares.
- **Batches of BLS signatures.** Each of the 40 digit sums is tested for the subgroup, and 3 is the cofactor's least prime, so
  a bad point passes with a chance of 3⁻⁴⁰. The weights are secret and fresh. An issuer and a voter both test before they
  multiply by a secret.
- **The aggregated Schnorr proof** hashes all the public keys and has no term in `c⁰`, so one registrar's key cannot cancel
  another's, nor a credential the ciphertext.
- **Key generation and escrow.** A deal's proof and each share's HPKE context bind the election, purpose, dealer and holder.
- **Decryption** has one entry point, whose caller cannot name the list. Previews and announcements start work early but never
  add a link. Shuffling an unverified list uses only the public key and a seed that serves nothing else.
- **The lot** is fixed by the keys. The last mixer to decrypt sees it first, and can only delay it.
- **Trust in earlier work.** `Vouch` serves only a replica's own log, and entries under a quorum's checkpoint, which it
  checks before it endorses a result. A mixer's note of the poll is under a MAC. `verify` uses neither.
- **Limb bounds.** The proofs in `avx512/field.go` and `g1/wide.go` were recomputed, and the sizes in each formula traced.
- **One Ed25519 key** signs entries, checkpoints, a certificate and TLS handshakes. No message of one kind starts as another's does.
- **Decoders** refuse every second encoding. **Logs, metrics and status** hold counts and public hashes, and no code reads
  a client's address.

### Timing

Each operation was timed on a fixed sparse scalar and on random ones, in random order, on a busy AMD EPYC. The figure is
the largest Welch's |t| over the fastest 25%, 50% and 90% of runs; above 4.5 suggests a leak. On so noisy a machine this
shows only that there is no gross one.

| operation | runs | portable | SIMD |
| --- | --- | --- | --- |
| ristretto255, 8 points times a key | 30,000 | 1.0 | 1.2 |
| ristretto255, the generator times 8 secrets | 30,000 | 1.2 | 1.2 |
| G1, 4 points times a key | 30,000 | 1.4 | 1.5 |
| control: the variable-time sum | 5,000 | 215 | 293 |

## Left as it is

These follow from the design.

- **A quorum of replicas can mint credentials.** An issuer keeps no roll and no history, so it signs any claim that has a
  receipt. Like three issuers, three replicas can add as many ballots as there are unused credentials. A fork that only
  issuers are shown leaves no evidence.
- **A forked board can shrink the crowd.** If it shows every honest mixer a poll of a few ballots, they mix and decrypt those.
  Their pins then keep the real poll from ever being counted, so it cannot be hidden. Blind credentials still stand.
- **A pin is lost with the key folder.** A mixer restored from its backup would decrypt a second list for a forked board.
- **The log's order is public.** A registrar knows whose slot is whose. In a quiet poll, a ballot that follows a claim within
  seconds is that member's, and nobody needs an address to see it. Only an early claim helps. The mix still hides the vote.
- **The address book of version 1 is not signed.** The replica that supplies a voter's can have both claim and cast sent to itself.
- **A challenge shows what a ballot holds, not that it is private.** A dishonest device can signal through `r`, or through
  the counter that embeds a payload.
- **Decryption shares leave before their proof is checked**, to save a pass. A mixer whose hardware miscalculates could leak
  something of its key. Secrets are not wiped from memory, and the page's big integers take variable time.

## Version 2

**A language model made this second review too.** It wrote none of the Go that it read, and had no paper at hand. It covers the
cryptography that is new since `4b5525e`. It does not cover the rules by which witnesses decide to cosign, the curve formulas in `lanes`, or timing.

It found no way to make a checker accept a wrong result, and none to link a ballot to its voter.

### Found and fixed

| finding | what it took | fix | test |
| --- | --- | --- | --- |
| **A mixer did not check the bytes of its own output.** It weighed the points from which it had made them. After a fault between the two, it took for valid a link that everyone else rejected, and never shuffled again. As the last mixer it would also have pinned that list, and refused to decrypt any other. | One flipped bit in the output, during the shuffle. | The check decodes the output. That costs about 0.5 µs a ballot: 2.6 µs for one's own link against 2.1, in the best of three noisy runs. | `TestAMixerNoticesAFaultBetweenItsPointsAndItsOutput` |
| **A replica could serve a checkpoint that only one checker opened,** with U+FFFD in the name on an unknown line. | One replica. | Both refuse it. | R7 in `v2/record.json` |

### Checked, with nothing found

- **The proof in bands.** The argument in the specification was derived again. The product of a band's two polynomials has degree 2h − 1, so 2h
  challenges fix it. The factors σ are Lagrange's with the value at h replaced by the sum of those at h to 2h − 1, and no mask appears at those points. `K_h`
  is absent, so `E_h` hides no message. The simulator fails only where ψ₀ or σ₀ is zero. Prover and verifier follow the specification, round for round.
- **Weighing each list once.** S14 of one link and S15 of the next each get a fresh secret scalar after both proofs are fixed. A link counts only when both
  of its sides have passed, and a remembered verdict is bound to the joint key. Cached square roots are squared before use.
- **Derived masks.** Each round's masks hash the seed, the box, the whole statement and every earlier commitment. The proof's digest is written
  before the proof leaves, under a name that comes from the sealed seed. The seal is authenticated, so a board cannot offer one seed under a second name.
- **Slices.** The weights hash the list and every slice, and D8 is checked for each element of a row. A mixer works out `R*` itself, from the list that it
  verified and pinned, so its share reveals nothing that a full decryption would not. Its nonce covers `R*`.
- **Boxes share the mixers' keys.** That is safe because a ballot proves the randomness of each of its ciphertexts, under a transcript that holds all of them and the class.
  So nobody can move another's paper into a smaller box.
- **A key for each class.** Each class's polynomial is hashed from the seed under its own name, so the keys are independent. A deal's proof binds that name. Claims
  and ballots bind the class and its joint key.
- **Mixed batches of signatures.** One secret weight for each signature serves both sides, and the messages are summed key by key. A forgery passes with a chance of
  3⁻⁴⁰ for each batch, and nobody can try offline.
- **Cosignatures.** The signed text holds the election and the whole body, and starts as no other message of a mixer's key does. A provisional body never stands.
- **Limb bounds.** The five steps in `avx2/doc.go` were worked again: the worst column has 96 terms' worth of 2⁴⁵·W, against a limit of 2⁵²·W. For G1, the test that
  computes the worst case was read against the generator, and its numbers were not worked again.

### Removing each check

Each verification equation, weight and binding was removed or weakened in turn, in 49 ways in Go and 38 in TypeScript. Vectors for a paper of two elements had
just been added, and they caught a D8 that looks only at the first. Six changes passed every test, and each now fails one:

| language | what could be removed unnoticed |
| --- | --- |
| Go | the weights between two parties' D5 |
| Go | the pin on the list of any box but the first |
| TypeScript | S10 for the first band; S14 for the last component; S15 for the first |
| TypeScript | the part of S1 that demands whole bands |

Giving every band the same mask, which would reveal the permutation, was caught first by a change in the vectors' bytes. `TestNoMaskIsUsedTwice` now states the rule.

### Left as it is

- **The weights of a ciphertext's components last as long as the process,** and enter sums whose time varies. A mixer that learnt them could make errors in two
  components cancel for that one checker. No way to learn 252 bits from such timings is known, and every other checker has its own.
- **A proof leaves before its maker has checked it.** [The proof's masks](../proof-masks.md) says what a hardware fault can then leak.

## Version 3

**A language model made this third review too.** It wrote none of the code, and read it beside the specification and the twelve conditions from the review of the design. It covers what is new since
`5cb1a39`: pairs, hops by column, decrypting ahead, roots, consent, moves, signed holding, the issuer's saved log, and the page's frame and hosts. It read the new rules of consensus, but proved nothing
about them. It does not cover the vector arithmetic, timing, or the registrar's database.

It found no way to make a checker accept a wrong result, and none to undo an honest shuffle. Every fault that it found lay around the cryptography, and most were of one kind: a new shortcut trusted
a number or a name that one party supplies.

### Found and fixed

Each test was seen to fail before its fix.

| finding | what it took | fix | test |
| --- | --- | --- | --- |
| **A page could be blinded to every later withdrawal, correction and close.** It tells nodes how many entries about the poll it has, and counted any entry with a true receipt. Once its count was too high, honest nodes answered that nothing was new. | One replica. | An entry of another kind spoils the answer. The board page had the same gap, by which a replica could hide the result. | *web* `poll.test.ts` |
| **A host could shake off the watch on its page.** A move dropped the finding, and nobody fetched the old address again, though the letters lead there. A `Refresh` header beside the right page passed, and a redirect counted only as silence. | One replica. | Former addresses stay watched, and both headers count as a changed page. | `TestAHostDoesNotShakeOffTheWatchByMoving`, `TestAMirrorIsCheckedAndSoIsItsHost` |
| **The night watch could be silenced.** The replica that claimed the longest log supplied every row and the word on outages. By reporting its own page as changed, with no time, it cancelled that alert too. | One replica. | A trouble that two replicas see is shown. | `TestOneReplicaCannotSilenceTheWatch`, `TestOneReplicaCannotHideAnOutage` |
| **Disks could be filled without a trace.** A request to hold blobs, a preview, and an announcement to the next mixer or by the last one each had honest nodes store a whole list, any number of times. | One mixer, or a registrar with a replica. | Each is bounded. The next mixer's bound has no test of its own. | `TestEntriesThatNeverReachTheLogCannotFillAReplicasDisk`, `TestAMixersPreviewsAreBounded`, `TestTheLastMixersAnnouncementsCannotFillADisk` |
| **The middle lists could be kept off the record,** and their mixers from erasing their secrets, since those lists moved only between idle links. | A request a second to each partner, from anyone. | After a while they move like other data. | `TestAReaderCannotKeepAMiddleListOffTheRecord` |
| **Small pieces of a chunk could be refused to everyone for good,** since a node does not send one twice within 2 s. | One party that kept asking. | Only a later piece renews the refusal. | `TestAPartyCannotKeepAChunkFromTheOthersForGood` |
| **A restored party never found a mixer** that its first replica left out of the address book. | One replica. | The others are asked about every party. | `TestARestoredPartyTakesNoAddressOnOneReplicasWord` |
| **An honest replica of version 1 stopped, and said that ballots might be lost,** if it was a batch behind when a peer's checkpoint came. Those had begun to reach it when all versions came to send the same news. | A busy machine. It spoilt two runs of mutations. | It ignores them, as before. | `TestWithoutWitnessesAReplicaThatLagsGoesOn` |

### The twelve conditions

Each holds in the code. [Removing each](../../testing/mutations.md#version-3) shows which test depends on it.

| condition | how it is met |
| --- | --- |
| 1. `t` hashes both digests, in order. | A digest is the proof's own transcript after round 1, so it holds the author, the role, both lists and the key. |
| 2. Nothing later is shared. | Each proof goes on in its own transcript. |
| 3. `t` comes before the nonces of round 2. | It is appended as it is drawn, and each round's nonces and stored steps derive from the transcript. |
| 4. Each proof is judged under its own salt. | The statement is made from one entry. |
| 5. A pair fits exactly. | Both halves must fit their places, and the sums are compared as encodings, in every component. Each S14 has a fresh weight. |
| 6. One seed gives one proof. | The salt is stored before use, and the proof's digest before release. A first partner reads its input by digest, and a stored output is believed only under a seal to its attempt. |
| 7. The log alone decides the chain. | The middle checks have a verdict of their own, which no pair needs. |
| 8. Pairs fall back to single links. | A waiting completion is no link, so its author can be moved. |
| 9. A seed takes each column once. | A seed leaves the mixer's loop as a hop begins, and is sealed only if the rows that it took have the announced digest. A restart, a wipe, a rollback and a retry each draw a new seed, or resume a sealed one by that digest. |
| 10. Nothing of a column leaves early. | A column is lent after its last chunk. The progress that a mixer reports counts rows of the input, so it shows nothing of the order. |
| 11. Early shares stay in memory. | They are sealed under the mixer's key to their ciphertexts, and only the call that pins the list can emit them. |
| 12. Every middle list goes on the record. | This held only while the partners were idle, as above. |

### Checked, with nothing else found

- **Factors that share memory with the output.** A chunk's factors are taken once, and memory that holds some is never cleared again. So no row goes out without its pad.
- **Roots.** A root must be reduced, square to the right value and agree with the flag, so a point still has one encoding.
- **The isogeny after the sum.** It respects addition, the two curves have the same odd order, and it maps the identity to the identity. Only a doubling depends on which curve a sum is on.
- **Consent.** Its hash numbers a correction among those of its own text, so an old consent cannot bring a text back.
- **A move** signs the election, the party, its number and both addresses. **A holder** signs the election and the whole entry. Neither text starts as another of that key's does.
- **The issuer's saved log** is used only up to a seal that its stored checkpoint covers, and each seal's HMAC covers the one before.
- **The frame** takes orders only from its parent, and the page's policy lets nobody load another document in it.

### Left as it is

These were found by reading, and none was tried. [The promises](../../../docs/security.md) now give each with its reason.

- A group can sign another URL of its intake node for each voter whose address book it supplies, and so match claim and cast.
- A group can hide a change to the ballot from a member whose second opinion is slow, or comes from the same group under another name.
- A changed page that comes with an error status looks like a host that is down. Former addresses are watched only until the watcher restarts.
- A mixer that lies about its traffic keeps its turn for up to 60 hours at 6 million ballots.
- A move makes other nodes connect to an address that nobody has approved.
- A lying replica can stop one that starts with an empty disk, and one registrar can block a correction.
