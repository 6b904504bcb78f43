# Two browser tests each failed once

A full run of the checks on a busy machine showed both. They had passed in the runs before it.

**An item beside the receipt.** The test of a shared computer found one stored item too many after the receipt. Which item it was is not known. By reading, a step that ended after the receipt had come could still write to the wallet,
and only the next load would have erased that. The wallet now writes nothing else once it holds a receipt. The failure was not reproduced, so this cause is not proved, and no test fails for certain without the change. It costs nothing.

**A browser that did not answer (open).** In the test of the logo, Firefox or WebKit gave no answer to one command in 90 s. An earlier run of that test took as long, and passed. It did not come again in 196 visits, many of them on a busy machine.
The cause is not known, and the test is as strict as before. It now says which browser it is driving.
