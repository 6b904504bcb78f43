# Valid entries could fill every node

The reviews of the third release found the first two of these, and a stress run the third.

**Reissues.** A registrar could reissue each slot's code 127 times, and every node keeps each reissue in memory: 762 million at 6 million members. In version 4, L30 allows each registrar as many
as the roll has slots, and 1,000 more. So it can still replace every code once. The test is `TestARegistrarsReissuesAreBoundedInAll`.

**Proofs.** A completion's proof could have 256 bytes a ballot, which is four lists, and every replica stores it. An honest one takes 6. In version 4, L26 allows 2 MiB and 6 bytes a ballot, or 24 for wide ballots.
My first limit for wide ballots was 20, the size at 32 rows. `TestAProofMayBeOnlyALittleLongerThanAnHonestOne` showed that it refused an honest proof of 524,287 ballots, which has 16 rows.

Both checkers have both rules, with vectors in `v4/log.json`.

**Cost.** A prover of a long list can no longer choose few rows. The records of earlier versions must still verify, so their polls keep the old limits.

## A roll that repeats one chunk

Before the approval, a registrar could list 20 million slots from one chunk of 1 MiB, and a replica's heap grew by 709 MiB in 5 s. A replica now refuses to hold a roll with a chunk that the same
registrar has put at another slot. That is no rule of the record, so it covers every version, and no honest roll repeats a key. The test is `TestARollCannotRepeatAChunk`.

A registrar that really uploaded different keys could still list a billion slots before the approval, since nothing in the manifest says how many members there are. The argument for leaving that was that it stops only the set-up, which any party can do by
staying away. A second reader found it too kind: the entry stays in the log, so every replica would run out of memory again at each start, and so might whatever else runs on its machine.
In version 4, L11 therefore allows 20 million slots, which is over three times the largest roll that the system was built for. Both checkers have the rule, and the vector "L11 a list of 20,000,001 before the approval".

**Cost.** No roll can be larger. Within the limit, a registrar can still make each node hold about 700 MiB, which a node that was sized for a small club may not have. That ends only the set-up, and the log names the registrar.

## The limit is in the manifest

Version 5 has `max_members`, so the officer sets the limit for the servers that the election really has, and `preview` says what memory it takes. The template gives a million.
A file without the setting keeps 20 million. I thought of a smaller default, but a large society that reused last year's file would learn of it only when its list was refused, after every party had joined.
The vectors are in `v5/member-limit.json`.
