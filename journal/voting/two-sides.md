# No group on both sides

Version 4 kept intake nodes on hosts of their own, but its template gave one group an issuer and an intake node. That group saw the same address claim and then cast, and could match the two.

| option | why not, or why |
| --- | --- |
| Refuse any name that is on both an intake node's card and a replica's or issuer's. | It is simplest, but needs four groups for a board of three. |
| Let any such group's replica and issuer serve no member, without saying so. | An old file would quietly lose hosts and spare links. |
| List both sides in full. | It repeats the cards, and the two could disagree. |
| **Refuse it, unless the group is named in `ballots_only`.** | Chosen. Three groups can hold an election, and the officer must say that they mean it. |

Hosts, balancers and content networks have no cards, so the manifest has a list of them for each side. No checker can know who runs a URL, so only the officer's program insists that `page_addresses` come with such a name.

The manifest compares names byte for byte, since two checkers must agree without Unicode tables. The officer's program also refuses names that only look alike. Neither can tell that two names are one organisation, which is why `preview` lists both sides for the groups to read.

A replica in `ballots_only` still sees when each claim is logged, as any reader of the log does. It no longer sees from which address.
