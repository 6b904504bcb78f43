# A letter's link had no language

**How it showed.** An Arabic letter opened an English page, or one in the language of the device's last member.

**Cause.** A link had a language only if the member list gave one that the election offers.

**Fix.** Every link now carries the language of its letter.

**Tests.** `TestEveryLinkWorksByAClickAndCarriesTheLanguage`, which asserted the omission, and now asserts the language. At b7a05b1 it fails with "no link …&l=en", for a member with no language and for one whose language is not on offer.

**Cost.** The browser's own language no longer decides for a member who has none on the list. They can choose another on the page.

The review of the third release reported it.
