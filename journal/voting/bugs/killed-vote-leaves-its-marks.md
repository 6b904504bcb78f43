# A killed vote left its marks on the disk

Found by a tester of the clients, a model.

**How it showed.** `hustings vote` was killed while it wrote the encrypted marks. A second run got the receipt, and the temporary file, which shows the vote, stayed beside it for good.

**Cause.** The wallet erased three names, and no temporary file. It erased nothing if a second run had drawn another secret.

**Fix.** Beside a receipt, the wallet erases the marks, the signature and every temporary file, whatever the secret is.

**Test.** `TestAWalletWithAReceiptKeepsNothingElse`.
