# A full disk stopped sign-in, and nobody was told

**Found by** a tester of the connectors, a model. Each member read that their code was not ready, while `/healthz` said `ok` and the night watch was silent.

**Cause.** The page knew only whether its registrar came to collect.

**Fix.** The registrar tells the page what is failing members: its folder, the portal, the portal's tokens, or a crowd. The page fails `/healthz` for it, and names it in a header that the watch reads. It goes on serving, or no member could show that the trouble is over. The registrar also tries the failed step again every 5 s. What any stranger can cause, such as a made-up grant, is no trouble.

Giving the code without the write was rejected. The book would not know that it had gone out, and a later correction would not replace it.

**Test.** `TestTheWatchHearsWhySignInFails`, which failed before. It uses a portal that fails. The full disk was tried only on the real programs.
