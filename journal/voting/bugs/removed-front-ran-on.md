# A removed front could run on

**Found by** a tester of the core, a model. The front's link was down as it was removed. It never stopped, and stayed in the balancer.

**Cause.** Only an open connection could carry the news, and the handshake refused a new one.

**Fix.** A front whose certificate holds an older roster, signed by its party, may finish the handshake. It gets the latest roster and nothing else, and its connection is closed after each answer.

**Cost.** A removed key can open connections to a peer listener until they time out. Anyone could already begin them.

**Test.** A new step of `TestFronts`, which failed before for both kinds of front.
