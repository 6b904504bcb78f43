# Every share, or the plaintexts and one joint proof

## The problem

Seven lists of shares are 1.3 GB at 6 million ballots, and every replica and checker downloads and decodes them all. Only their
sum matters to the result. The mixers could publish the plaintexts instead, with one Chaum–Pedersen proof under the joint key.

## Both, measured

The joint proof is in the commit "Prototype a Terelius-Wikström proof and a joint decryption proof". It has the arithmetic
and no network protocol. CPU microseconds a ballot, at one million ballots of one element, on SIMD arithmetic and 8 cores of a
busy AMD Zen 5, over three alternating runs:

| | every share | joint proof |
| --- | --- | --- |
| checker: verify and get the plaintexts | 11.7–12.3 | 3.7–3.9 |
| bytes a ballot in the record | 224 | 32 |
| exchanges among the mixers after the shares | none | three: commit to a nonce, reveal it, respond |
| a wrong share | is named by its own proof | shows only that somebody cheated |

At 6 million ballots the joint proof would save a checker 6 s of 8 cores, and 9 s of download at 1 Gbit/s. Those two overlap.

## The choice for version 1

Every share is published. The joint proof is the faster, and was turned down for these reasons:

- The mixers must still exchange and combine all the shares before they can start on the joint proof. A checker then waits for
  that, three more exchanges and the plaintexts, where now it takes each list of shares while it is being made. So less than
  the 9 s would come off close-to-verified. How much less was not measured.
- A mixer's nonce could no longer derive from its own statement, since the challenge depends on the other six. It would have to
  be fresh and used once, across crashes and rolled-back disks. One slip reveals the mixer's key. Today a mixer keeps no such state.
- To name a cheat, each mixer's own proof is needed anyway. There would be two paths in the mixer, the specification and both
  checkers, and the rarely run one would be the one that matters.
- All seven would have to be up at once, and holders who stand in for a lost mixer are offline.

## What was done instead

- One proof of 96 bytes covers all of a party's shares under all its keys. The weights are 128 bits long, which halves the
  multiplication over the shares.
- The seven proofs are summed, so the ciphertexts are decoded and multiplied once, not seven times.
- The same pass subtracts the shares, so no share is decoded twice. At 6 million, from files, it took 13–17 s on a heavily
  loaded machine.

## Version 2: slices

The objections above are all to a proof that the mixers make *together*. In [decryption by slices](../../docs/specification/slices.md) each mixer
makes its own proof, about one weighted sum, so no nonce is shared and nobody needs to be up at the same moment. The last objection but one still
holds: a failed sum names nobody, so the full shares remain as a second path. Custodians use that path too, and a rehearsal's `cheat` in
decryption takes it, so it is not rarely run in tests.

| at 6 million ballots, on the same machines | every share (`4b5525e`) | slices |
| --- | --- | --- |
| from the last mixer's decryption to the result | 3.6 s | 1.3 to 1.7 s |
| a replica's disk at the end | 6,559 MiB | 5,543 MiB |
| a cheat in decryption adds | not run | 15 s |

The first row understates the gain, since a mixer's full decryption also held a proof over the whole list, and had to reach three replicas before
it was logged.

Three things were not in the ordered design:

- **Slices are interleaved by chunk.** A slice of consecutive rows could not start until the shares reached it, and the last slice would begin only when
  decryption ended. With every seventh chunk, all slices keep pace with the shares, and are logged about 0.3 s after the last digest.
- **A mixer compares the shares that it was given with their maker's digest** before it logs its slice. Otherwise a mixer could hand out wrong shares, log the
  digest of the right ones, and get an honest mixer named.
- **A cheat costs a second decryption's worth of traffic,** 15 s, because every share must then reach the replicas. Bisecting for the cheat
  would be quicker, but needs a third path in both checkers, for an event that ends with the cheat named in public.
