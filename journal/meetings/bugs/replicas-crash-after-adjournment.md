# A replica that restarted after the adjournment crashed for ever

We killed all five groups just after an adjournment. Every replica then panicked at each start, so no group published the record, and no mixer's secret was erased.

The counter took the last entry of any final log for a result, and a meeting's is its adjournment. It looks only at its start, so the tests passed: the one that restarted a replica after the adjournment had wiped it first.

The counter now finds no result in such a log. With the mended program, the same five folders published all 47 rounds and erased their secrets.
