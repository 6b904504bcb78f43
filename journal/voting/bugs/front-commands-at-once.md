# Two `front` commands at once undid each other

**Found by** two testers, of the core and of the operator's tools, both models. Each command reported success.

**Cause.** Each signs a whole roster from the one that it read, and the higher serial won.

**Fix.** They take turns under a lock in the key folder. Commands that are given at once in two copies of that folder can still cross.

**Test.** `TestFrontCommandsAtOnceAllHold`. Before, two of its six fronts were left.
