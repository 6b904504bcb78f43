# The command called dead codes unused, and took a name for a number

A tester of the clients found both by reading.

**`vote --check`** asked only whether the slot had a claim. So it said "Nobody has used your codes" of a code that had been replaced or struck, and "Your codes were used" of one whose replacement had been. The page already told these apart.
The command now asks first whether the codes are current, and believes a majority of replicas that they are not. `TestCodesThatNoLongerCountAreNotCalledCurrent` tests that question. The cost is one more request.

**`--mark`** read digits as an option's number, even if they were another option's name, as in a vote on a fee of 3 or 5. With `--yes` nobody saw the review. The command now refuses such a number, and takes it with `#` before it.
`TestANameOfDigitsIsNotTakenForAnotherOptionsNumber` shows it. The cost is that scripts for such a contest must write the `#`.
