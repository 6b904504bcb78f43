# A host can change the page for chosen members

This is open. A host that gives the right page to the replicas and another to some members can read and change those members' votes. It also sees when each of its members comes, and by the page's `ETag` can know which of them has come back.

It cannot be fixed for a page that a browser loads from a link. The browser runs what the origin sends, and any code that would check it comes the same way. A link cannot name a hash that the browser enforces.
A checker can copy a browser's headers, but not a member's network address. Splitting the page over two hosts does not help, since the first one's page chooses what to load, and sees the codes and the screen.

Only a copy that the member holds escapes: the page from disk, or `hustings vote`. [The check after the cast](check-after-the-cast.md), on another group's host, catches a changed vote, but not one that is only read.

`TestAHostThatPicksItsVictimsIsCaught` shows it, and is expected to fail.

The review of the third release reported it.
