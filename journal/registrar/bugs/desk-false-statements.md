# The help desk said false things about a code

**How it showed.** The review of the third release found it. After a mail that the server never answered, Replace said that the old code no longer worked and did nothing. A replacement that the board took late was called a failure and left no history. A double click on Replace mailed the code, and Mail ignored an unsaved address. The clerk was told that a code had been sent after a correction or a deferral, and that it had not been after a print.

**Cause.** Attempts were recorded only once they had succeeded, the banner came from the page's address, and one click was enough to send a code. The advice looked only at the member's state.

**Fix.** A reissue, a strike and a mail to a named member are recorded before they begin, and the history and advice say when the outcome is not known. The banner comes from the last event. The addresses and the buttons are one form, each action needs its box ticked, and a mail goes only to the address that was shown. A page without buttons after each action would not have been enough, since a double click on a link also lands on the next page.

**Tests.** The browser tests in `web/test/desk.test.ts`, one of which stops a majority of real replicas.

**Cost.** A clerk has one more click before a mail or a letter, and one more to open the letter. The desk waits 15 seconds for the board, where it waited 90.

**On the third release.** The four tests were run in Chromium against b7a05b1. They skipped the boxes that its page lacks, wrote the slot file in its format, waited longer for its board, and went on after each failed assertion. Each fault showed.
- After the unanswered mail, Replace said "The old code no longer works", the history had no line for the mail, and that code still voted.
- With a majority of the replicas down, the desk said "That did not work". When they returned the code was dead, and the history was empty.
- A bare click on Mail sent the code, and so did one beside an unsaved address, to the old address.
- After a 450 and after a correction the clerk was told to say "Your code has been sent", and after Print that it had not been.
