/**
 * The voting page's own text in English. The board page adds that in board/. Every other language has the same keys,
 * and the same {names} in each.
 */
import { RECEIPT_WORDS } from "./receipt.ts";

export const en = {
  ...RECEIPT_WORDS.en,
  // Both pages
  language: "Language",
  loading: "Finding the election…",
  back: "Back",
  continue: "Continue",
  done: "Done",
  check: "Check",
  fingerprintHelp: "This is not a voting code. Check that each of your letters has this reference.",
  pageHash: "SHA-256 of the voting page",
  about: "About this page",
  technical: "Technical details",
  poweredBy: "Run on Hustings. No cookies, no trackers.",
  translated: "Translated from English by an AI model.",
  publicBoard: "Results page",
  opens: "Opens",
  closes: "Closes",
  for: "For",
  against: "Against",
  abstain: "Abstain",
  chairDecides: "The chair decides",
  chairHelp:
    "The chair casts all the votes that are left to them one way. If they do not, those votes are abstentions.",
  paperToo:
    "Once you vote here, your paper ballot will not be counted. Online votes are published apart, so if very few vote online, the result may show how you voted.",
  slow: "This is taking longer than usual. The page keeps trying. If other websites do not open either, check your connection.",
  findTitle: "Find your election",
  findHelp: "Open the link in your letter, or copy these two details from it.",
  findBoard: "Web address",
  findBadBoard: "Give an address such as https://vote.example.org.",
  findBadFingerprint: "A reference has 32 letters and digits.",
  findUnreachable:
    "The election’s servers have not answered yet. The page keeps trying. If other websites do not open either, check your connection. If this lasts, open a spare link in your letter.",
  findElsewhere: "Use another address from your letter",
  findWrong: "That address does not hold the election that your letter names. Your code was not sent.",
  findUnsigned:
    "That address failed this page’s checks. Your code was not sent. Use another address from your letter, and tell the election officer.",
  findInsecure: "INSECURE: this is a test election, in which no vote is secret or safe. This page refuses it.",
  codeLength: "A code has 32 letters and digits. Check that none is missing or doubled.",
  codeChecksum: "This code has a typing mistake, or is for another election. Compare it with your letter.",
  chooseFile: "Choose the file",
  orPaste: "Or paste its text",
  fileTooLarge: "That file is too large to be the right one.",
  receiptTitle: "Check a receipt",
  receiptBad:
    "This is not a valid receipt for a ballot in this election. Check that all of its text is here, or use the saved file.",
  receiptGood: "Your ballot is saved",
  receiptGoodText:
    "The receipt’s signatures are genuine. They prove only the details below. No receipt shows a vote, whatever its text may say.",
  receiptUndated: "A date on the receipt is not checked.",
  receiptCopy: "Rely only on the details below, and not on this text",
  receiptCopyText:
    "The signatures prove only the details below. This is not exactly the saved file. That is usual for a printout or an email, but anyone could have changed its other words. No receipt shows a vote, whatever its text may say.",
  receiptAltered: "This text has been altered",
  receiptAlteredText:
    "A reference on it is not the one that was signed. The true details are below. Compare them with the copy that you saved.",
  receiptElection: "Election",
  receiptAsking: "Looking for this ballot in the public record…",
  receiptOnBoard: "The public record holds this ballot.",
  receiptNotOnBoard:
    "The servers did not show this ballot. Keep the receipt. If this lasts, tell the election officer.",
  receiptMissing: "This ballot was not found in the public record",
  receiptVoteAgain:
    "If it is yours, use your letter again on the device where you voted. You can then vote again, while voting is open.",
  receiptOffline: "Its signatures prove that the ballot was saved. This page cannot reach the servers just now.",
  entry: "Number in the public record",
  ballotFingerprintHelp: "It names this sealed ballot, and will be on your receipt.",
  signedBy: "Signed by",
  signedByValue: "{n} of the {total} servers that keep the record",
  signedByWitnesses: "{n} of the {total} servers that keep the record. Other servers that signed: {witnesses}.",
  corrected: "The election officer corrected this. It was:",
  correctedAdded: "The election officer added this in a correction.",
  changeWithdrawn: "Withdrawn from “{contest}”: {names}.",
  forgedTitle: "This election can have no result",
  replacedTitle: "This address now holds another election",
  replacedText:
    "This page is about an earlier one, and can learn nothing more. For the new election, open the link in your latest letter.",

  // The voting page: signing in
  stepsLabel: "Your progress",
  stepCode: "Code",
  stepMark: "Choose",
  stepReview: "Review",
  stepReceipt: "Receipt",
  welcomeTitle: "Cast your vote",
  welcomeOne: "Type the voting code from your letter.",
  welcomeMany:
    "You have {n} letters, each with its own voting code. Type every code, or open the link in each of your letters.",
  welcomeMoreTitle: "Now open the link in your other letter",
  welcomeMoreText: "You need the code from each of your letters. You can also type it here.",
  welcomeSignIn: "First sign in. You also need the code from your letter.",
  welcomeSignedIn: "You have signed in. Now open the link in your letter, or type its code here.",
  signIn: "Sign in with {name}",
  typeInstead: "I cannot sign in, and was sent another code",
  askAgain: "Lost your code from {name}?",
  welcomeUsedText:
    "If you saw a receipt, your ballot is saved and there is nothing more to do. If you did not, or to see it again, open the link in your other letter too.",
  welcomeAway:
    "It locked while you were away, so that nobody else can see your ballot. Use your letter again to go on.",
  welcomeClosed: "No more ballots can be cast. You can follow the count on the results page.",
  welcomeLookUp: "See how my vote stands",
  code: "Voting code",
  codeNumbered: "Voting code {n}",
  codeFormat: "Capitals, spaces and dashes do not matter.",
  codeAccepted: "Typed correctly.",
  codeMissing: "Type the code from your other letter, or open the link in it.",
  codeRepeated: "You have already given the code from this letter. Use your other letter.",
  codeMismatch: "These codes belong to different members. Use only your own letters.",
  mismatchTitle: "Your letters name different elections",
  mismatchText:
    "One of them may be false, so the page has stopped. Your codes were not sent. Tell the election officer.",
  promiseSecret: "Secret",
  promiseSecretText: "Your ballot is sealed on this device, and cannot be tied to your name.",
  promiseReceipt: "Saved for certain",
  promiseReceiptText: "You get a signed receipt, which you can check at any time.",
  promiseOpen: "Counted in the open",
  promiseOpenText: "Anyone can recheck the whole count.",
  checking: "Checking your code…",
  leave: "Lock and leave",
  leaveAskTitle: "Write down your recovery code first",
  leaveAnyway: "Lock now",
  leftTitle: "This page is locked",
  leftText: "Only your code opens your details. To see how your vote stands, use your letter again in this browser.",
  leftVotedText:
    "Your ballot is saved, and there is nothing more to do. To see your receipt, use your letter again in this browser.",
  leftUncastTitle: "You left without casting a ballot",
  leftUncastText: "No ballot was sent. To vote, use your letter again before voting closes.",
  leftLinked:
    "Your link holds your code, and this browser’s history keeps it. On a shared device, clear the history now, or the next person could vote in your place.",
  leftClaimedText:
    "To vote, use your letter again in this browser before voting closes. Anywhere else, you also need your recovery code.",
  leftClosedText:
    "Voting has closed, and this browser did not cast a ballot for you. Only your code opens your details.",
  leftUnconfirmedTitle: "Your ballot may not be saved yet",
  leftUnconfirmedText:
    "You left before the receipt came. Use your letter again in this browser, and the page will finish if there is still time. Anywhere else, you also need your recovery code.",
  leftStoppedText:
    "You pressed Cast, but the page has stopped and locked. Use your letter again in this browser to see why, and to vote if there is still time.",
  forgottenText:
    "This page has erased your details. On a shared computer, also clear the browser’s history and downloads.",
  startAgain: "Go to the start",
  whoseTitle: "Is this your voting code?",
  whoseText: "This tab was in use earlier. Go on only if the code in your letter ends as shown here.",
  whoseMine: "Yes, it is mine",
  whoseOther: "No, I have another code",
  startTitle: "You can vote now",
  startText: "Your choices are not sent until you press Cast. Until then you can stop, and start again on any device.",
  startClaimed:
    "This browser has not cast your ballot. If you finished on another device, that ballot is the one that counts.",
  onYourBallot: "On your ballot",
  yourClass: "You vote as part of:",
  weighted: "Your ballot has a weight of {n} votes.",
  openVotesTitle: "Your vote may not be secret",
  openVotesText:
    "Your ballot is counted with those of only a few members, and they are published without names. So the result may show how you voted.",
  fewTitle: "Few members have voted so far",
  fewText:
    "Ballots so far that will be counted with yours: {n}. If few others vote before the close, the result may show how you voted.",
  start: "Start on a shared device",
  startOwn: "Start on my own device",
  sharedHelp:
    "On a shared device, the page locks if you leave it for 10 seconds, and may lock if you reload it. You then need your letter again. If you came by a link, it also forgets your choices.",
  ownDevice: "This is my own device, so do not lock the page when I leave it",

  // Marking
  contestOf: "Part {n} of {total}",
  resumed: "Welcome back. Your choices are as you left them.",
  marksGone: "Choices that were made here before are gone, since this device may be shared. Please choose again.",
  resumedChanged: "Welcome back. A candidate whom you chose has withdrawn, and is taken out of your choices.",
  rankHelp:
    "Select your first choice to give it number 1, then your second, and so on. Select a name again to remove it.",
  rankAny: "You can stop whenever you like.",
  seatsToFill: "Seats to fill: {n}.",
  answersHelp: "Choose the answers you support.",
  mostMarks: "The most you may choose: {n}.",
  leastMarks: "Choose at least {n}, or leave it blank.",
  tooFew: "You have chosen too few in “{name}”.",
  reopen: "Re-open nominations",
  reopenHelp: "Choose this to ask for new candidates. Any seat that it wins stays empty.",
  limitLeast: "Seats reserved for “{tag}”: {n}.",
  limitMost: "The most seats that “{tag}” may have: {n}.",
  linked: "Anyone who is elected in “{name}” is passed over here.",
  howCounted: "How this is counted",
  quickTitle: "Quick vote",
  quickText:
    "The organisers recommend some choices. You can fill them in wherever you have made none. You then review your ballot, and can change it before you cast it.",
  quickDo: "Fill in the recommended choices",
  aboutStv:
    "Each ballot counts for its first choice. It passes to later choices only when that choice has more votes than it needs, or too few to win.",
  aboutScottish:
    "The rules are those of Scottish council elections, in which all of a winner’s ballots share in passing on the spare votes.",
  aboutMeek:
    "The rules are Meek’s, in which a winner keeps just enough of every ballot that reaches them, and passes on the rest.",
  aboutErs97:
    "The rules are the Electoral Reform Society’s of 1997, in which the last ballots to reach a winner pass on the spare votes.",
  aboutApproval: "Each choice is one vote, and the most votes win.",
  aboutLimits: "The count passes over a candidate whose election would break a limit on the seats.",
  aboutDeclaredTie: "A final tie is not drawn by lot. It is announced, and settled under the organisation’s own rules.",
  motionsTitle: "Motions",
  motionsHelp: "Choose one answer to each.",
  clearAnswer: "Clear my answer",
  answeredCount: "Answered: {n} of {total}.",
  approveHelp: "Choose the candidates you support.",
  motionHelp: "Choose one answer.",
  motionMajority: "The motion needs at least {share} of the votes for and against. Abstentions count for neither side.",
  motionQuorum: "It also needs at least {n} of the members to take part.",
  withdrawnList: "No longer standing: {names}.",
  changedTitle: "Your ballot has changed",
  changedText: "This page has not cast it. Check your choices again.",
  changedEarly: "Check your choices before you cast it.",
  changedWithdrawal: "Anyone who has withdrawn is taken out of your choices.",
  changedBack: "The election’s server was restored, and an earlier change to the ballot may no longer stand.",
  changedRead: "I have read this",
  changedLateTitle: "The ballot changed after you pressed Cast",
  changedLateText: "Your ballot counts, like all those that were cast before this change.",
  changedLateWithdrawal: "The count passes over anyone who has withdrawn, and your other choices stand.",
  shuffled: "Each voter sees the candidates in a different order.",
  candidates: "Candidates",
  statement: "Statement",
  statementOf: "Statement of {name}",
  yourRanking: "Your ranking",
  rankingEmpty: "Nobody yet. Your first choice will appear here.",
  rankingHelp: "To move a candidate, change their number.",
  rankedCount: "See your ranking ({n})",
  placeOf: "Place of {name}",
  rankedAs: "{name}, choice {n}",
  remove: "Remove {name}",
  nowRanked: "{name} is now choice {n}.",
  nowRemoved: "{name} is no longer ranked.",
  chosenCount: "Chosen: {n} of up to {total}.",
  tooMany: "You can choose no more. Clear one choice first.",
  clear: "Clear my choices",
  cleared: "Your choices are cleared.",
  undo: "Undo",
  undone: "Your last change is undone.",
  next: "Next",
  toReview: "Review my ballot",
  closesIn: "Voting closes in {time}",
  closesSoon: "Your ballot counts only if you cast it before the close.",
  closesByHand: "The election officer can end voting at any moment.",
  closingTitle: "Voting is closing",
  closingText: "Your ballot is reserved, so you can still vote. Cast it at once.",
  reserveTitle: "Need more time?",
  reserveText:
    "Reserve your ballot now, and you can cast it for {time} after the close. You must then finish in this browser or with your recovery code: without one of them, you cannot vote.",
  reserveDo: "Reserve my ballot now",
  reserved: "Your ballot is reserved, which gives you a short time more. Finish in this browser.",

  // Review and casting
  reviewTitle: "Review your ballot",
  notCast: "Your ballot is not cast yet",
  notCastText: "Check your choices, then cast it. Once cast, it cannot be changed.",
  notCastHere: "This browser has not cast your ballot",
  notCastHereText:
    "Check your choices, then cast it. If you already finished on another device, that ballot stays, and you will see its receipt.",
  change: "Change",
  changeContest: "Change: {name}",
  blank: "Left blank",
  blankWarning: "You have left part of your ballot blank",
  blankConfirm: "I mean to leave it blank",
  blankUnconfirmed: "Confirm that you mean to leave it blank, or change your choices.",
  cast: "Cast my ballot",
  encrypting: "Sealing your ballot…",
  claiming: "Reserving your ballot…",
  claimed:
    "Your ballot is reserved, and counts only if you cast it. Finish in this browser, or take your recovery code with you.",
  recoveryTitle: "Finish on another device",
  recoveryText:
    "If this page closes before you have a receipt, use your letter again in this browser. Anywhere else, you can finish only with this code as well. Keep it secret.",
  recoveryCode: "Recovery code",
  recoveryNoReceipt: "This is not a receipt. It does not show that you have voted.",
  recoveryFile: "NOT A RECEIPT - recovery code",
  recoveryDownload: "Save it as a file",
  elsewhereTitle: "Did I finish on another device?",
  elsewhereText: "The server that looks for your ballot may learn which sealed ballot is yours, but never your vote.",
  elsewhereDo: "Look for my ballot",
  elsewhereNone: "The public record holds no ballot of yours.",
  slotUnknown: "Too few servers answered. Try again in a moment.",
  copy: "Copy",
  copied: "Copied.",
  copyLeft: "The clipboard may still hold a check code, which shows a vote.",
  copyEmpty: "Empty the clipboard",
  copyYourself: "The text is selected. Copy it with your browser.",
  backToReview: "Back to the review",
  castingTitle: "Casting your ballot…",
  castingText:
    "Keep this page open. This usually takes up to {n} seconds. Until you have a receipt, your ballot may not be saved.",
  queueLead: "Many members are voting just now, so you are in a queue.",
  queueBusy: "Waiting for your turn",
  queueText: "Your ballot is not cast yet. Keep this page open, and it will be cast when it is your turn.",
  castingAsk: "Checking that the servers can save your ballot",
  castingClaim: "Confirming that you may vote",
  castingWait: "Waiting a moment, which helps to keep your vote secret",
  castingSend: "Sending your ballot, and waiting for its receipt",
  castingSlow: "This is taking longer than usual",
  castingStalled:
    "Your ballot is not confirmed as saved. The election’s servers are down or busy, or this page cannot reach them. It keeps trying, and your ballot cannot count twice. If other websites do not open either, check your connection.",
  castingOffline:
    "Your ballot is not confirmed as saved. This device is offline. Connect it again: the page will go on, and your ballot cannot count twice.",
  castingClosed: "Voting has closed, and this page has no receipt. Your ballot may still have arrived in time.",
  castingAnothers: "This page is first finishing a ballot that someone began to cast here. Please leave it open.",
  castingOther:
    "You pressed Cast first in another tab, with other choices. That ballot is being cast. The choices that you last saw here are not.",
  savedText: "Thank you for voting. Your ballot will be counted.",
  sameText:
    "It was cast from another tab, with the choices that you last saw here, and will be counted. Its reference is the one that the other tab showed.",
  earlierTitle: "You have already voted",
  earlierText: "Your ballot is saved, and cannot be changed. Here is its receipt.",
  olderText:
    "A ballot that you cast earlier is saved, and is the one that counts. The choices that you made later in another tab do not.",
  otherText:
    "A ballot that you cast earlier is saved, and is the one that counts. The choices that you last saw here do not.",
  unknownText:
    "A ballot that you cast earlier is saved, and is the one that counts. This page cannot tell whether it holds the choices that you last saw here.",
  yourReceipt: "Your receipt",
  receiptText: "Full text of the receipt",
  downloadReceipt: "Download receipt",
  print: "Print",
  checkTitle: "Check your vote",
  checkByLetter:
    "If you wish, you can see that the saved ballot holds your choices. Open the check link in your letter, on a second device if you can, and type this code there.",
  checkByAddress:
    "If you wish, you can see that the saved ballot holds your choices. On a second device, open the voting address, choose “Check your vote”, and type this code there.",
  checkCode: "Check code",
  checkCodeCare:
    "This code shows your vote to anyone who has it, so keep it to yourself. It is not on your receipt, and it is gone once you close or lock this page.",
  pinNote:
    "Remember the PIN {pin}. If this page locks by itself after you cast, the PIN brings back your check code for five minutes.",
  pinAsk: "To see your check code again, type your PIN",
  pinWrong: "That is not your PIN. You have three tries in all.",
  checkCodeAgain: "To see your check code again, go to the start now, and type the code from each of your letters.",
  checkCodeGoneTitle: "Where is my check code?",
  checkMissingTitle: "I have no check code",
  checkMissingText:
    "Only the tab in which you voted has the check code, and not for long. On a shared device, it may be gone if you left the page. Without it, your vote cannot be checked. If you saw your ballot being saved and got no code, report this to the election officer.",
  checkHelp: "Type the check code that you were shown with your receipt, to see the choices in your saved ballot.",
  checkHelpUnlinked:
    "After you have voted, open the check link in your letter. Or type a voting code from your letter here, with the check code that you were shown with your receipt. Use another address than the one where you voted, if your letter gives one.",
  checkCodeLength: "A check code has 40 letters and digits. Check that none is missing or doubled.",
  checkCodeChecksum: "This is not a check code for this election. Compare it with the one that you were shown.",
  checkPrivacyTitle: "Who can see my vote if I check it?",
  checkPrivacyText:
    "This page sends your codes to nobody. But whoever runs its address could change it, and then learn who you are and how you voted. To avoid that, use a copy of this page on your own device, from someone you trust, or the command “hustings check”.",
  checkAsking: "Fetching your ballot…",
  checkedTitle: "Your saved ballot holds these choices",
  checkedText:
    "If they are the ones that you made, all is well. If not, your vote was changed: report this to the election officer.",
  checkFailedTitle: "The check has failed: report this",
  checkFailedText:
    "You typed the code correctly, but it leads to no ballot of yours. Your vote may have been changed. Check that you have your own letter. Tell the election officer where you voted.",
  uncheckedTitle: "Not checked: report this",
  uncheckedText:
    "If you have copied the code exactly, the page that gave it may be hiding a changed vote. Tell the election officer where you voted.",
  checkBroken: "Your vote is not checked yet. The servers did not show your ballot. Open the check link again later.",
  forgetTitle: "Before you go",
  forgetText: "If anyone else uses this device, download or print your receipt, and then erase your details.",
  forget: "Erase and finish",
  forgetAskTitle: "Erase your receipt?",
  forgetAskText: "You have not downloaded it, and your letter will not bring it back. Your ballot stays saved.",
  forgetAnyway: "Erase without downloading",

  // When a member cannot go on
  earlyTitle: "Voting is not open yet",
  earlyText:
    "Your code is on the list of voters. Come back once voting opens, or keep this page open and it will tell you.",
  earlyRead: "Read the ballot",
  earlyClaimTitle: "Reserve your ballot, and vote later",
  earlyClaimText:
    "For more privacy, reserve your ballot now and cast it days later. You must then finish in this browser or with your recovery code: without one of them, you cannot vote.",
  earlyClaimStart: "Show my recovery code",
  earlyClaimWritten: "I have written it down",
  earlyClaimType: "From what you wrote down, type the 8 characters that are missing above",
  earlyClaimDo: "Reserve my ballot",
  recoveryBad: "This is not the right recovery code. Compare it with what you wrote down.",
  closedTitle: "Voting has closed",
  closedText: "No more ballots can be cast, and this browser did not cast one for you.",
  lostTitle: "The ballot that you cast here was lost, and will not be counted",
  lostText: "The election’s server failed, and went on from an earlier copy. Please vote again.",
  lateText: "Voting closed before this ballot arrived. It was not saved, and will not be counted.",
  lateClaimedText:
    "Voting closed before the ballot from this browser arrived. If you finished on another device, that ballot is saved and counts.",
  seeResult: "Follow the count on the results page",
  usedTitle: "Your code has already been used",
  usedText:
    "If you saw a receipt, your ballot is saved and there is nothing more to do. Without a receipt, it may not be saved. To keep your vote secret, this page cannot look it up from your code.",
  usedClosedText:
    "The poll has closed. If you saw a receipt, your ballot is in the count. Without a receipt, it may not be.",
  restoredText:
    "The election’s server was moved or restored, and may have lost ballots. Check your receipt on the results page. While voting is open, your recovery code can replace a lost ballot. Use your latest letter.",
  usedChoices: "The choices that you made in this browser were not cast, and do not count.",
  usedUnfinishedTitle: "I did not finish, or need my receipt",
  usedUnfinished:
    "Use your letter again in the browser that you used. Or type your recovery code here, to see your receipt or to finish. With neither, nobody can finish or reset your vote.",
  usedNotYouTitle: "It was not me",
  usedNotYou:
    "Tell the election officer at once. Say that the use of your code is number {n} in the public record. A receipt has a different number.",
  oldCodeTitle: "This code has been replaced",
  oldCodeText: "Nothing was cast. There is a newer code, so use your latest letter.",
  notOnRollTitle: "This code is not on the list of voters",
  notOnRollText: "Nothing was cast. Check that you have your own letters for this election, or ask whoever sent them.",
  faultTitle: "The election’s servers are at fault",
  faultText:
    "Their answers failed this page’s checks, and you have no receipt. Try again later, and tell the election officer.",
  excessText:
    "With yours, the public record holds more ballots than there are members who began to vote. That proves that some were forged, so no ballot can be counted. It is not your fault. Tell the election officer.",
  tryAgain: "Try again",
  storageTitle: "This browser cannot keep your progress",
  storageText:
    "The page has stopped, so that your vote cannot be lost. Allow site data and try again, or open the link in your letter in another browser.",
  randomTitle: "This browser cannot keep your vote secret",
  randomText: "It cannot seal your ballot safely, so the page has stopped. Use an up-to-date browser.",
  brokenTitle: "Something went wrong",
  brokenText: "You have no receipt yet. Try again: the page will go on, and your ballot cannot count twice.",
};

/** The text of one language. */
export type Messages = typeof en;
