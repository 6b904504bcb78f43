# The page locks only on a shared device

Release 4 locked any ballot that stayed in the background for 10 s, and never stored a typed code. That keeps a library's computer safe. On a phone, a member who looked at their mail for 11 s, or reloaded, had to type 64 characters again.

| option | verdict |
| --- | --- |
| A longer time for everyone | A minute is too short for a phone, and long enough for the next person in a queue. |
| Ask when the member comes back | The next person would answer. |
| An optional box to tick | Most members would pass it over, and be locked out as before. |
| A screen for the question | It adds a tap to every visit. |
| Two Start buttons | Chosen. It adds no tap, and cannot be passed over. |

Until the member answers, the device counts as shared. Only "my own" is remembered, and only for the member who said it, so one wrong answer at a library does not expose the next visitor. "Lock and leave" takes it back.
On their own device the tab keeps the member's codes for an hour. It writes them at once, since a phone discards a hidden tab with no event.

A receipt used to wait for its member without locking, since it shows no vote. Its screen now has the [check code](check-after-the-cast.md), so on a shared device it locks too, and says that the ballot is saved.

## No file comes by itself

Release 4 saved `recovery-code.txt` at every Cast, against a [lost secret](../voting/lost-secret.md). Members took it for the receipt, and on a shared computer it left a secret in the downloads.
The page now shows the code while it casts, and saves it only when asked. The price is the vote of a member whose browser loses its storage in the seconds between claim and cast, and who has not noted the code.

A claim that may come days before the cast needs eight characters of the code typed back, from a place that the member cannot foresee. That now covers "Need more time?" in a poll that closes by hand, which had relied on the file.
In the last five minutes nothing is typed back, since it could make the member late.

## One letter's link

The first of two links now asks whether its code has been used. My first design always asked. That would have named an early claimer's slot a minute before their cast, which is what an early claim is meant to avoid.
So a browser that has claimed notes that under each single code, and does not ask.
