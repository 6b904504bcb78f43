/** The text that the meeting page has beyond the voting page's. */
export const en = {
  enterTitle: "Join the meeting",
  enterOnce: "This tab keeps your code for every vote. On a shared device, press “Lock and leave” when you go.",
  presentTitle: "You are in the meeting",
  presentText: "Keep this page open. Each vote will appear here when the chair opens it.",
  awaitingNext: "Waiting for the next vote",
  connecting: "Connecting to the meeting…",
  cutOff: "This page has lost its connection, so it may be behind the meeting. It keeps trying.",
  roundNumber: "Vote {n}",
  roundClosing: "Voting is about to close",
  roundSending: "Keep this page open for your receipt.",
  roundSaved: "It arrived in time. Thank you for voting.",
  roundLateTitle: "Your ballot came too late",
  roundDoubtTitle: "Your ballot is not confirmed yet",
  roundDoubtText:
    "Voting has closed, and this page has no receipt. Your ballot may have arrived in time. The page keeps asking, and will tell you.",
  roundVoidTitle: "This vote is void",
  roundVoidText: "None of its ballots is counted. If the chair puts the question again, you need to vote again.",
  roundOthersTitle: "This vote is for other members",
  roundOthersText: "Your group of members has no vote on this question.",
  roundTakenTitle: "Another device has your ballot",
  roundTakenText:
    "Your code was used for this vote on another device, or in another browser, so vote there. If that was not you, or you have lost that device, ask the help desk for a new code.",
  roundEarlierTitle: "Your new code works from the next vote",
  roundEarlierText:
    "Your earlier code was already used for this vote. If a ballot was cast with it, that ballot counts. If that was not you, tell the chair.",
  yieldingText:
    "This page now leaves your ballots to your other device. To vote here instead, first close the page there.",
  yieldingEnd: "Use this device from now on",
  omitted:
    "This vote goes on without these organisations’ servers: {names}. It stays secret unless all the others that shuffle the ballots work together.",
  adjournedTitle: "The meeting has ended",
  adjournedText: "There will be no more votes. Thank you for taking part.",
  adjournedKeep: "If you want your receipts, download them now. This page cannot be opened again.",
  pastTitle: "Your earlier ballots",
  pastSaved: "Saved in time",
  pastLate: "Too late, and not counted",
  pastDoubt: "Not confirmed yet",
  pastVoid: "Void, and not counted",
  pastUncast: "Not cast",
  newCode: "I have a new code",
  checkRound: "Number of the vote",
  checkNoRound: "The servers did not show a vote with that number. It stands above your receipt.",
};

export type MeetingMessages = typeof en;
