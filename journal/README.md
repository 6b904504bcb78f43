# The journal

Each file records one design decision or one bug: how it showed, its cause, the fix, its test, what it cost, and what failed. A file says what was true when it was written,
so it can name a test or a figure that has since been replaced. The [documents](../README.md#documentation) give the present state, and the README lists the [bugs that are open](../README.md#known-issues).

Language models wrote the code and the journal. Every "tester", "review" and "second reader" here is a model too, and "I" is whichever model wrote the file.
"The brief" is the request to which Hustings was built. It is not in the repository, but the judge's list of promises, `judge/PROMISES.md`, gives what it demands.

## Start here

| decision | file |
| --- | --- |
| How the board agrees on one log | [One published protocol](board/hotstuff.md) |
| How a member gets an anonymous credential | [What a credential costs](voting/credentials.md) |
| How the servers take a rush | [Five requests](voting/five-requests.md), [fronts](voting/fronts.md), [the waiting room](voting/waiting-room.md) |
| How ballots are shuffled and opened | [The shuffle proof](mix/shuffle-proof.md), [the decryption](mix/decryption-proof.md), [the critical path](mix/critical-path.md) |
| How a member checks their vote | [The check after the cast](pages/check-after-the-cast.md) |
| What the design cannot do | [Its limits](checking/limits-of-the-design.md), [promises that were narrowed](checking/narrowed-promises.md) |

## The areas

Each area has a folder, whose page leads to the decisions that still stand. Its measurements and outside trials are in `trials`, and its bugs in `bugs`.

| area | what it covers |
| --- | --- |
| [The board](board/README.md) | The replicas agree on one log, and the mixers vote with them and cosign it. |
| [The mix](mix/README.md) | The mixers shuffle and decrypt the ballots. |
| [The voter's path](voting/README.md) | A device claims a credential from the issuers, and casts its ballot at an intake node. |
| [The close](closing/README.md) | A poll closes by what its log shows, so that both checkers can work out its timetable again. |
| [The pages](pages/README.md) | Members vote on one page, and read the result on another. |
| [The registrar](registrar/README.md) | A registrar reads the member list, publishes the roll, and sends each member a code. |
| [Paper ballots](paper/README.md) | Members may return a paper, which counts only if they did not vote online. |
| [A club](club/README.md) | A club holds a whole election on one machine. |
| [Meetings](meetings/README.md) | A chair puts one vote after another, under one set of codes. |
| [Contests and the count](counting/README.md) | The count is a pure function of the decrypted papers and the manifest. |
| [Checking a record](checking/README.md) | Anyone can check a record again, with either of two programs. |
| [Setting up and operating](operating/README.md) | Groups join an election, run its nodes, and watch them. |
| [Tests and the code](testing/README.md) | These files are about how the project is checked and kept readable. |
