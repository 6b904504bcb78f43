# One peer or mirror could hang any download

The review of the third release found three of these tricks, and a stress run the answer that is cut short. Each stopped mixers, replicas, `verify` and `export`, with honest holders idle and nobody named.

| trick | cause | fix |
| --- | --- | --- |
| A prompt answer of one byte | Any range was accepted. Once pieces disagreed, one peer had the chunk to itself, and the liar was never late. | An answer must offer all that was asked for. After a disagreement each peer builds its own copy, a piece at a time in turn. |
| A stated length of 16 MiB | The length set the flight's patience, and so how long it held the node's window. | A length earns no patience. |
| Each answer cut half way, or dripping | Every byte counted as progress, even one that had come before. | Only bytes past a peer's furthest point in a wanted chunk count, and under 1 KiB a second is a standstill. The error names who was asked. |
| A blob of 16 times its stated size | Chunks that were fetched ahead could be as long as an index. | Only a chunk that a reader is waiting for may exceed 1 MiB. |

The first proposal gave a disputed chunk to one peer for a turn that doubled each time. That throws away a slow honest peer's work until the turns are long enough. Separate copies need no timer, and
nothing that a liar does can undo an honest piece. The cost is that a disputed chunk may be fetched once from every holder. Without a liar nothing changes.

A reader with a limit also gives up after 5 s on a chunk that every server says it lacks, where `verify` used to wait two minutes. A node counts as served only the bytes that a chunk has, where a request for 32 bytes counted as 1 MiB.

A tester of these fixes found one more. `verify` waited for the address book before all else, so a mirror that dripped it held the check for minutes beside an honest one. The book is optional, and now gets 10 s
(`TestAMirrorThatNeverFinishesItsAddressBookDoesNotHoldUpTheChecker`).

A server that is a chunk's only holder can still send it at 1 KiB a second, since that cannot be told from a narrow link. A lone server that drips its manifest or tiles can likewise keep `verify` waiting for many minutes.

The tests are in `internal/protocol/relay/liars_test.go`, and `TestOneMirrorThatGivesChunksByteByByteDoesNotHoldUpTheChecker` runs the checker against real servers.
