# `TestWhatAPageCannotEncloseIsFetched` failed now and then

**Found by** a full run of the tests on the fifth release. Under the race detector it failed 11 of 2,400 repeats then, and 2 of 1,500 when it was tried again. Each time all 35 chunks were fetched by request, and none came with the feed.

**Cause.** The fault was in the test. It called `synctest.Wait`, and took that to mean that the reader had had the feed's first page. But a request takes some microseconds of the fake clock, and `Wait` lets no time pass. So the first request was still on its way when the chunks were offered. If the reader's goroutine had run before the test's `Prefetch`, that request did not ask for enclosed chunks. The product is right to fetch them singly then.

**Fix.** The test sleeps on the fake clock for half of the pause between two reads. The first page has then come, and the second request is made after `Prefetch`. What the test demands is unchanged.

**Check.** 5,000 repeats under the race detector passed, on three cores of a busy machine.
