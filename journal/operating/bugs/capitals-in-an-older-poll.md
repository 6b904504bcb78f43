# A node of an older poll could not join again if its host name had capitals

**How it showed.** A tester of the operator's tools suspected it from the code. `join` refused `https://Board.example.org` before it looked at the manifest, although version 3 allows that URL.

**Cause.** Version 4's rule for plain URLs was part of the check of every card.

**Fix.** The rule now applies where a card is made with `keys`, and where the set-up server takes one for a manifest that is new or of version 4. A manifest of version 4 enforces it as before.

**Test.** `TestOnlyANewManifestNeedsPlainURLs`.

**Cost.** `join` reports such a URL when it hands in the card, after it has made the key, and no longer before.
