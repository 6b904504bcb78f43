# Plain words on the voting page

**The problem.** Members who were electing a board were told to "ask the board", to get a credential and to compare a fingerprint, which suggests the phone's sensor.
The review of the fourth release listed these words after trying the page as a member would. The page also lacked French, German and Portuguese, and had 155 bytes left under its limit of 92,000.

## The words

| was | is | why |
| --- | --- | --- |
| the board | the servers, the public record, or the results page | It meant three things, and none of them was the board that is being elected. |
| fingerprint | reference | People know it from bookings. "Code" would be a fourth code, and one that is no secret. "Number" does not fit letters. |
| get your credential | reserve your ballot | It says what the member gains. The page adds that a reserved ballot counts only if it is cast. |
| encrypted | sealed | |
| entry, roll, marks, the poll | number in the public record, list of voters, choices, voting | |

The officer's and the auditor's commands, the flags, the JSON and the specification keep the exact terms. `web/locale/jargon.ts` lists the banned words in each language, and a test holds every text to it.
A model made all five translations, and the footer says so. No native speaker has read them.

Reading each text against the code found one that was false: "nobody can make" an erased receipt again. The recovery code fetches it.

## Receipts

The page calls a receipt genuine only if it is [exactly a saved file](../checking/bugs/rearranged-receipt.md), so new labels would have made every older file suspect. The page keeps the old labels for that comparison alone.
The command now saves the same file as the page, so the new words did not need a second form.

## The size

Each language is a file of its own, but the page must hold its hash and the five phrases of its receipt. Changes of under 40 bytes are within what Brotli does with any edit.

| step | bytes |
| --- | --- |
| before | 91,845 |
| plain English, with the old labels of receipts | 91,801 |
| three more languages, and the wait below | 92,261 |
| class fields assigned without being declared | 92,143 |
| 25 long texts made shorter or given the same phrases, and three pairs of style rules joined | 91,991 |
| Terser's names in the frame's script too | 91,909 |
| a style that only the results page uses moved there | 91,813 |
| later mends, and the one for taps below | 92,012 |
| the libraries' licence notices without the list of their files | 91,923 |

These were tried on the script and not kept. Storing the keys apart from the texts saved at most 137 bytes, and needed a plugin in the build. Other alphabets for variables, a newer target and marking
`BigInt` as pure saved 30 at most. Terser's rewriting would save about 1,000, and is [still not worth](hosting.md) changing cryptographic code by machine. Recognising receipts only in the reader's language was not built,
since an altered receipt in another language would then get the mild notice of a printout.

## English before the reader's language

An Arabic link showed English until its file came. The page now shows only a spinner until then, for at most 4 seconds, after which English is better than nothing. It makes no further request.
Making the English invisible would have been less code, but would have left buttons that can be pressed unseen. A screen that has been shown is never taken away for a change of language, since that would end the visit.

## A tap that scrolled the ballot

Longer instructions moved a tick box to just above the bottom bar, and the test of double taps failed in Chromium. The page keeps room above that bar, so that the keyboard's focus is never hidden.
A tap focuses the box too, so the page jumped by 311 pixels and the second tap pressed Next. That fault was older, and depended only on where a row lay. The room now lapses from a tap until the next key, and the test puts the row there itself.

## What is left

With text at 200% on a screen of 320 pixels, long German words break without a hyphen. Nothing overflows. The browser's own button for choosing a file is in the browser's language.
