# A new code was blamed on another device

A member who got a new code during a vote was told that another device had their ballot, and to ask for a new code. The page also stopped claiming by itself, so the member was no longer counted as present, and their next claim showed that they voted.

A claim names the versions of its codes. The page now tells a claim under replaced codes from one under its own, and yields only to the second.

The receipts that a browser holds are sealed under the old codes, so the page no longer lists them. We left that, since keeping replaced codes in the tab would weaken "Lock and leave".
