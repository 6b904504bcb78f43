# After a failed write, a restarted node trusted pages that were not on its disk

**How it showed.** A tester of fixes found it, with a club on ext4 over a disk that failed single writes. One write to the write-ahead log failed, and later one to the log. Each time the club stopped, as it should, and was started again.
It gave 44 receipts in all. After a clean reboot it never started again, since both files had a hole before later entries. That happened in 2 of 2 tries. On five replicas it would leave one silently stale.

**Cause.** Linux reports a failed write once, and then keeps the pages in its cache as if they had been written. The next process read them, found the file whole, and synced nothing.

**Fix.** Every node and registrar settles its folders when it starts. That now also drops each file's cached pages, so the process reads what the disk has, as it would after a reboot.

**Test.** `TestAFolderThatIsLockedIsReadFromTheDiskAndNotFromTheCache` failed before. It shows only that the cache is dropped, since a failing disk needs root. With the fix, the tester's script ended with all 45 receipts on the board and a verified count.

**Cost.** A node that restarts reads its files from the disk, and so do each of a registrar's commands and the first check of an export. That has not been timed at size, and the recorded times of restarts had a warm cache.

**Limits.** The fix is for Linux only, and nothing was tried on other systems. The call is advice, which Linux does not follow for a page that another process has mapped. ZFS has a cache of its own, and was not tried.

**The other way.** Writing the end of each file again would have kept the cache warm. But each format would need its own rule for where the doubt begins, and every start would write over confirmed entries.
