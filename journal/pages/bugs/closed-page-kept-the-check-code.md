# A closed page gave its check code to whoever reopened the tab

**Found by** a tester of whole elections in Firefox, a model. A member voted on the household's computer as their own device, and closed the tab. Someone else reopened it within the hour, got the check code, and saw the vote. The [fix for lost check codes](check-code-lost.md) caused it.

**Cause.** The tab kept the check code under the voting codes, and on an own device it keeps those too. A browser saves both with a closed tab, and with its session.

**Fix.** On an own device, the code is stored only as the page is left, and is good for 10 s. The link to the results opens another tab, so the member need not leave.

**Cost.** A phone that discards the tab loses the check code, as in 5.0.0.

**Test.** "a household's page that was closed gives no check code", in `web/test/aftercast.test.ts`.
