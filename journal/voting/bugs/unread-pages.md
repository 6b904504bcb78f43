# Pages that nobody read held up voters

A replica books its link for each page, and holds new connections back while the link is booked. So 4,000 requests on 20 connections that took no bytes kept a voter waiting for over 3 s.

A connection now has one turn at a time, and keeps it until its answer has been taken. `TestPagesThatOneClientLeavesUnreadDoNotHoldUpAVoter` shows it. It first timed a real socket, and now runs on a fake clock and allows no wait at all. `TestTheStreamsOfOneRealConnectionShareATurn` keeps the real HTTP/2 clients.

It costs nothing that a browser would see. A flood that keeps asking on many connections, and cancels each request before its turn, still holds one turn for each connection. That is a flood of complete requests, under which the node says that it is overloaded.

The review of the third release reported it.
