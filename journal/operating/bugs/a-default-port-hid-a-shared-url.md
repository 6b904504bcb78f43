# A default port hid a shared URL

**Found by** a fixer, a model, who followed a lead. `officer manifest` took a replica at `https://a.example` beside an issuer at `https://a.example:443`. That is the layout of shared-url-never-restarted.md.

**Cause.** The URLs were compared as text.

**Fix.** The comparison leaves out the scheme's own port. Two names for one proxy still cannot be told apart.

**Test.** `TestADefaultPortMakesNoOtherURL`, which failed before.
