# Letters and the results page in plain words

**The problem.** A review of the pages as members meet them found "replicas of the board" and "credentials claimed" on the results page, and a "fingerprint" in every letter. The members are electing a board.

| where | options | choice, and why |
| --- | --- | --- |
| The panels on servers | Fold them all, or name each by its job. | By its job. In an outage they give the true cause, and the notice at the top points to them. They now come after the member's own checks. |
| The operators' checklist | Reword it, or fold it. | It is always folded. Its steps must match the operators' commands. It used to be open before the poll, when members already have their letters. |
| The declaration | A second set of words for version 5, or no change. | No change. It shares its sentences with `hustings verify`, and those of released versions must stay as they are. For the 15 records of versions 1 to 4 in the tests' data, every file of `hustings results` was the same before and after. |
| The exported page | A condition in each sentence that it shares with the declaration, or one fold. | One fold, under the outcomes and how to check them. It begins open if it holds a warning about this result. |
| "Quota" | Replace it, or explain it. | Explain it, since societies' own rules and the declaration use the word. |

Tests hold every built-in phrase, in each language, to a list of technical words. A club's servers were named on their cards as "The club's board" and the like, which no such test could see. A screenshot showed it.

## What printing showed

The longest letter has two registrars, two spare links, a replaced code, a paper ballot and a contact. It was printed in all six languages.

- **Arabic reversed numbers.** `+44 113 496 0000` came out as `0000 496 113 44+`, and the member `12-0417` as `0417-12`. Each such number now gets a left-to-right mark. Markup was set aside, since most mail is plain text.
- **Dates were bare digits** outside English. The month is now named, since countries that share a language put its number in different places.
- **German took 248 mm of the 249 that US Letter allows.** The sentence under the code is now in the small type. A long introduction can still take a letter onto a second sheet.
- On an Arabic ballot paper, a Latin name stood at the far side of the page from its number.
- "One code is not enough" came after the spare links. It now comes straight after the code.

## Accessibility

axe-core ran only in Chromium. It now also runs in Firefox and WebKit on one screen or more of each page, and a planted fault shows that it works in each. No person and no screen reader has tried the pages.
