# Tests on busy and small machines

**The problem.** The whole of `.ci/run` had never run on the merged code. It was run on 32 cores with load averages from 30 to over 1,000, and on 2 cores.
No failing test was retried. Each had one of these causes.

| failure | cause | change |
| --- | --- | --- |
| About 60 tests timed out under the race detector. | Go ran 32 tests of each package at once, each with a whole cluster. | `make race` runs at most four. The board's package went from failing after 487 s to passing in 233 s, at a similar load. Longer timeouts were not tried. |
| Postfix could not bind its port, and Pebble once never answered. | Each test freed a port before its program bound it. For Pebble that is a guess, since its errors were not shown. | The port stays reserved. The browsers get ports that the system never hands out. |
| The poll was past its last call "during an outage". | The officer's stop came before the replicas' last good health answer had expired. | The test waits for that first. |
| A roll that nobody held seemed to be answered. | The test read a follower's size before it had applied the first entry. | The test waits for that entry. |
| An export ended on one slow answer. | The program asked again for chunks, but not for the checkpoint or tiles. | It asks again for every file. |
| A node's log seemed to hold a voter's address. | It was a replica's peer port, which the test had never been told. | The test gets the whole address book. |
| The board's package failed with "file too large", though each of its tests had passed. | The test of a full disk limited the size of all the process's files, and `go test` wrote its own log at that moment. | Such a test runs in a process of its own. |
| On 2 cores, a browser test failed as it went back a page. | The page was gone before the answer of the script that left it. | Leaving a page allows for that. The test still waits for the next one. |
| On 2 cores, an issuer took over 8 s to answer a claim. The test took 24 s, and 2 to 3 s in 48 runs on 2 cores without other packages. | By the order and times of the packages, it shared those cores with the dozens of processes of the rehearsal's tests. | With fewer than four cores, `make test` runs one package at a time. The test is unchanged. |

From a fresh clone with warm caches, `.ci/run` took 8 minutes on 32 cores that other work shared. On 2 shared cores, with empty caches and without root, it took 59 minutes:
7 for the linters, 4 to build, 13 for Go's tests, 21 for the browsers' and 13 under the race detector. That run showed the failure about a voter's address.

## Too many clusters at once

On 32 cores, `make test` had up to 126 tests running at once in its first minute, most of them with a whole cluster, and was nearly idle for its last two. With ten tests for each core, 20 of the board's tests timed out,
many before their replicas had found one another, and a rehearsal's sampler missed all of the checker's traffic. The same code had just passed on 32 cores, so that load was not far from the edge.
`make test` now runs at most two tests for each core, which replaces the rule for small machines above. No test was changed.

## A shared transport

A test of the help desk once failed with "CloseIdleConnections called". Closing any `httptest` server closes the default transport's idle connections, and Go marks a connection idle before it hands on an answer
that has no body, such as the desk's redirects. The desk's tests now have transports of their own.

## An address book that a test changed

The race detector once failed the board's package. A test had stopped its replicas and changed their address book, while a dial that package http had begun for one of them was still reading it.
Two tests change the book in that way. Each run of a replica now gets its own copy, as a real process does. No assertion changed.
