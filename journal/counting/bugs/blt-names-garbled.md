# `count` garbled names in Latin-1

**Who found it.** A tester of the connectors, a model.

**How it showed.** Accented letters in the winners' names came out as replacement characters.

**The cause.** The decoder replaced whatever was not UTF-8.

**The fix.** `count` refuses to print such names, and has the member list's `--encoding`. With `--json` it prints no names, and counts as before.

**Test.** `TestCountGarblesNoName`. It was seen to fail without the fix.
