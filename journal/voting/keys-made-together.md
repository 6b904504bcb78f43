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

## What a voter costs

A signature under a key of its own takes 210 µs to check in a batch of 32, of which the Miller loop is half. Nothing removes that pairing while the keys are independent, and a replica
must check each ballot at once. These are whole rehearsals on four shared cores, one run each, with 15,000 voters at 300 a second, in processor time over all nodes:

| code | one class | 1,500 classes | ratio |
| --- | --- | --- | --- |
| sheets, and issuers who sign across classes | 6.72 ms | 10.11 ms | 1.50 |
| with both changes below | 6.27 ms | 8.07 ms | 1.29 |

I expected the pairings to be most of the gap. A profile showed a fifth of all time in the replicas' outlooks instead, which sent a JSON map of the thin classes to eight nodes up to twenty times a second.
It is now a byte for each class, renewed once a second. That took the issuers from 1.20 to 1.07 times their cost with one class, and the intake nodes from 1.91 to 1.18.

Mixers and a following checker now hold claims and ballots back until they have eight for each class, or 30 s have passed, or any other entry comes. That took the mixers from 2.74 to 1.57 times.
The stop or the last call ends the wait, and the time from the close to the result stayed at about 3 s.

Multiplying a lone point by its weight in binary, and not in the ternary that batches need, saved 3% at most, and was not kept.

Setting up 1,500 classes and a million members took 22.6 s on those four cores, against 7.5 s for one class.
