# The mix beside the fourth release's, on the same machines

## The question

1. What part of 3dc2007e's time does the mix of 6 million ballots take, on the same machines? The last runs lacked that release.
2. What does a mixer's processor do there besides arithmetic?
3. Why do links of 200 Mbit/s and 40 ms carry only two thirds of their rate? One machine has no delay to offer.

The first two need a machine of 8 cores for each replica, mixer and checker, and 64 cores to fill the polls. The third needs thirteen small machines.
