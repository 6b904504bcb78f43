# A visit is five requests on two connections

**Problem.** A browser made 14 requests on four connections, and six handshakes if its member stopped to think. Most went to the replicas, whose number is fixed, so a replica's death moved its TLS load onto the board itself.
A profile put nearly two thirds of the nodes' time for each voter in connections, requests and the threads that they wake.

**Design.** A claim front answers the page, `start`, `ready` and the claim on one connection, and an intake node takes the ballot. In Chromium that is now 104,108 bytes in all, with 101,072 on the first connection (`web/test/visit.test.ts`).

| what went | what does its job |
| --- | --- |
| the manifest, addresses, keys, slot and changes, one by one | one `start`, whose parts are checked as before |
| a second opinion at the start, a question at the review, and three more at Cast | [the claim names its changes](claims-name-changes.md), and `ready` brings any that are new |
| a question each minute from every open page | the same, and one each 15 minutes |
| each intake node's four questions a second about changes | `GET /outlook`, which a replica holds until there is news |

**Choices.**

- The slot's state travels in a header. The body is then the same for a whole class, and is compressed once for each change.
- The device does not send its class. In an election with one class, that byte of the code is part of the secret, and a page cannot know the number of classes before it has the manifest. The front looks the class up.
- A member who claimed early must not name their slot again, and their wallet cannot be opened before the election is known. A note in local storage could have told, but it can be lost apart from the wallet. So only a browser with no wallet at all names the slot in `start`. Any other makes a sixth request.
- A front does not pass a replica's answer on a slot along. One lying replica could then speak for every group. It answers from its issuer's own log, after catching up.
- A signed statement of freshness was rejected in review: one liar and two lagging replicas could sign it.
- The second try of a ballot comes after a fixed 600 ms. A time that followed the measured round trip would be the front's to choose, and two intake nodes could read it off.
- The second try of a claim follows the front's own word on how long claims take. With a fixed 300 ms, every device would claim twice whenever the board was slow.

**One run with faults.** At 80 new devices a second on four busy cores, with no balancer, a device used 2.06 connections. The p99 wait in the 10 s after a pause of an intake node was 0.98 s. After an issuer was killed or paused, it was 3.3 s.
That fits the 3 s for which a member is taken to wait before they try a spare link, which no second try in the page can shorten. A group needs a second front behind a balancer for that.

**Wrong guess.** The claim at first still left without credentials, as a request to another origin does. A browser keeps such requests on a connection of their own, which would have made three.

**Costs.** A member hears of a withdrawal at Cast, and not at the review. Issuers and intake nodes must stay up after the close for as long as members check their votes. While every issuer is down, no default link loads, though nobody could claim then either.
On a line with a round trip above about 150 ms, a ballot usually goes to two intake nodes.
