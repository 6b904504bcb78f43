# A placeholder address got many codes

**Found by.** A tester of the connectors, a model.

**How it showed.** Seven members with `none@none.com` were all mailed there.

**Cause.** A shared address was at first unnoticed, and then only a warning.

**Fix.** More than five members at one address stop the list, unless `--shared-email` names it.

**Test.** `TestAddressesThatMayBeStrangers`.
