# A refused list took effect

A tester of the registrar's fixes, a model, found this.

**How it showed.** The second registrar's `join` refused a list that gave an id to another person, and said that nothing was imported. The next mailing replaced the member's code, and mailed the other person.

**Cause.** A list that added nobody was stored, with its duties, before it was compared.

**The fix.** If such a list strikes, readmits or renames anyone, `join` first fetches the first registrar's slot file, and imports once, with that. The first registrar still stores its own list before the others compare it, since its slot file is written from its book. Its `join` with an unchanged list can also still end on an earlier answer. The second then waits, with nothing stored, until the first joins again.

**Test.** `TestARefusedListLeavesNothingBehind`. `TestTheFirstRegistrarsListWaitsForTheOthers` shows what is still open.
