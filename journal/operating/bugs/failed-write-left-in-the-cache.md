# After a failed write, a restarted node trusted pages that were not on its disk

**How it showed.** A tester of fixes found it, with a club on ext4 over a disk that failed single writes. One write to the write-ahead log failed, and later one to the log. Each time the club stopped, as it should, and was started again.
It gave 44 receipts in all. After a clean reboot it never started again, since both files had a hole before later entries. That happened in 2 of 2 tries. On five replicas it would leave one silently stale.

**Cause.** Linux reports a failed write once, and then keeps the pages in its cache as if they had been written. The next process read them, found the file whole, and synced nothing.

**Fix.** When a replica starts, it writes its log's last commit and the last segment of its write-ahead log again, with the same bytes, and syncs them. Only those can hold a failed write, since it writes nothing after one.

**The first fix caused a bug,** which a tester of it found. In a29d519 every node dropped its files from the cache when it started. But if the failed write had begun a new block, ext4 then gave an I/O error for that block until it was mounted again.
A replica could not start in 7 of 7 such tries, and a board of five stopped. I had assumed that dropping the cache is the same as a reboot, and had run only the first tester's script, whose writes were to old blocks. That change is undone.

**Tests.** `TestOpenWritesTheLastCommitAgainSinceItMayHaveFailed` and `TestOpenWritesTheLastSegmentAgainSinceItMayHaveFailed` failed before. A failing disk needs root, so they use a hole in the file, which can also be read though it is not on the disk.
With the testers' failing disk, a club then started again after 8 of 8 failed writes, and five replicas after one each. Every receipt was counted in those runs, and in the original case.

**Cost.** Each start writes about 16 MiB of the write-ahead log at most, and the log's last commit. That is usually a few entries, but can be the whole log just after a replica has fetched it. The time has not been measured.

**Not covered.** No tester has tried this second fix, and nobody has tried a failed write or a power cut during the start itself. A registrar's database is SQLite's to recover, and by reading it could trust a failed write in the same way. Nobody has shown that.
