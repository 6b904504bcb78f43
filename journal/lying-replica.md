# A replica that lies

## The problem

Witnesses kept one lying replica from forking the log, but it could still end the election. At 5cb1a39 a follower halted the board for good with one snapshot offer at
index 2^62, logged an entry whose blob nobody held, and got the honest leader barred with two appends. All three have one cause: a replica changed its lasting state on one peer's word.

## The runs

The simulation's liar sends any well-formed message.
