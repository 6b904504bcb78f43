# A restarted issuer need not wait under the strict quorum

[An earlier note](../bugs/rolled-back-issuer.md) argued that an issuer which restarts beside two dead issuers and two dead replicas must wait. A reviewer, a model, answered that the strict quorum rules out the history on which that rests.
Another model, which wrote neither the answer nor the fix, checked it by reading the code. It found no history that gives a second credential on a sound board. This is an argument, and no model checker has tried it.

## Why it holds

1. An issuer reads only up to a checkpoint that stands (`record.OpenCheckpoint`), and signs only a slot's first claim in that log (`follower.isFirst`).
2. Such a checkpoint has three signers, so one is good. A good replica signs only what is committed (`Node.sign`).
3. Any two strict quorums share a good member (`Quorum.Enough`), so an epoch has one committed log.
4. A new epoch adopts a log that extends those of four replicas and five mixers, or of all five replicas (`Node.adoptable`). One good signer of every checkpoint that can still stand is among them.

So every log that an issuer can read is a prefix of one log. An issuer that has forgotten its checkpoint signs again only what it signed before.

## Conditions

| case | finding |
| --- | --- |
| Other numbers of replicas | The issuer must hear as many replicas as a receipt needs. A rule of "all but two" would accept one of three, or none of two. With three replicas the two quorums are the same. |
| Few mixers | The board's own limit applies: fewer than a third may be bad. The issuer must hear a whole quorum of them, although a restarting board can do with one fewer. |
| The plain quorum, and versions up to 4 | Two liars and the two absent replicas can commit alone, so the wait must stay. |
| `--new-epoch --accept-risk` | It is safe without `--without`, since all five replicas' logs are then covered. |
| `--without` | Each replica that it names counts as bad. |

The last case has a history with only two liars. They and a third replica make a checkpoint stand with five mixers, which then go down. The other four restart with `--without`, `--new-epoch` and `--accept-risk`, and their log outgrows that checkpoint.
The mixers return and take on the longer one. No running party now shows the first branch to a rolled-back issuer. That takes three bad replicas and an accepted risk, and the rule for one absent replica had the same limit.

The issuer's tests sign their branches themselves, so the judge's `third-issuer` tries the restart on the real agreement.
