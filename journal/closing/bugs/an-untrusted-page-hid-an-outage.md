# An untrusted certificate hid an outage of sign-in

**Who found it.** A tester of whole elections, a model.

**How it showed.** The sign-in page had a certificate that members trusted and the replicas' machines did not. While it answered 503, `/can-vote` said `ok`, and the poll closed on time.

**Cause.** The replicas took an unknown authority to mean that the page worked. But the handshake had failed, so they had never read its answer. Portals and the page's hosts had the same gap.

**Fix.** They check only the certificate's dates and names, as they do for nodes, and then read the answer. The officer's watch still checks the authority.

**Test.** `TestAnOutageOfSignInPutsOffTheClose` now has such a certificate.
