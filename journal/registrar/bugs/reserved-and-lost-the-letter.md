# A member who had reserved could not be sent their code again

A tester of the clients, a model, found this.

**How it showed.** They had their browser and recovery code, but the page asks for the voting code first, and every command refused it.

**Cause.** A member who had claimed was taken to need no code.

**The fix.** `--member` sends the same code to the address on file. It cannot vote without the member's secret. The public form still sends such a member nothing.

**Test.** `TestAMemberWhoHasReservedCanBeSentTheSameCode`.
