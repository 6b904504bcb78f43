# Tests that lose what was not synced

**Problem.** The test cited for the first promise copied the replicas' folders through the page cache, so it dropped
nothing. It passed without the write-ahead log's fsync, without the chunks' fsync, and with a blob proposed once one
replica held it.

**Options.**

| option | why not, or why |
| --- | --- |
| A FUSE or device-mapper disk that drops writes | It sees real system calls, but needs privileges that a contributor's machine and CI may lack. Not tried. |
| A file system interface under every store | It changes every store, and an auditor has to read it. Not tried. |
| One function, `durable.Sync`, that tests can replace | Chosen. The stores keep using package os. A lint rule forbids any other sync. |

`disktest` records a file's bytes at each sync, and a folder's names at each sync of the folder. A cut restores only those,
which is the least that POSIX allows, and less than ext4 keeps. After the cut every sync fails, so nothing more is confirmed.
It does not tear a write; the stores' own tests do that.

`TestPowerCutTestsCatchLostDurability` plants nine bugs through a build overlay, and sees each caught in 6 to 11 s in all.

**A wrong guess.** The first test of the blob rule only waited to see that no receipt came while three of five disks were
stalled. The planted bug passed it: the entry did reach the log, and only its receipt was held back. The test now looks
at the log.

The write-ahead log's fsync is tested in its own package. A replica syncs its log before it signs, so a test of receipts
alone is not expected to notice it.
