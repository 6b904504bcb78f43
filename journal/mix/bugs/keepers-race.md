# A replica could miss the news that a shuffle's input was logged

The race detector found it, in the first full run after [shuffles began to wait for their input](blame-in-the-chain.md). That wait used a broadcast which has no lock of its own, and nothing guarded it.
A replica could thus miss the wake-up, and hold back its signature until the request was made again.

It now watches the position that the keeper has reached, which has a lock. `make race` failed in the tests of the board, the mixer and the custodian without the fix. It costs nothing.
