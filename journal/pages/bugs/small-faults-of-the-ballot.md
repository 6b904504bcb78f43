# Four small faults of the voting page

**Found by** a tester of the pages, a model.

| fault | cause | fix |
| --- | --- | --- |
| The review lost its place after a change. | The way back opened it as a new screen. | It returns to where the member was. |
| "Erase your receipt?" cited a recovery code. | Most members never keep one. | It says that the letter will not bring the receipt back. |
| "This page has not cast it" puzzled members who were only marking. | One sentence served both cases. | It comes only after a press of Cast. |
| In German, the bar at the bottom hid the message about too many choices. | The bar is taller there. | The page scrolls the message above the bar. |

**Tests.** The last three of `web/test/aftercast.test.ts`. The second fault is wording alone, and has none.
