# Mail: believe status codes, read bounces, and fall back on a letter

**The problem.** The mailer decided whether each refusal meant a dead address or a limit on the sender. It matched providers' words, and probed the server with other members' addresses.
Four known issues came from those guesses, and a limit worded with 4.2.1 drew 1,746 refusals for 291 members. Eighteen full mailboxes stayed `waiting`, and `roll letters` passed them over.
Worse, a relay usually takes a mail and bounces it later. That member counted as `mailed`, got no letter, and the bounce quoted their code.

**The decision is needless.** A mail and a letter hold the same code, so a wrong "not delivered" costs a stamp. Every member whose mail was tried and not taken now gets a letter. Only 5.1.1 to 5.1.6, in reply to the recipient, ends the retries.

| question | options | chosen |
| --- | --- | --- |
| When does a put-off mail get a letter? | After a day; after three mailings; at once. | At once. A poll may last only 72 hours, and the registrar chooses the time by running `roll letters`. The mail is still tried afterwards, since many lists have no postal addresses. |
| What do twenty failures in a row do? | Stop at once, or slow down first. | Slow down, for 127 s in doubling waits. To stop at once would end a mailing at every limit by the minute. A limit now touches 20 to 28 members on one connection. |
| Which failures count towards the twenty? | All, or only a mail's first ever. | Only the first. With 1% of 6 million mailboxes full, a second mailing is 60,000 failures in a row, and would have needed 3,000 runs. |
| How does a report name its member? | The recipient's address; a stored id; the slot, encrypted; a keyed hash. | A keyed hash of the slot, the code's version and the address. Anyone can send a report about an address, and members may share one. The hash needs no storage and shows no slot, and an old report matches nothing once the code is replaced. It costs one pass over the members. |
| Where does the id go? | The envelope id of RFC 3461 alone, or the headers too. | Both. A server need not offer that extension, and most reports return the headers. |
| Is a bounced code always replaced? | Always, or only where nobody loses. | Not always. A reminder that meets a full mailbox on the last day would void the code that the member already has, and no letter would come in time. So a code that has also gone out another way stays, unless the report returns the text. |
| A report of delay | Ignore it, or queue a letter. | A letter with the same code. Postfix keeps trying for five days, which is longer than a poll. |
| Bounces in other forms | Match their words, or name them. | Name the file and the member, found by the id. A person decides. |
| A library | One for MIME and mbox files, or the standard one. | `net/mail`, `mime/multipart` and `net/textproto` read a report. The module for mbox files was not available to this build, and splitting one takes 35 lines. |

**LOGIN** now answers the first prompt with the name and the second with the password, and reads neither. It bypasses `net/smtp`'s `Auth`, which fails on a prompt that is not base64.

**Speed.** A mailing uses several relays, each with its own rate and its own count of failures, so one at its quota slows only itself. Sending a mail's three commands together (RFC 2920) halves its round trips.
On three busy cores that were shared with Postfix, 15,000 mails took 21.3, 19.8 and 17.8 s without that, and 17.0, 15.7 and 19.7 s with it, which is within the noise. Into `smtp-sink`, one run each gave 2,700 and 4,100 a second.
Postfix alone reaches only 1,800 a second on those cores, so the goal of 2,000 into Postfix was not shown. No one cost dominates the command's profile: the sockets take 20%, the commits 14%, reading each member again 9%, and the text 7%.
Three kills during one mailing of 6,468 members left nobody out, and sent 42 mails twice.

**Tests.** `TestEveryMemberGetsMailOrALetter` is the property, under random replies and bounces. `TestPostfixBounces` uses a real Postfix on loopback. `FuzzMailbox` fuzzes the parser.
The tests of the probes went with them. `TestOnlyAStatusCodeGivesAnAddressUp` and `TestALimitStopsTheMailing` cover their replies.

**What it costs.** A server that gives no status codes has each dead address offered four times a mailing. Twenty such addresses in a row slow a mailing down as a limit would.
A server that words its limit as 5.1.1 is believed, and those members get letters. Reports from other software than Postfix were tried only as written from the RFCs.
