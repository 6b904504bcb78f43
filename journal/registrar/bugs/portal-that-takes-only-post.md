# Nobody could sign in at a portal that takes the secret only in the body

**Found by** a tester of the connectors, a model.

**Cause.** With no `AuthStyle`, the OAuth library tries the header first. A portal may spend the member's grant on that try.

**Fix.** The way comes from `token_endpoint_auth_methods_supported`. A portal that takes neither is refused at the start.

**Test.** `TestAPortalGetsTheSecretAsItAsks`, which failed before.
