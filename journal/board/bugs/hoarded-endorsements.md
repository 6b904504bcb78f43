# A replica could close the poll early with signatures that it had kept

**How it showed.** Two honest replicas had their clocks ahead, one after the other. Each signed the last call meanwhile, and told the others. A third replica kept both signatures, added its own,
and made the last call an hour early, though at no moment had a majority thought it due. The close and the opening could be made in the same way.

**Cause.** A replica signed as soon as an entry was due by its own clock, and a signature cannot be taken back.

**Fix.** A replica first tells the others only the hash of the entry that is due. It signs while it hears a majority, itself included, name that hash. So a signature exists only if a majority
thought the entry due at one moment, and that majority could have made the entry then. No format changes, so polls of every version gain.

My first idea was to put the signer's time in the signature. That does nothing, since the signer's clock is the thing that is wrong.

**Test.** `TestAReplicaCannotHoardEndorsementsOfTheLastCall`.

**Cost.** One more message before each of the three entries. Each signer must hear a majority, where one replica that heard a majority used to be enough. So a poll stays open while the leader
reaches two followers that reach nobody else.

## The officer's end, logged early

An honest replica refuses the officer's `end` before the closing time, but a lying leader can log one days early. That gains the two of them nothing. The last call still waits for the closing
time on a majority of clocks, and from that moment the officer can post an `end` alone, with the same effect. `officer end` signs nothing early, so an honest officer leaves no such entry to keep.
I changed nothing for it. `TestAnEarlyEndClosesNothingSoonerThanOneAtTheClosingTime` compares the two cases.

The review of the third release reported it.
