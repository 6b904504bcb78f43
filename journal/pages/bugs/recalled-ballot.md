# Stopping a stalled ballot brought three new faults

**How it showed.** A tester of the pages tried to break the [fix that stops a stalled ballot after a change](released-ballot-sent-again.md), in Chromium on real nodes.

1. A member cast For, lost the reply, and cast Against after a correction. A new tab, or "Ask the board", then said only that their ballot was saved. After two recalls the page instead warned of other choices when they were the same.
2. A member who reached only two replicas never sent their ballot again after one failed round, though their code was used.
3. The old ballot still went after a change: from a second window, and to a node that came back while another was silent.

**The causes.** The page compared the saved ballot only with what one tab had shown, and kept only the latest recalled press. With a credential, the look for changes waited without end for three replicas.
A tab that was casting did not read the wallet, and the look came once for each attempt, though an attempt can ask a node several times.

**The fix.**

1. The wallet keeps every recalled press. When a receipt comes, the page reads the wallet again and compares the saved ballot with the latest press, or else with the stored marks. It keeps the verdict with the receipt, so every later visit repeats it.
2. With a credential the page still asks a majority, but goes on with fewer when the rest fail, or 10 s after the first answer. That holds for a new Cast too. A further try goes ahead even if no replica answers within 20 s, but [not on a dead line](ballot-after-a-tunnel.md). We judged a lost vote worse than an unseen change.
3. A casting tab stops, and disarms the send on leaving, as soon as another tab recalls its ballot. Every repeated request is preceded by a look. The page says that *this* page has stopped, and that the ballot may be saved all the same, since a frozen tab hears nothing.

**Tests.** `web/test/recall.test.ts`, in Chromium, Firefox and WebKit. A host of the test's own (`web/test/line.ts`) carries each tab's requests to the real nodes, and cuts them or loses their replies.

**Cost.** A member who holds a credential and hears only replicas that lag or lie can cast without hearing of a change. Before, they waited. While replicas are silent, each further try starts up to 20 s later.
The wallet's `recalled` item has a line for each press, and its receipt may follow a line `other`. Wallets from before still open.

**What remains.** A page that hears of no change sends its ballot: one that reaches an intake node but no replica with the news, or one that is closed or hidden with no time to ask. Holding the ballot back was the attempt that failed, as the second fault shows.
"a page that cannot hear of a change does not cast" shows the first of these, and is expected to fail. A Cast that has not yet been released still waits for one replica.

**A line that returns with a new address.** A tester of the clients later showed another way into this. The page takes an intake node's answer to show that its line works, but Firefox and WebKit went on using dead connections to all five replicas.
A stalled ballot was then saved with no word of a reworded motion, though a new connection would have reached any replica. The page did the same before 807442d. Nothing was changed for it.

**Since version 5** [the claim names the changes](../../voting/claims-name-changes.md), and no ballot is recalled. That closed what this file left open.
