# One member's lock erased another's marks

**Found by** a reader of the code, a model. Their recovery files also had one name.

**Cause.** A lock by hand took back every member's word that the device was their own.

**Fix.** It takes back only that member's. Calling the device shared still takes back all. The file's name has part of the wallet's tag.

**Test.** "in a household", in `web/test/aftercast.test.ts`.
