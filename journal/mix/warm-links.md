# Warm links

## The problem

With sites 40 ms apart, 20,000 ballots took over 5 s from the close to the result, and a meeting waits for that after every motion. A hop took 0.3 to 0.7 s, for 0.06 s of arithmetic.
And on one machine, 2,000 ballots took two or three times as long as 1,000, which nobody could explain.

The kernel here cannot delay packets. So fifteen network namespaces were joined through a small program that holds each packet for 20 ms, at 1 Gbit/s with packets of up to 60,000 bytes. It gave 5.1 s, where separate machines had given 5.5 to 6.5. Every request of the relay was then logged.

## What the requests showed

- **The short end of a chunk was refused.** A sender gives a small piece to only one node, since it takes that for a sign of a narrow uplink. A chunk of 33 to 64 KiB leaves such a piece after the first, and so all nodes but one waited for 0.25 to 2 s. That size is a column of 1,025 to 2,047 ballots, or a proof of a few thousand. A node now asks for a whole piece, even past the chunk's end.
- **A cold link takes about eight round trips.** A new connection takes two, the relay's window three, and TCP's own windows four or five, partly side by side. A connection that had already carried a chunk took one.
- **Warm connections were lost.** A long wait for news took the latest idle connection, which was the warm one. And when a list's index came with the feed, the request for it was cancelled, which closes a connection.
- **Slices gain nothing for one chunk.** One mixer then has the only slice, and the result still waits for three entries in a row.

## Each change

Each row includes those above it. The runs are single unless they show more, on a machine that others kept about half busy.

| change | seconds to the verified result |
| --- | --- |
| before | 5.10, 5.14 |
| whole pieces, and each mixer fetches the first list again from the mixer before it, at the close | 4.43 |
| urgent data has its own connections, and a needless request has two round trips in which to end | 3.49, 3.76, 3.84 |
| a list of one chunk is decrypted in full | 3.62, in a run whose hops were 0.45 s slower. From the verified chain to the result it took 0.7 s, against 1.05 to 1.25. |
| the warm-up fetches noise, and so can begin at the last call | 2.76, 2.78, 3.05 |

A warm hop takes 0.13 to 0.16 s. The second and third mixers had no time to warm up after the close, which is why the last row needs chunks that exist before it.
A warm-up costs each mixer 4 MiB, or two seconds of a narrow link, and only in polls of 4,096 ballots or more.

With packets of 1,500 bytes and a kernel that forgets its window after a pause, as CUBIC does by default, the open connections and the relay's windows still last, but TCP's part of the gain may not.

## What it costs on one machine

Release 6 and fd0772d1 took turns on 32 cores with AVX2, which all twenty nodes shared. 2,000 ballots now take 0.46 of release 6's time, where they had taken 1.14 of it. But **15,000 take 1.12 of it, or 0.2 s more.**
The likely cause is the full decryption, since six checkers then weigh seven lists of shares on the same cores. It was not timed alone. It stays, because real groups have cores of their own and are far apart, where it gains about 0.5 s.

## Not built

| idea | why not |
| --- | --- |
| Mixers weigh lists of under 32,768 ballots in full, and ask for no sums. | It gave 2.61 and 2.66 s. But it costs every mixer processor time, which is what nearby machines wait for. |
| Begin with wide windows, and cancel what is late. | A dozen nodes would each put a whole chunk into a narrow sender's queue before they noticed. |
| Raise the socket's buffer at the start. | It helps only with very large packets. With ordinary ones the sender's window is the limit. |
| Replicas warm their links from the last mixer. | It would save about 0.1 s, for five more warm-ups on that mixer's uplink. |
