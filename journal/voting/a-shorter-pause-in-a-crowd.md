# A shorter pause in a crowd

**Problem.** The servers take a sixth of a second over a vote. The page then [pauses](../pages/voting-page.md#the-claim-comes-with-the-cast) for 7.5 s on average, so that its claim and its ballot cannot be matched by time.
How well that works depends on the product of the longest pause and the rate at which the member's class votes. At 15 a second the product is 225, and one ballot in 200 is matched. At 100 a second, most of the pause buys nothing that was ever promised.

**Design.** Where the class has made 70 claims in each of the last five seconds, the pause is up to 3.6 s, which gives a product of at least 252. [The specification](../../docs/specification/voter.md#the-pause-in-a-crowd) has the bytes.

## The argument

The claim is this: no one group, with its front, issuer, replica, intake node and registrar, can give a member the short pause unless their class really was that crowded at most 4 s earlier.

1. **Several issuers must say so.** The page needs the signed words of a threshold of the issuers, and of at least two. So one of them is honest, and has counted the claims in the log that it follows.
2. **The crowd is of the member's own class.** An issuer names a slot only if the class on that slot's claim is crowded, and only after it has checked that claim against the roll.
3. **The word is fresh.** An honest issuer names a slot only once that slot's first claim is in its log. The page has a credential, so that claim is its own. It drew the secret itself and stored it under 3 s ago, so the claim and the word are younger than that.
   No clock has to agree with another. A front that holds the answer back only brings about the long pause. A later visit, or one with a recovery code, always gets the long pause.
4. **One group cannot make the claims.** A claim needs a code from every registrar. With one registrar, no issuer gives a word.
5. **One group cannot make old claims look new.** A replica can delay what an issuer reads, but a whole read counts in the one second in which it began, and five seconds in a row are needed.
   To dribble out a backlog, it would need 350 claims of the class that two honest issuers had both not read. Any member who comes to either of them makes it read to the end.
6. **Taking the words away gains nothing.** Those members then pause as they do today. A front can give just one member the short pause, but that ballot still lies among 3.6 s of the class's others.

## The simulation

`TestACrowdHidesAsWellAsTheLongPauseAt15ASecond` runs the issuers' own rule. Its guesser knows every time exactly, and which pause each member had. Nobody claims early. A lying front has a fifth of the members.

| members of the class | matched | mean pause, s |
| --- | --: | --: |
| 15 a second, which is the limit for the other rows | 0.50% | 7.5 |
| 40 a second | 0.19% | 7.5 |
| 70 a second | 0.14% | 7.3 |
| 80 a second | 0.29% | 4.7 |
| **100 a second** | **0.30%** | **1.9** |
| 100, and a front withholds the words | 0.30% | 3.2 |
| 100, and a front delays its answers by 3 s | 0.31% | 2.0 |
| bursts of 100 for 2 s, with 15 between, and that delay | 0.13% | 7.5 |
| the same, with bursts of 7 s | 0.40% | 6.3 |
| the same, with bursts of 30 s | 0.34% | 3.2 |

## What it does not cover

- **The end of a crowd.** If a class goes from 100 a second to nobody within a second, its last few members have less cover than the average. They did with the long pause too, but a delay of 3 s now moves a member most of the way out of the crowd, and not a fifth of it.
  No one group can end a crowd, since devices turn to the others.
- **Accomplices.** Some 350 members of one class who claim on a group's orders can make a crowd for one moment, and spend their slots on it. The member whom they surround is then hidden only by the real rate, for 3.6 s in place of 15.
- A member whose device or front takes over 3 s from the press of Cast keeps the long pause. So does a queue in an overload.
- In a crowd, a member is matched more often than before: 0.30% against 0.07% at 100 a second. That is the price.

## Rejected

| evidence | why not |
| --- | --- |
| The front's own figure | One group could expose any member. |
| The growth of the log between two checkpoints | It counts all classes, and a front can show an old checkpoint first. |
| Signed figures that carry a time | They are fresh only by the device's clock. A front could replay a rush to a phone that runs slow. |
| The replicas' signed answer to a nonce, as for the latest changes | It is sound, but costs each device a seventh request, and each front twenty rounds of signatures a second. |
| Asking a second front | It costs a third handshake. |
| A signature for each claim | Three signatures would add 2% to a device's cost. One word covers sixteen. |
| A pause that falls smoothly with the rate | It would also help between 30 and 70 a second. Two lengths are easier to argue about, and the page has no room. |

The feature took 242 bytes of the page, which had 62 to spare. Variables are now named from 22 small letters, which compresses 250 bytes better. Private names with `#` would save 200 more, for 300 changed lines.

## A second reading

Someone who did not build this attacked it on paper, and did not break it.

- A front can hold its own members' claims and release them together. Devices turn to another front within seconds, so it can gather only a few seconds of its share, and cannot fill five seconds with them.
- When a crowd begins, all its earlier members have the long pause, so their ballots come thinly at first. The first few with the short pause have perhaps half the usual cover. The rows with bursts include them, and stay under the limit.
- The last call ends a crowd at once, at a time that a front knows. But a front that delays a last member could do so under the long pause too, if for longer.
