# Making thousands of credential keys together

## The problem

Each class has its own credential key, and each key had its own Pedersen generation: five deals and five confirmations, which every
replica, issuer and checker verified. 256 classes took 50 s to set up, and 5,000 would have cost each issuer about 240 processor seconds and the log 50,000 entries.

## Options

| option | outcome |
| --- | --- |
| One key, and the class in the signed message | The signature is blind, so an issuer cannot see which class it signs for. |
| Keys of the form x + class·y | Two members combined their credentials into one for a third class. The keys must be independent. |
| Shares without commitments, and the table in a blob | The state machine would have to load a second kind of blob, as it does the roll, in every follower and saved log. A bad share would name no dealer. |
| Batches of 64 classes in ordinary entries | Chosen. 5,000 classes put 795 entries and 6.7 MB in the log, and nothing new must be fetched or stored. |

Each deal also commits to one random combination of its polynomials. That costs three points for 64 keys, and lets a holder name a dealer who cheats, as before.
The joint keys are not posted. They follow from the public shares with small whole weights, so every reader works the table out, and an issuer confirms its root.
An election of one class keeps the earlier generation, whose code older elections need anyway.

## The argument

Let fewer than t of the n issuers cheat, with the whole board on their side. For each class c, let F_c be the sum of the honest dealers' polynomials.

**What the cheats know.** They hold at most t − 1 values of each F_c, so its value at an honest issuer h is uniform, and independent between classes, since every coefficient is drawn
separately. They see it only in the exponent: in h's public share, and in the deals' commitments, which reveal less than Feldman's did.

**Dealers.** A sealed share is bound to the election, batch, dealer and holder, and HPKE is not malleable. So a cheat cannot pass on an honest dealer's share or a function of it, and knows what it deals.
Issuer h's share is therefore F_c(h) plus a number that the cheats know. A dealer's weights are a hash of all its sealed shares, and a ciphertext has one plaintext under its holder's key. So wrong shares pass with a chance of 64 in 2²⁵⁵ for each try.

**Rogue keys.** With 3 of 5 the honest public shares fix the polynomial. With 3 of 4, or 5 of 5, they do not, and the last publisher could choose the joint key, or make two classes' keys equal.
The proof of knowledge stops that. It is Schnorr's with powers of one challenge, which hashes the author, the batch and all its keys, so 65 answers give every share.
Once the public shares lie on one polynomial, any t of them give the joint key. Take the cheats and h: the secret is λ·F_c(h) plus known numbers, and λ is not zero.
A signature under that key can be turned into one under F_c(h) and back, so forging is as hard as for one independent BLS key.

**Bias.** The last dealer or publisher sees the others' points first, and can try again until a key has some pattern. It only changes the known summand, which the last step removes.

**The degree.** The check's weights hash every public share of the batch. Each run of t + 1 neighbouring sums must fit one polynomial, and neighbouring runs share t points, so all fit the same one.
A publisher who fails it is not named. It could as well have stayed silent, and nobody has a code yet.

**Equivocation.** A forked board can show issuers different deals. An issuer publishes the keys of the shares that it opened, confirms only a table that has those keys, and pins the root before it signs or posts anything that depends on it.
A device wants the same root from all n issuers, so one honest issuer is enough to give every member of a class the same key. Two publications on two forks differ by a number that the cheats know, and the nonce hashes the shares and their keys, so it never answers two challenges.

**Restarts and empty disks.** An issuer stores nothing but the pin. Its polynomials follow from its seed, so a second deal has the same shares, and its own shares follow from the log.
After a restart it checks those against its published keys, since a fork could put other deals under its old entries. It skips the others' proofs if the log has its confirmation, because that names this very table.
An issuer that has also lost its pin could confirm a second table on a fork, as it could confirm a second key before. It first needs other issuers to vouch for that log, and every other honest issuer's pin still refuses.

**Checkers** verify the root and no proof. If one issuer is honest it has checked them, and if none is, they can forge under any key.
