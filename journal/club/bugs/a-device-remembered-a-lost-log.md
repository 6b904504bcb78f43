# A device remembered what a club's restore had made untrue

A tester of a member's journey, a model, found the first three. I found the rest by listing all that a device stores or remembers.

| how it showed | cause | fix |
| --- | --- | --- |
| The page cast for a candidate who had withdrawn, without a word. | A press held the number of changes seen, and a lost change hid a new one. | A change is named by its hash. One that a restore undoes also stops the press. |
| A lost reservation was called reserved, and its member missed the close. | Any stored signature counted as a claim. | The page checks it under the present key. So does `Wallet.Claim` in a client that has kept running. |
| One dropped request made the page call a lost ballot saved. | It asked once. | It says that it is looking, and asks until it has an answer. |
| An open page, or a running `hustings vote`, claimed past a withdrawal. | After `forged` it fetched the new key and kept the old changes, whose count still fitted. | It reads the poll again after the key. |
| A released ballot was claimed and cast again past a withdrawal. | A release was final, since the ballot might still arrive. | It cannot once its key is gone. Unless the log holds it, its press is unsent again. |
| A new receipt was taken as downloaded. | The note on the lost one stayed. | It goes with that receipt. |
| `Wallet.Arrived` missed a ballot that the copy held. | It asked only with a good signature. | It asks with any. |

**Tests.** `web/test/restoredmemory.test.ts` and `cmd/hustings/clubdevice_linux_test.go`.

**A wrong guess.** Names in place of numbers looked like the whole cure for the first row. They do nothing for a device that never reads the new log, or whose press is released.

**Cost.** The voting page is about 350 bytes larger, compressed. In a club, a page that holds a signature makes one pairing check each time its member returns, and the Go client makes one more request each time it asks for news.
