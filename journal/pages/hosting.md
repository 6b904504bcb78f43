# Where the page comes from, and what a new device costs

## The problem

Every letter linked to the first replica, and a new device took about 160 KB over about seven connections. One link of 1 Gbit/s carried a third
of the peak. Spreading members over the replicas by their slot fixes that, but makes the host a fact about the member, which a cast would then show in its `Origin`.

## Hiding the host

| option | outcome |
| --- | --- |
| `no-cors` with no referrer, for which the Fetch standard gives `Origin: null` | Not built. The page could not read the receipt, and `Sec-Fetch-Site` would still say `same-site` to an intake node of the host's own group. |
| A worker from a `data:` URL | Not built. It has no origin, but is not told when the page closes, so the last-moment send would be lost. |
| A sandboxed frame | Kept. Chromium, Firefox and WebKit each sent the same headers from nginx's page as from a replica's, also when the page was closing. |

The frame stands in the page's HTML, because the page's policy on trusted types forbids a script to set `srcdoc`. I expected all three browsers to give the frame
connections of its own. WebKitGTK does not, when the node has the page's own origin. That node sees the member's address in any case, so the guide asks for another host name for intake.

I first planned that nothing after the static files should depend on the host, which is the simplest rule to check. It costs a fifth connection, and a handshake is most of what a device costs a replica.
Until the device has a credential, its requests are about the slot, which already names the host. So it uses its host until then. An early claimer's last question before the cast must not go
there, or the host could match that moment to the ballot.

## The page's weight

| step | bytes |
| --- | --- |
| gzip, as before | 116,040 |
| Brotli | 98,825 |
| without the board page's texts, with Spanish and Arabic as files of about 5 KB, and a QR library of 3.7 KB in place of 14.6 KB of source; with the frame | 79,690 |
| with the page's other changes of this release | 82,448 |
| with Terser's names for variables | 80,236 |

In a whole vote through a counting proxy, Chromium received 154.6 to 156.6 KB over six or seven connections before, and 98.8 to 98.9 KB over four after (three runs each). Real certificate chains
and TCP's headers will add perhaps 15 KB. Terser's rewriting of the code would save 1.1 KB more, and deleting the libraries' error messages 2.3 KB. Neither is worth changing cryptographic code by machine.

Most of the rest is the curve library, whose unused parts can be dropped only by patching it. That was not worth an auditor's trouble. The keys keep their receipts: the twelve share a
checkpoint, which Brotli sends once. The price of the language files is that a page from disk speaks English until it reaches a replica, and that `--page` needs a folder beside the file.

## Pictures

Twenty-four photographs of 4 KB outweigh the page. At the peak they cannot all be sent, so a replica charges every other file to a rate first, and refuses pictures beyond it. A rate of their own
would have been simpler, but would either waste a quiet link or overfill a busy one. With pictures fetched in order and shed under load, the first candidates would often have had a face and
the others none. So a contest shows all of its photographs or none.

[An earlier decision](images.md) refused large files, for want of a reader of the camera's orientation tag. That reader is 40 lines, and officers' photographs come from phones.

## A stale address book

A static host's address book goes stale when a node moves. Reading it from a replica for every voter would cost a request each, so the page does that only when no node of a role answers twice running,
and takes only that role's addresses.
