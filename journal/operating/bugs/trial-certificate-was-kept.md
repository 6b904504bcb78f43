# A node kept the certificate of a trial authority

**Found by** a tester of whole elections, a model. A club was started with a staging authority, and then with the real one. It went on serving the certificate that no browser trusts.

**Cause.** All authorities shared one cache.

**Fix.** Each but Let's Encrypt has a folder of its own in it. A node that already uses another authority orders one new certificate after the upgrade. A trial certificate that 5.0.0 stored still has to be deleted by hand.

**Test.** `TestATrialAuthoritysCertificateIsNotKeptForTheRealOne`.
