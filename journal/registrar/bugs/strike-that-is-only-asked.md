# A strike that was only asked for was treated as made

**How it showed.** The review of the third release found it. On a roll of over 100,000, `roll strike` said "struck" of a member who then voted. And one registrar's mistyped strike kept that registrar from ever sending, printing or replacing the member's code.

**Cause.** The command reported the number of entries, whatever their kind, and left the truth to a count that large rolls skip. `canVote` was false for a member who could vote.

**Fix.** The command reports each named member's state on the board. A member who is being struck stays out of mailings, and is served by name and at the desk.

**Tests.** `TestAStrikeOnALargeApprovedRollSaysThatTheMemberCanStillVote` and `TestAMemberWhomOnlyOneRegistrarWouldStrikeCanStillGetACode`. `TestChangesDuringThePollTakeEveryRegistrarAndTheOfficer` asserted the refusal. It now asserts that no mailing or reminder includes such a member.

**Cost.** Nothing.

**On the third release.** `TestAStrikeOnALargeApprovedRollSaysThatTheMemberCanStillVote` and `TestAMemberWhomOnlyOneRegistrarWouldStrikeCanStillGetACode` both fail at b7a05b1.
