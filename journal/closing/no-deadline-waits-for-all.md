# No deadline waits for every member

This is open. A member who presses Cast before the closing time is refused if their claim takes longer to arrive than the replicas wait.

It cannot be fixed. Until a request arrives, a server cannot tell a member on a slow line from one who has not come. A time that the device states proves nothing, and a server's stamp on an earlier request only moves the question to that request.
So a poll that ever closes shuts out some line that is slow enough. What can be chosen is the wait, which is long enough for a device to get past two silent hosts and two silent issuers.
The member is told that they were too late, and never that the ballot is saved.

`TestAMemberWhoseClaimLeftInTimeCanVote` holds a claim back until the poll has closed, and is expected to fail. It ends the poll by the officer's stop, so that it needs no clock.

[Stamps](stamps-at-the-door.md) have since moved the question to the first request that names the member, and so shortened the path that must be in time.

The review of the third release reported it.
