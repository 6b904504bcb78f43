# When to try a mail again

**The problem.** The first release took every reply to RCPT or DATA as final, and every broken connection as a reason to send again.
Against small misbehaving servers and 60 members: one 451 for each address gave 0 mails; a limit of three connections gave 45; a server
that hung up after one member's mail ended the pass and gave that member five copies a minute; a reply after 130 s gave a copy every 2 minutes.

**The rule now.** A failure is judged by its reply and by how far the dialogue had come (`mailer/reply.go`). All four cases give 60 members one copy each.

| question | options | chosen |
| --- | --- | --- |
| No reply after the final dot | RFC 5321 says to treat it as 451 and send again. | Set the member aside and name them. The server very likely has the mail, a second copy of a code alarms members, and a letter or `--failed` reaches the rest. |
| How long to retry a 4xx | The RFC's 30 minutes is for a relay with a queue. | Six tries in 31 s, then the member stays `waiting` for the next run. The journal is the queue, and nobody watches a command for half an hour. `club` repeats by itself, after 1 to 32 minutes. |
| Backing off | Halve a shared rate; retire connections; or let each connection wait ever longer. | The last. It needs no guess at whether the limit is on connections or on rate: the surplus connections go quiet, or all do. |
| Recognising a quota | No standard has a code for it. | Providers' words, with a backstop: 20 failures in a row that do not blame the address stop the mailing. The words were not tested against the providers themselves. |
| The client library | go-smtp always greets with `localhost` before STARTTLS, and greets again after RSET. | `net/smtp`, with our own MAIL command, since its `Mail` asks for SMTPUTF8 on every mail. |

**A reminder's link.** It used to hold no code, so a member had to find the first mail. It now holds the code if that code was mailed to the
same address, which tells the mailbox nothing new. A member who got a letter, or whose address has changed, gets the plain link.

**The test mail** goes out even with no terminal, where nobody is asked about it, so that the sender always has a copy of what members got.
If the sender's own mailbox refuses it, the mailing goes on, since addresses such as `noreply@` often take no mail.

**A refusal of the sender.** An hourly limit that answered with a bare 550 turned 51 of 60 members into letters. Counting refusals in a row is not enough alone: a limit met at the last member
makes no run, and twenty dead addresses in a row would stop every pass. So after a refusal the server is asked about the last address that it took, and no mail is sent. If it refuses that too,
the pass stops. Where that cannot tell, as for a refusal after the text, the refusal is held until a later mail is taken, and five in a row stop the pass.

**Replaced in the fifth release,** which [no longer guesses](bounces.md) what a refusal means.
