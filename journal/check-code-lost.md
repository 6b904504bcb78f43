# Following the receipt's instructions lost the check code

**Found by** a tester of the clients and a tester of the pages, both models. On a shared device, a member spent 12 s opening their check link, and came back to a locked page. On their own device, going to the results page and back did the same. The vote could then never be checked.

**Cause.** The seed was only in the memory of the visit.

**Fix.** The tab keeps the check code, encrypted under the voting codes, for five minutes. On the member's own device it is [kept only across a reload](closed-page-kept-the-check-code.md), and the results open in another tab. A lock by hand voids it.

**Still open.** If every code came in a link to a shared device, the next person has all that the member has, so nothing can be kept. The receipt then says to write the code down first.

**Test.** The tests of the check code in `web/test/aftercast.test.ts`. The one for links is expected to fail.
