# A wrong intake URL survived the new manifest

**How it showed.** A tester of the operator's tools found it. An intake node's operator gave `join` the right URL, as the runbook says. In 9 of 20 tries the command ended before it had handed in the new card, and the officer's next manifest had the wrong URL again.

**Cause.** The card was handed in beside the node, and was cancelled when the node refused to start at a URL that the manifest does not have.

**Fix.** In that case `join` now only hands in the card. It waits up to ten minutes for the set-up server, and says whether the officer has the card and what to do next.

**Test.** `TestAnIntakeNodesNewURLReachesTheNextManifest` failed before the fix.

**Cost.** An operator who gives a wrong URL after the set-up server has gone reads the refusal at once, but has to interrupt the command.
