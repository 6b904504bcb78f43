# The voting page

## The problem

A member has a phone, a letter or two, and no patience. Their slot gets one credential, so a secret that is lost between
the claim and the cast is a lost vote. Yet the same page must leave nothing behind on a library's computer. These two
pull against each other, and most of the design is about where each thing is stored.

## Where progress is kept

| option | why not, or why |
| --- | --- |
| Memory or `sessionStorage` | A closed tab after the claim loses the vote. |
| `localStorage` | It has no write that says "only if absent", so two tabs could each store a secret and claim with the loser. Nor does a write wait for the disk. |
| A secret derived from the voting codes | Nothing to store, but the registrars could undo the blinding. |
| **IndexedDB, encrypted under the voting codes** | One transaction checks and adds, and `durability: "strict"` waits for the disk. The codes only lock the secret, and do not make it. |

Each item's name is also derived from the codes, and marks are stored packed, at one size. So the store shows that somebody
began to vote, and nothing else. The cipher is XChaCha20-Poly1305 from noble, which needs no secure context, as WebCrypto would.

Two things cannot be encrypted under the codes, because they are the codes.

- **A reload.** The page takes the codes out of the address bar, so a reload would ask for them again. Leaving them in
  `sessionStorage` would hand them to whoever restores the closed tab. They are put there only as the page is left, and
  honoured for 10 seconds.
- **Two letters, two tabs.** The second link opens a new tab, and a phone may have frozen the first, so tabs cannot be
  relied on to talk. An incomplete set of codes waits in `localStorage` for 15 minutes, and is erased once it is complete.

The browser's own history keeps the link with its fragment, and no page can erase that. The guide says to type the codes on
a shared computer.

## What went wrong first

The first version stored the secret but not the signature, since a repeated claim returns the same one. That made an early
claim useless: on the voting day the page looked up the slot and claimed again, seconds before the cast. A review of the
cryptography found it. The page now keeps the signature, and a test checks that the later visit names no slot.

For the same reason the page never asks a replica whether its ballot is there, though that would make "you have already
voted" known sooner on a second device. It sends the same ballot again, and the intake node's answer proves either case.

## A dead replica

The secret is stored under the origin of the replica that served the page. If that replica dies, another one's page cannot
see it. So the page may be cached for an hour, and it remembers the other replicas. The test kills the serving replica,
closes the tab, and finishes from the same link. After the hour, the member needs the replica back, or the recovery code.

## Ranking

Dragging fails with a keyboard, a screen reader and a long list on a phone. A number box for each candidate invites gaps and
repeats. Choosing candidates in order can only make a valid ranking. Neither of the first two was built.

The first release moved a candidate with up and down buttons. The row moved from under the finger, so a second tap undid the first, and
last to first took 23 taps. Each row now has a menu of places, which moves it any distance at once. On a phone the ranking opens over the
list, from a bar that also keeps the count and Next in view.

## Size and time

This section and the next give the first release's figures, when the claim ran on the review.

The page is 87 KB compressed, of 237 KB, with three languages. Preact draws it, so election text is never parsed as markup,
and the content policy forbids every HTML sink through Trusted Types.

`npm run measure` in `web/` times the page's script in the demo's election (7 mixers, 5 issuers), drawing included. These are
three fresh browser profiles each, in Chromium on a 32-core machine whose load average was 50 to 68, so they are on the high side.

| step | full speed, ms | CPU slowed four times, ms |
| --- | --- | --- |
| opening: parsing, the manifest, one checkpoint, the first screens | 150, 158, 168 | 810, 656, 750 |
| checking the keys, encrypting, claiming, unblinding | 203, 171, 193 | 998, 1077, 723 |
| the ballot's proof, and checking the receipt | 30, 31, 35 | 139, 132, 170 |

The middle step runs while the member reads the review. Its largest part is the pairing check, which takes 63 ms cold and 25 ms
warm at full speed. Checking each share by itself would cost three more, so the page checks the combined signature, and the
shares only if that fails.

noble builds a table for the base point at its first use. For twelve multiplications from cold, the median of five runs was
45 ms with its 6-bit windows, 31 ms with 3 bits and 34 ms with 2, so the page uses 3.

## Cutting the first pairing

The figures above were over the limit of a second. A profile of the middle step, with the CPU slowed four times, showed that
the pairing check took 351 ms, and that two thirds of it was noble preparing for later pairings that never come.

| cost | before, ms | change | after, ms |
| --- | --- | --- | --- |
| a table of 1,400 points, built to check G₂'s own subgroup | 133 | pair with −G₂, which has no table | 0 |
| the final exponentiation, which derived twelve Frobenius maps' constants | 147 | `protocol/pairing.ts` repeats one map | 38 |
| seven mixers' proofs, one at a time, with each key decoded twice | 67 | one sum under random weights, as in the checker | 48 |

In Node at full speed, the first pairing check fell from 215 ms to 59 ms. Later ones take 27 to 28 ms either way, so the checker
loses nothing.

These are the medians and ranges of 15 fresh profiles of each version, in five alternating rounds of `npm run measure`, at load
averages of 11 to 18 on 32 cores. They include drawing.

| step, CPU slowed four times | before, ms | after, ms |
| --- | --- | --- |
| opening | 776 (605 to 1,030) | 729 (402 to 945) |
| checking the keys, encrypting, claiming, unblinding | 1,125 (663 to 1,327) | 663 (369 to 878) |
| the ballot's proof, and checking the receipt | 189 (116 to 239) | 187 (138 to 227) |
| the last two together | 1,282 (836 to 1,547) | 853 (560 to 1,061) |

The aim for the last row was 700 ms, and it is not met. In one profile whose total was 863 ms, about 620 ms was cryptography,
160 ms was drawing, and the rest was requests and storage. Opening held about 110 ms more of checking and hashing.

Of what is left, Ed25519 checks take about 100 ms. Neither way to cut them was built. A batch does not give the verdict of the
equation without the cofactor. WebCrypto needs a secure context, so it would be a second path, whose verdicts on odd signatures
would be each browser's own.

## The claim comes with the cast

The first release claimed as the review opened, so that reading it stood between the claim and the cast. Tried on phones, that stranded
anyone whose mail app's browser forgot its storage before they pressed Cast. Now the claim follows Cast, and a random gap is all that hides
the link. We simulated 400,000 voters for each cell, and matched the *i*-th claim to the *i*-th ballot.

| gap, uniform up to | 1 a minute | 1 a second | 15 a second | 100 a second |
| --- | --- | --- | --- | --- |
| first release, as the design's simulation gave it with the time on the review | | 9% | 0.6% | |
| 5 s | 97% | 25.6% | 1.35% | 0.20% |
| 10 s, as designed | 95% | 11.5% | 0.67% | 0.10% |
| 12 s | 94% | 9.4% | 0.57% | 0.09% |
| **15 s** | 92% | 7.3% | 0.43% | 0.07% |
| 20 s | 90% | 5.4% | 0.34% | 0.05% |

Ten seconds is worse than the first release at both rates, and 12 s at one a second, so the gap is 15 s. No gap that a voter would sit
through helps a quiet poll, which is why the early claim stays.

That table assumes someone who has only the two orders. Servers see the times too, so we then tried a better guess: weigh the claims that each
cast could belong to until every claim is expected to be used once, and pick the heaviest. These runs had 200,000 voters a cell, and by order they
agreed with the table above.

| gap, uniform up to | 1 a minute | 1 a second | 15 a second | 100 a second |
| --- | --- | --- | --- | --- |
| 5 s | 97% | 29.6% | 1.58% | 0.23% |
| 10 s | 95% | 14.6% | 0.76% | 0.12% |
| **15 s** | 92% | 9.3% | 0.51% | 0.07% |
| 20 s | 90% | 6.7% | 0.36% | 0.06% |

So the guide's "under 1 in 11" at one a second held only for the weaker guess, and it now gives both. At 15 a second, 15 s is still below the
first release's 0.6%, and 10 s is still above it. Neither guess is proved to be the best one.

A page that is hidden during the gap sends its ballot to every intake node, and not to one, because it gets no second try and two of three
may be down. A second tab that sees the stored ballot waits 30 s before it casts, or it would cut the first tab's gap short.

## The order of candidates

The order came from the wallet's key, so that it was the same on every device. That key comes from the voting codes, and whoever held them
recognised 200 of 200 rankings that ran down the screen. The order now comes from a seed that is drawn at the first visit. We then traced
every other use of the codes: the claim's proof, which names the member anyway, and the wallet's names and keys, which never leave the device.
The Go client already drew its order afresh.

## Four causes behind most accidents

| cause | what we built | what we turned down |
| --- | --- | --- |
| A new screen took the second tap of a double tap. | Every screen's heading turns off pointer events for 500 ms, and each ignored tap restarts that. | Swallowing `click` events would also swallow a screen reader's and a test driver's, silently. Moving buttons apart fails at some text size. |
| The place lived in memory. | It is the tab's history entry, which holds no code or mark. | Working it out from the marks, which skipped a half-made ranking. |
| Each tab had its own idea of the vote. | One function works the standing out from the wallet, whenever another tab writes or the member returns. A lock is a stored value that changes. | A broadcast message, which a frozen tab misses. A stored session token, whose loss with the storage would look like a lock. |
| The phase was read once. | One watcher, which asks often only when a change is due. | Asking every 5 s: 360,000 open pages would make 72,000 requests a second. |

A device that claimed early cannot know that another has finished, unless it looks the credential up, which would show a replica whose
ballot it is. So it says only that *this browser* has not cast, and looks only if the member asks.

## What the board shows as signed

Version 1's digest covers the winners and the totals, and not who was elected or moved at each stage. The page now works those out again
from the signed numbers and ignores the replica's word. A property test of 500 counts shows that this gives the counter's own stages, with
one exception: among several candidates with no votes, the totals cannot show who went first, so the page names nobody.

In version 2 the digest covers every field, so the page shows the stages as they come.

A replica's status can also say that credentials were forged. The first draft then hid the result. But the page cannot check that count
without reading the whole log, so one lying replica could have hidden any election's result. It is now a warning, beside the signed result.

## Photographs

Lazy loading by the browser would be the usual way, and would leak: a replica that saw the requests would learn the order on one member's
screen, and rankings often follow that order. So the page fetches a contest's photographs one at a time, in the manifest's order, once that
contest is opened. Each has its room from the start, because a row that moves takes the wrong tap. A test votes while no image ever comes.

## What a second look found

We went through every screen at a phone's size, in English and Arabic, after all the tests passed.

- A member who closed the page during the wait, and came back after the intake nodes were shut down, was told for ever to check their
  connection, though the ballot was saved. After the close the page now offers to ask the board. It does not ask by itself, for the reason above.
- An address book with a bad signature looked like a network that was down.
- In Arabic, a sentence with two Latin names in it put their punctuation in the wrong places. axe-core cannot see that. Names are now isolated.
- A correction that came after a member had marked a motion did not show on the review.

axe-core checks every screen in four settings of language, size and colour, and one test votes by keyboard at 320 px with text at 200%.
Nobody has tried the page with a real screen reader or on a real phone, and the WebKit under test is WebKitGTK, not Safari.

## Translations

The Spanish and Arabic texts were written by a model, and no native speaker has read them. Each is worded so that a number
needs no plural form.

## A mark that a slow read undid

The keyboard test failed once, with a box still ticked after it was unticked. Leaving the review makes the page read its storage again, in case another tab has written.
A mark made while that read was on its way was then overwritten with the older draft. The review showed the wrong marks truly, but a member could have missed that.
The wallet now reads again if its own tab changed anything meanwhile, and a test holds a read back to show it.

## Changes that come while a member marks

The page learned of a withdrawal or correction once a minute, so members cast on wordings that had changed. It now also asks as the review opens and
at Cast. Three thousand voters a second ask, so "nothing new" had to be nearly free.

| how to ask | why not, or why |
| --- | --- |
| The whole list again | Each entry comes with a receipt and a dozen signatures to check, and there is always at least the opening. |
| Entries after the last known index | A replica that once left out an earlier entry would have hidden it for good. The index would also be a finer mark of a device. |
| **The number of entries known** | The answer is `[]` unless the replica has more, and then it is the whole list, which mends any gap. |

Asking at Cast tells a replica when Cast was pressed. For most members the claim says that anyway. But one who claimed early used to send the
ballot at once, and the question would have come a moment before it. So that member now waits too, except in the grace period, where a wait could lose the vote.

We turned down casting anyway when nobody answers within a second. That would be kinder to a flooded board, but it gives up the promise exactly
when a slow line has kept the page out of date. We also turned down asking again after the pause, which would time the ballot to the millisecond.

A notice above the list was out of view, and moved the rows. A change now opens a dialog, which takes any tap that was on its way and which a screen reader
reads out. A bar then stays at the top of the window. What counts as news is what came after the member first saw the ballot, and the wallet keeps that list,
so a member who comes back the next day is told too.

## One guard for each control

The first guard against double taps covered the whole page, and each ignored tap restarted it, so a quick member could lose tap after tap. Rows had no guard,
so a double tap chose a candidate and dropped them. Now the page is guarded for one fixed 500 ms after it changes, a control that toggles is guarded after its own tap,
and an ignored tap restarts only the guard of the control under it.

We considered making a tap on a ranked candidate do nothing. It ends every accidental removal, but a second tap is how people expect to clear a choice.
An "Undo" that is always in the bottom bar covers the slips that are too slow for a guard.

## What ends with a turn

A test encryption stayed in the page's copy of its link, and a member's step stayed in the tab's history, so the next person met both. The test now lives only as long
as its screen. Each step carries a tag that only the member's codes give, so it is the start to anyone else, and the member who comes back still finds their place.

A member who has voted and opens one of two links was asked to cast their vote. Looking the slot up with that one code would tell them more, but would name the slot of a member
who claimed early, just before their cast. So the page asks nobody, and only asks for the other code.

## Three engines at once

The tests of these faults take the same steps in Chromium, Firefox and WebKit side by side, on one cluster, so an outage or a correction is made once for all three.
None depends on the machine's speed. A double tap is made while the page's 500 ms timers are held, and a page that must not learn of a change by itself is told that it is hidden.
Firefox runs a test's script with a `Date` of its own, and WebKit matches `:focus-within` only in the window that has the focus. Both first looked like faults of the page.
