# Newcomers overtake those who were turned away

This is open, and `TestThoseWhoWereTurnedAwayGoBeforeNewcomers` is expected to fail.

**Who found it.** The judge's scenario `crowded-close`, which a model wrote.

**How it showed.** Nodes that served about 45 voters a second were offered 300. Everyone who was in time got a receipt, but the last call came 203 s after the deadline, and at least 3,673 late members were counted.

**Cause.** The last call waits for those who were waiting. The line before `/ready` is in order of arrival, but these voters send their claims without it. A node that sheds claims takes whichever comes when it has room, and those who have waited longest ask least often.

**Why it is open.** A node could remember when it first refused each claim, and let older ones pass its limit by up to half. That lengthens every answer in an overload, so it could deepen the known sag under a backlog, and there was no time to measure that. It was not built.
By my estimate the last call would still come about 140 s late, since a device may stay away for a minute.
