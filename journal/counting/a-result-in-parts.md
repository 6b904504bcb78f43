# A result that can be proved one contest at a time

**The problem.** The replicas signed one hash of the whole result. To show one parish, the board page would have had to fetch and hash all of them: 13 MB as `results.json` writes 9,926 contests, with hardly a ballot cast. On the evening of the count, every member does that at once.

| way | verdict |
| --- | --- |
| Keep one hash, and search within the page | It needs no change to the record, but every reader fetches everything. |
| A leaf for each constituency | The checkers would have to know about constituencies, and an election of many `[[class]]` tables has none. |
| A leaf for each contest, and one for the rest | Chosen. A contest comes with at most 14 hashes. |
| A tree only in elections with constituencies | Two digests within one version, to spare three vectors a change. |

The first leaf holds the turnout of every class, since margins need it. That is 112 KB at 1,500 classes, and the largest thing that the page fetches for a result. It could be cut into leaves too, but the page also loads the whole manifest for its search, which is several times larger.

The page takes a part's index and the tree's size from the manifest, and never from the answer. Otherwise a replica could answer a request for one parish with another's true result and true path. The browser test does just that, and the page shows nothing.

The leaves are written and hashed on all cores, where the old digest wrote the whole result on one. A replica cuts its result into parts only when the first is asked for, so that does not delay the signing.

Each declaration's file is named by a number, since a manifest may give a contest any id, and a name could then lead out of the folder.
