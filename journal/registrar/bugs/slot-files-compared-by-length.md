# A shorter roll could replace a longer one beside the backup

**How it showed.** A review of the fourth release's fixes found it by reading.

**Cause.** `BackUpSlots` took the file with more bytes for the one with more slots. The name of a draw adds 33 bytes to the heading, which is more than a few short ids take.

**Fix.** It counts the slots. That costs nothing.

**Test.** `TestALongerFileWithFewerSlotsDoesNotReplaceTheBackups`.
