# A service missed a renewed certificate

**Found by** a tester of the operator's tools, a model. `--tls-cert cert.pem` was a link to the file that gets renewed.

**Cause.** `service` copied the contents of any path inside the folder, once, and said nothing.

**Fix.** It follows links until the path leaves the folder, and gives the service that path. It follows none beyond, because certbot renews by replacing a link. A plain file is still copied. The command says so, and copies it again whenever it is newer than the service's copy. Copying at every run was the first thought, and would have undone a renewal that was made in the service's folder.

**Tests.** `TestAServiceFollowsALinkToItsCertificate` and `TestAServiceGetsTheNewerCopyOfItsCertificate`, which failed before.
