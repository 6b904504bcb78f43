# Where a logo and photographs live

**The problem.** The manifest must pin them, and every voter downloads the manifest before anything shows. Thirty photographs of 50 KB would make it 2 MB.

| option | why not |
| --- | --- |
| Inside the manifest | The page opens slowly, and every party's preview carries them. |
| URLs on the officer's web site | That site would see each voter's address, and the record would not be whole. |
| Files that each replica's operator copies | Five more hand-overs. |

The manifest holds only hashes. An `image` entry makes each file a one-chunk blob, so the code that already stores, relays, serves, exports and checks
chunks does so for images, and a page fetches one lazily by the manifest's hash.

The officer's program at first refused large images, and [now shrinks them](hosting.md#pictures). Scaling needs the camera's orientation tag, for which Go has no library in its standard set,
and a candidate shown sideways is worse than an error.

**The index page of a record** is the one file in its folder that no checker reads. Checking it byte for byte would tie both checkers to one template for
ever. The page says that it proves nothing, and a rehearsal's record has none.
