# A refused list took effect

A tester of the registrar's fixes, a model, found this.

**How it showed.** The second registrar's `join` refused a list that gave an id to another person, and said that nothing was imported. The next mailing replaced the member's code, and mailed the other person.

**Cause.** A list that added nobody was stored, with its duties, before it was compared.

**The fix.** A list that strikes, readmits or renames anyone is first only proposed, as the slot file that the book would have with it. The first registrar stores it once every other has accepted it under a fresh challenge, and they store it after that. A first fix held back only the other registrars, so the first's refused list still took effect.

**What stays.** The first registrar's `join` with an unchanged list ends on the others' earlier answer, and now says so. To demand a fresh one would make every repeated `join` wait for all of them. Another registrar who then comes with a different list waits, with nothing stored.

**Cost.** Such a list takes the first registrar up to three more passes over its roll. If a member whom it strikes or readdresses claims meanwhile, the first registrar must run `join` again. A tester also saw the others compare with an outdated file, after an abandoned proposal or a correction during one.

**Test.** `TestARefusedListLeavesNothingBehind`, `TestTheFirstRegistrarsListWaitsForTheOthers` and `TestNoRegistrarStoresAListThatAThirdRefuses`.
