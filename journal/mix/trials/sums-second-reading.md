# A second reading of window sums, and of encoding without roots

A reader who had written none of the mix read 8bb66a84, 1c0ba95b and 4611ad34. The reading assumed that every replica and every other mixer colludes against one honest mixer.

## One fault: the sign of a root

[Encoding without roots](../encoding-without-roots.md) also gives the root that decodes each output element. Either sign decodes, so its test ignored the sign. But the sign came from the input.
I took each of 256 inputs to each of 256 outputs, under seven bases, on AVX2 and AVX-512. Each time the inputs fell into just two classes, and an output's sign told which class its input was in.
Anyone can find an input's class in the same way, by adding a multiple of their own choice. So each column showed one bit of where a row came from, and eleven columns would leave one row in 2,048.

Roots never cross the network. But once they outgrow 768 MiB, as with 6 million ballots of two elements, a mixer writes them to its data folder unsealed, because they were taken to be public.
A backup or a discarded disk would have held those bits after `mixer erase`. No release had the fault.

Since 91e09e57 the root is stored without its sign, and `TestTranslate` requires the very bytes that anyone can take from the output. Sealing the files would have kept a secret where none is needed.

The rest holds. One zero spoils its lane's first inverse, which is tested, and the call then goes the long way. The identity is an ordinary input. Neither the arithmetic path nor the sign of an input's root changes the output.
The only secret in variable-time code is still the randomness of re-encryption.

## Window sums

I found no way to beat 2⁻⁶⁴.

| question | answer |
| --- | --- |
| Can the factors be learnt in time? | They are drawn for each try, once the sums are in memory and the list is fixed by its digest. Timing shows them too late, even to someone who holds chunks back. |
| Can two proofs' errors cancel? | `γ` hashes both entries, with their boxes and the digests of their lists and proofs. Sides that are asked singly have separate equations and factors. |
| Do the digits fit? | A fold has at most 52 terms of 2⁷², and eight signed windows hold up to 2⁷⁹. The 13 and 26 windows leave a spare top bit. |
| Can a proof state another length? | `WeighBySums` compares only one side's length with the list. It relies on `checkRows`, which the log and previews both apply. |
| Can a verdict serve another list? | It is kept under a MAC of the entry and the joint key. |
| Can a replica have a true shuffle rejected, or crash a mixer? | No. The answer's size and encodings are checked first, and only a full weighing rejects. |

Two planted bugs passed every test of sums: fixed factors, and a `γ` that hashed no proof. `TestEachTryHasNewFactors` and `TestTheFactorFollowsTheProofs` now catch them.

The specification said that each failed try gets a shuffle rejected. But a cheat can replace its preview before the verdict, up to the limit of eight, and a restart gives it more tries. So that sentence is gone.

One limit stays. A snapshot that repeated the kernel's randomness would repeat the factors. A cheat would still have to read them from timing, and a mixer already needs a machine of its own.

## One bad replica took the gain away

The reading also found that the first answer won. So one quick liar made every mixer weigh every list in full. And if the honest replicas had no such sums, one silent replica cost the whole wait,
which is 26 s a list at 6 million ballots. `TestSumsChangeNoVerdict` now puts such replicas behind the real client, and showed both faults.

A mixer now tries each answer as it comes, and gives up when a majority has none that passes. A replica that is down does not count towards that majority, or two of those and a liar would end the wait.
Sums that fail prove no lie, since the true sums of a wrong shuffle fail too. They do once another answer passes, and the mixer then stops asking their replica until its own restart.

My first version gave five colluding replicas five chances of 2⁻⁶⁴, where the promise is one. So every answer after the first is checked twice, under different factors. A liar causes that only once.

## Halves

They came back with the same tests, which pass, and every rule of [the specification](../../../docs/specification/hops.md#halves) still holds. The one change is that each half is hinted to everyone. A stored column was public already, and a chunk counts only once against the quota.
A half is never weighed or decrypted, since both need the whole list's name. Shares still leave only through `MayDecrypt`, which checks the seal.
