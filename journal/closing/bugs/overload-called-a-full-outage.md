# The status said that no member could vote while members were voting

**How it showed.** The judge's runs with a large crowd showed it. While the nodes turned part of the crowd away, the status, `/can-vote`, the night watch and the board page all said that no member could vote, and ballots were being saved all the while.

**Cause.** An overloaded node fails its health check, so that the poll stays open for those whom it turns away. The same verdict chose the words.

**Fix.** If a ballot was saved in the last 2 s, all four say that some members cannot vote, and the status has `still_casting`. The alarm stays on, and the poll stays open, as before.
A replica no longer takes the ballots that it reads at its start for new ones.

**Test.** `TestNobodyIsToldThatNoMemberCanVoteWhileBallotsAreSaved` failed without the fix.

**What we did not take.** Answering `ok` whenever ballots flow would silence the alarm in an overload. It would also be false with the issuers down, while members who already hold a credential go on casting.

**Cost.** None was measured. A flood that lets less than one ballot through in 2 s still reads as a full outage between ballots.
