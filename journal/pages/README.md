# The pages

Members vote on one page, and read the result on another.

- [The voting page](voting-page.md) takes [five screens](five-screens.md), in [plain words](plain-words.md). [Its hosts](hosting.md) also serve [its pictures](images.md).
- A member [checks their vote after the cast](check-after-the-cast.md), with a code that has [one place](one-place-for-the-check-code.md), and has [a way to recover](recovery-file.md) a claim.
- The page [locks only on a shared device](shared-or-own-device.md).
- One limit remains: [a host can change the page for chosen members](chosen-victims.md).

## Measurements and trials

- [A second tester tries version 5's voting page](trials/voting-page-second-test.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
