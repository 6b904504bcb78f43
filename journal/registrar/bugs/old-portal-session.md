# The portal's old session gave the next person a code

**Found by** a tester of the connectors, a model. At a portal that passes over `prompt=login`, someone who typed no password got the last member's code.

**Cause.** The page asked for a new password, and the registrar never checked that one was given. Anyone can also delete that request from the address.

**Fix.** The page sends `max_age=0`, under which OpenID Connect Core makes `auth_time` required. The registrar refuses a token whose password is older than the sign-in itself, or than ten minutes. It compares `auth_time` with the token's `iat`, so the portal's clock need not be right. The time at which the sign-in began is in the browser's cookie, under a key of the page's process. After a restart of the page, a member whose portal lingered after the password must sign in once more.

Reading section 3.1.3.7 against the code gave two more checks: `azp` for a token with several audiences, and the scheme of `jwks_uri`.

**Cost.** A portal that gives no `auth_time` can no longer be used. `roll serve` and the night watch say so at the first sign-in.

**Test.** Four new cases of `TestOnlyThePortalsTokenGivesACode`, which each gave a code before.
