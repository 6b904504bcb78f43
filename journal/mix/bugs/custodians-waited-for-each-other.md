# Custodians who named different mixers waited for each other

**Who found it.** A tester of the clients' history, a model.

**How it showed.** One named a lost mixer, and the other named that one and a second. The count stood still, with no hint.

**The cause.** A custodian shuffled only once every mixer that it had named had a majority.

**The fix.** It shuffles once any of them has. If it then waits for a mixer that it has named, it says that other custodians must name it too.

**Test.** `TestACustodianWhoNamesOneMixerMoreStillShuffles`, which does not end without the fix.
