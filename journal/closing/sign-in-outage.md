# An outage of sign-in does not put off the close

This was open in the fifth release, and [is now fixed](#the-fix). A member who signs in needs the portal, the code page and the registrar's `roll serve`. Each is one process, which the replicas know nothing of. If one is down in the last hour, the poll closes on time, and members who had not signed in lose their vote.

| option | why it was or was not taken |
| --- | --- |
| Replicas ask the page, and hold the poll open while it fails. | Not built. One registrar, or one portal's owner, could then keep the poll open at will. Today that takes a majority of the issuers, or all the intake nodes. |
| The same, for a limited time. | Not built. A limit short enough to give nobody power outlasts few outages, and every replica would have to reach a portal that it does not otherwise need. |
| `roll serve` reports its outage on the log. | Not built. It gives the same power, and a dead process reports nothing. |
| The night watch asks the page and the portal, and a person extends the poll. | Built. It changes no format, and an extension is public. |

The watch asks for the page's own address and not `/healthz`, since a proxy may pass only one path. It asks for the portal's settings too, because the page redirects members to a dead portal as readily as to a live one.
It takes those addresses only from the manifest in its folder, so no replica can aim it at another machine.

It cannot sign in, so a portal that refuses everyone looks well to it. `roll serve` prints a warning if the portal refuses the client's secret.

## The fix

A tester of the clients, a model, found the same loss when every host of the page was down. The second option is now built for both, with a limit in the manifest of an hour by default, which is long enough to wake the officer.
The limit is a time by the clock, so that repeated breaks and restarts cannot add to it. The officer's stop does not wait, since it promises time only to those who hold a credential.

`TestAnOutageOfSignInPutsOffTheClose` and `TestABarredEntrancePutsOffTheCloseByALimitedTime` show it. The cost is that one party can put off the close by that hour, and that each replica asks each host and portal every 3 s.
