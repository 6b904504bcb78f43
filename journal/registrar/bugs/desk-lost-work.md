# The help desk lost work

**How it showed.** The review of the third release found it. A refused save wiped what the clerk had typed. The letter to an old postal address replaced the page without a word, and a reload lost it. A desk without a mail server advised mailing. After a club's restart the desk kept the old peer port, and blamed the board.

**Cause.** The form was filled from the book alone, the letter existed only as the answer to one request, and a command read the address book only at its start.

**Fix.** The form keeps what was typed. A letter is an event in the history, with a link that writes it again. The advice knows whether the desk can mail. A command that cannot reach a party reads its address book's file again.

**Tests.** The last three browser tests in `web/test/desk.test.ts`.

**Cost.** Nothing.

**On the third release.** The three tests were run in Chromium against b7a05b1, [adapted like the others](desk-false-statements.md). The refused save emptied the field. The letter replaced the page, and the history had no link to it. After the club's restart the desk dialled the old port. The desk with no mail server said "You can mail the code".
