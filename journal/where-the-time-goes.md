# Where the time goes

## The question

On one machine, the thirteen nodes that check the mix share their cores and have no link between them, so a run there shows only processor time.
With a machine and a link for each node, what does each of them do between the close and the verified result of 6 million ballots: compute, send, write or wait? Which ones end last, and why?
The smallest set that answers it has 25 machines: 8 cores for each replica, mixer and checker, 4 for each issuer and intake node, and 32 for the voters who fill the poll.
