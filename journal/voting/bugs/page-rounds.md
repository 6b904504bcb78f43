# The page asked more often than its schedule allows

**How it showed.** These were found by reading the page against the specification.

- Beside one silent node, the page asked a busy one every few seconds, however long it had waited. That is the state of an overloaded cluster.
- Its watch of the poll tried again every 15 s at most, and asked every 3 to 7 s for as long as an outage held the close up.
- One replica that dripped its checkpoint kept the board page's list of replicas from ever appearing. If the others then failed, old figures stayed on show as fresh.

**The cause.** The [fix for a dripping answer](dripping-answer.md) gave each question rounds of its own, which began again at 1 s in every attempt. The watch had its own pauses. The board page waited for every replica without limit.

**The fix.** All the questions of one wait share its rounds, and the watch uses the same. A question ends once every node has failed. The pause of an overdue poll grows with the delay, up to a minute. The board page gives a small answer 20 s.

**Wrong guess.** We thought that a question with two silent nodes never ended. It did, but only once the gap had outgrown the request's timeout, after up to a minute.

**The cost.** After a long outage an untouched page may take a minute to show the news. It asks at once when the member returns to it.

**Tests.** "a silent node does not make the page ask the busy ones more often…" and "a question ends when every node has failed…" in `web/client/client.test.ts`, and "one replica that drips its answers…" in `web/test/statements.test.ts`.
The watch's pauses have no test of their own.
