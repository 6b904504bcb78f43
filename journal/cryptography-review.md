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
- **A proof leaves before its maker has checked it.** [The proof's masks](proof-masks.md) says what a hardware fault can then leak.
