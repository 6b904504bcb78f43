# Behind the shipped proxy settings, the lost-code form had no limit for one address

**Found by** a tester of the connectors, a model: 100 of 100 requests were taken, where 20 are promised.

**Cause.** Those settings pass no address on, so that a node cannot tie one to a ballot. A code page needs it.

**Fix.** nginx and Caddy now add `X-Forwarded-For` to the form's POST and to the return from a portal, and to nothing else. The page also reads an entry that has a port. A proxy of the operator's own that adds no header still leaves only the overall limit.

**Tests.** A new step of `TestProxiesKeepNoMembersAddress`, and a new case of `TestFormLimitsItsRate`. Both failed before.
