# The minutes ran out of time

`hustings meeting minutes` checks each vote in turn, at 0.3 to 0.4 s for a small one. The five minutes of `--wait` covered them all, and so ended near 700 of the 1,000 votes that a meeting may have.

Each check that ends now renews the wait. A longer default would still have failed for large votes, and would have been slow to report a board that is down. The other commands keep one wait, since old votes' checks would otherwise delay the news that a Put is held up.

With `--wait 3s`, the minutes of 25 votes came after 7 s.

Most of that time was no work. The chair checked a filed round as a follower, who tries several times for an address book that such a round lacks. Its first try no longer follows, and the same minutes then took 0.6 to 1.0 s, against 7.0 to 8.2 s. Those are two runs of each, on two cores.
