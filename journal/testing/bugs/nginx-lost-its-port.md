# A rehearsal's nginx now and then could not get its port

**Found by** a full run of the tests, in which `TestSeveralMachinesMakeOneReport` failed once with "still could not bind".

**Cause.** The port was reserved only on 127.0.0.1, and nginx listens on every address. Other tests use other loopback addresses, where the kernel could give out the same port. That is inferred: the socket that held it was not seen.

**Fix.** A port is reserved on every address. The reserving socket never listens.

**Test.** `TestAPortIsReservedOnEveryAddress`.
