# Taking no votes for versions 1 to 5

## The problem

Release 6 served members in polls of all six versions. Three of its known wrong answers existed only there, and none could be mended, since the record's rules are fixed: a restored club could count a member twice, it could set aside a late member's paper, and one amendment could not take a wrongly added person out of a quorum. The old polls also kept a second voter's path alive in the Go client, the page, the issuer and the generator.

## Options

| option | verdict |
| --- | --- |
| Keep serving them. | The wrong answers stay for ever. |
| Refuse their folders. | Breaks the promise that stored data opens whole, and strands saved ballots. |
| Start, and silently serve nobody. | An operator who upgrades in mid-poll ends the voting without knowing, and the migrated folders cannot go back. |
| Refuse an open poll before writing anything, and count it on the operator's word. | Chosen. |

The flag does not close the poll at once. The closing time is the manifest's and the stop is the officer's, and an operator's flag should not be a way to bring a result forward. The roll is frozen too, which is what "as it stands" says, and which ends the fault in amendments.

## How a node knows that the poll is open

Only a replica holds the whole log, and it reads that without opening it for writing. A mixer's own folder proves nothing: one that was down over the close has never seen it, and must still start unasked. So the other nodes ask the replicas for their status. That cannot deadlock, because a replica reports the phase of its own log before it has joined, and so before the mixers are up. One replica's word is enough, since a false word only starts a node that serves no member anyway.

The cost is that a mixer which starts more than ten seconds before every replica refuses, on a closed poll too. The message says that the flag is harmless then. Waiting for ever was rejected, since on an open poll the replicas have refused, and nothing would ever say why.

## The page

A replica no longer serves the voting page at its root. It still keeps the pinned page, because a front of a later release has another one built in, and a poll of the version before must go on with its own. The front copies it by its hash, as bytes that no browser runs. That also takes the replicas off the list of parties who can be a page's host.

Release 6 listed the replicas among the watched hosts in `hosts.json`. Left there, each would have been reported for serving another page, so they are dropped when that file is read.

## The migrations are not in one package

They are in files named for the job: `migration*.go` in the club, and `migrate*.go` in the registrar and its store, about 1,300 lines in all. Of their 62 functions, 34 are methods, most of them of the club, the book and the database, whose private fields and locks they use. So a plain move is not possible. One package would have to export those, and half of the registrar's part also runs when a lost journal is replaced on the operator's word. [Splitting the registrar](../registrar/split-by-job.md) did not change that: `Open` calls the migration, so a package above the book cannot hold it, and the database's steps also build each new one.
