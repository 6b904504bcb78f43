# Under a seal, one wrong shuffle kept the custodians out

**Who found it.** A tester of the mixers and custodians, a model.

**How it showed.** They were told that the mixer "has shuffled", for as long as the seal lasted.

**The cause.** Any logged shuffle counted, even a wrong one.

**The fix.** The custodian verifies the chain first, and refuses only if the mixer has a link in that of every box.

**Test.** `TestACheatCannotKeepTheCustodiansOutUnderTheSeal`. It was seen to fail without the fix.
