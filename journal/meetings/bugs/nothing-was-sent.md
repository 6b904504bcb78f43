# The terminal said that nothing was sent, of a ballot that had counted

A member whose receipt is lost is told to run `hustings vote` again. After the close, that run waited for a round that the news no longer had, and then said that nothing was sent. `hustings receipt` called a true receipt bad, and `hustings check` refused, since both had only the meeting's manifest.

All three now derive a round from its notice in the replicas' log (`voter.Meeting.Recall`). An issuer's `/meeting/K` would have been shorter to ask, but it is gone after the adjournment.
