# One seal for a held result, paper ballots and the chair

## The problem

An officer's trial found three things that societies need, and each puts something between the close and the count. A result must wait for the meeting. Paper ballots must be
fixed before anyone knows the online votes, or they could be tuned to them. The same holds for the chair's proxies.

## What was chosen

One entry, `unseal`, which a majority of replicas sign. The state machine refuses every entry that shows a share or the lot before it, so both checkers refuse such a record. `MayDecrypt`
refuses too, and every share that leaves a mixer or custodian passes through it. That matters because the shares for slices go from mixer to mixer, and never meet the log's rules.

Each key holder also waits for its own clock. Otherwise three replicas could open a held result, where one honest mixer should be enough to keep it.

| option | why not |
| --- | --- |
| A new phase between mixing and final | Shuffles go on under the seal, so it is not a step in a sequence. Every reader of the phase, and its number in the metrics, would have changed for elections with no seal. |
| A clock in each mixer, and no entry | Checkers could not show that papers came before the decryption. |
| Keeping `sealed` in the saved summary | A mixer saves its note of the closed poll a moment after the close, perhaps after the unsealing, and then reads the log again from the close. So `Summary` works it out from the entries each time. |
| A bare key for the chair, with the officer posting the direction | The officer could withhold it, and silence is an abstention. As a role, the chair joins like any party, and posts for itself. |

An election with no seal has no new entry and no new field, and its mixers make one more comparison before they decrypt.

## What it touched that was not expected

- The night watch and the Prometheus rule both call a count stopped after 15 minutes without an entry. A hold of a week would have woken someone. The status now has `count_rests`.
- A custodian cannot tell a mixer that waits from one that is lost. Under the seal it stands in only for a mixer that has not shuffled. It then shuffles, and stops with the advice to come back,
  since an offline party should not sit on the network for days.
- Nobody can shorten a hold, so a slip in its year would void the election. The election file allows 92 days. The record allows any time.

## Left open

A mixer stops working out shares ahead once the chain is verified, so a hold is not used to finish them. After the time, a result needs the whole decryption.
