# Following the receipt's instructions lost the check code

**Found by** a tester of the clients and a tester of the pages, both models. On a shared device, a member spent 12 s opening their check link, and came back to a locked page. On their own device, going to the results page and back did the same. The vote could then never be checked.

**Cause.** The seed was only in the memory of the visit.

**Fix.** The tab keeps the check code, encrypted under the voting codes, for five minutes. On the member's own device it is [kept only across a reload](closed-page-kept-the-check-code.md), and the results open in another tab. A lock by hand voids it.

**Links.** If every code came in a link to a shared device, the next person has them too, and this case first stayed open. The page now gives the member something that the history lacks: a PIN, beside their marks and their check code. The next person has three tries in 10,000. Asking for the marks again was rejected, since even a wrong guess at a motion would show the vote. A member who forgets the PIN, or reloads the receipt, still loses the check.

**Test.** The tests of the check code in `web/test/aftercast.test.ts`.
