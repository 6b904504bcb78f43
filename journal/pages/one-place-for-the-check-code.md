# The check code has one place, and a shared device locks in view

## The problem

A model that tried release 6 as a new user found five faults on shared and own devices. A page that stayed in view never locked, and its receipt showed the check code for five minutes. A reload, a slow answer to "Is this your voting code?", or 12 s on another page destroyed the code. A member who closed the tab during the cast got none, and was told to report that.

The losses had one cause. The code lived in the visit's memory, and three earlier fixes had each added a store beside it: a note for typed codes, a note of 10 s for own devices, and a variable under a PIN. Each had its own clock, and each was read only when a later screen happened to ask. Every new way through the page fell between them.

## What the tab keeps now

`client/keptcheck.ts` holds one sealed code in the tab's memory. A note carries it from one page to the next, and the next page takes it before it does anything else, so no answer can be too slow. The seal is whatever tells the member from the next person: the voting codes, or the PIN if the history holds those codes. A press of Cast names the presence that gives the PIN, so any tab that finishes the cast can seal the code for its member without showing it. That replaced the guess, from the stored marks, at whether a visit was the member's.

| option | verdict |
| --- | --- |
| Keep the seed in the wallet, beside the receipt | It is the least code. But the history's link would open the vote for as long as the browser keeps the receipt. |
| Keep it in local storage under the PIN | Ten thousand guesses take no time with the browser's own tools, and the note would outlast the tab. |
| Drop the PIN | A member who looks at another tab during the pause before the cast would lose their check. The fewer honest members lack a code, the less a dishonest page can hide behind that. |
| Always ask for the PIN | A receipt in view would then leak nothing. But most members will not have noted it. |
| One sealed value in the tab | Chosen. |

A closed tab and a page that was left look alike to storage, and [a household's closed tab must give nothing](bugs/closed-page-kept-the-check-code.md). The events `pageswap` and `pagehide` with `persisted` come only for a navigation, so only they earn the note its 15 minutes, and since [the second reading](#the-second-reading) only on a shared device. Otherwise the next load must begin within 10 s.

## One secret for both jobs was rejected

The aim was that a member keeps one secret, to recover with and to check with. The obvious way derives the ballot's seed from the recovery secret. I found it unsafe in three ways.

1. Two devices with one recovery code may encrypt different marks. They would use the same randomness, so an intake node that sees both ciphertexts learns the quotient of the plaintexts, and a ballot has few enough markings to give away both. A fresh nonce mends that, but the checking device must then get the nonce, which is a second secret again, or a new field in the record.
2. The recovery code exists before the cast, and is meant to be left about: as a file, on paper for days, or with whoever helps the member finish. Today it shows no vote. It would then prove the vote to anyone who finds it, and no lock could erase it.
3. The checking host would get the credential's key. In a club that has lost the ballot, it could vote with it.

So the secrets stay apart, and are needed one after the other: the recovery code until the receipt, and the check code from then on. By default neither is shown. The only thing that a member may be asked to remember is the PIN, and only on a shared device that they entered by link.

## Why it is safe, and where it ends

The next person has the history, the open tabs and the Back button. With typed codes they cannot open the seal. With links they have three tries in 10,000, counted over all tabs and reloads. A visit shows the code without the PIN only if it holds the presence key under which Cast was pressed. That key ends when the page finds itself unattended, even while a cast goes on. Release 6 kept offering it then, to a reload or a new tab.

- Whoever sits down within 90 s of the member's last input is taken for the member. No page can tell them apart.
- Someone who has the links, and reads the tab's memory or its note with other tools, can try every PIN. The note exists only between two pages, but a browser may save it with a closed tab. Release 6 stored no code under the PIN, which is why a reload lost it.
- A phone that discards a hidden tab gives no event, and the code is lost.
- An own device trusts its household while the tab is open.

## The walk

`web/test/walk.test.ts` takes a member over the page with reloads, Back, a second tab, other pages, locks, and casts that stall. Whenever they leave a shared browser, a stranger looks, reloads or goes back, and opens the link. At the end the command must open the member's check code to their marks. Its first form often had no mishap before Cast, and never let the stranger wait for a stalled cast, so it missed two of the four planted bugs. The rarest of them, an unattended cast that keeps its presence, still needs about ten walks.

## The times

The page warns after 60 s without input, and locks 30 s later. WCAG 2.2.1 asks for 20 s to answer, by a simple action, at least ten times. A shorter time would interrupt someone who is reading one statement, and a lock costs a member who came by link their marks.
A hidden page still locks after 10 s. The one exception is a member who came by link and has asked to see their code: the page has just told them to open their check link, so it allows 60 s. That is less than a page in view gets.

## The second reading

A model that wrote none of this read it against release 6, and tried it in Chromium. It found the design sound but for two leaks, both through the note that a browser saves with a closed tab.

1. **The household's leak was back.** A member on their own device went from the receipt to another page, and then closed the tab. For 15 minutes, whoever reopened it and pressed Back got the check code, since the same tab keeps the voting codes. A reopened tab and Back look alike to the page. So on an own device the note lasts 10 s again, as in release 6, and a later Back is served by the page that the browser has kept in memory, which ends with the tab. If the browser has not kept it, the code is lost.
2. **Closing the receipt stored the code under the PIN.** That is the usual way to leave, and release 6 stored nothing that opens a saved ballot. The 10 s did not help, since only the page obeys them. A browser that has `pageswap` now stores nothing as it closes. In any other, or after a member has gone on to another page, someone with the links and other tools can still try every PIN. That is the price of a code that outlasts a reload, and the security page states it.

No listed promise is weaker. The lock after 10 s away was promised for typed codes, and holds for them even with the code on the screen. The 60 s for a member who came by link is longer than in release 6, and the guide had not said so. Everything stored is still encrypted, though in the one case above only under four digits. The warning about few voters is still on every review, but as a folded question it is the least that can be called a warning.

One secret for both jobs would not be safe, and the second reason is enough. Whatever recovers must exist before the cast and outlive the browser, on paper or in a file. Whatever checks must prove the vote. Together they make every backup file a lasting proof of its member's vote. A PIN or a nonce on top is a second secret again.
