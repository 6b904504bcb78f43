# A short mix stood still for a second

In rounds of 180 ballots, the shuffles took 0.4 s, and then no completion reached the log for up to a second. Any poll of up to about 250 ballots had the same stall.

A node keeps its link for the list on its way to the next mixer, and refuses other requests meanwhile. A chunk of up to 8 KiB also travels inside the feed, and then nobody asks for it. Its maker went on owing those bytes, and its receiver took a late answer, or a request that it had given up, for urgent traffic. Both then refused to serve their proofs until a second of silence had passed.

My first guess was the pause between reads of a feed, which is long on a link that has not been measured. Each of the two real causes was then fixed alone, and the stalls stayed. Only a trace of every refusal showed that there were two.

Bytes that leave with a feed now count as paid, and a node keeps its link only while it still wants something urgent. Replicas also endorse each step at once, and not at their next tick of 50 ms. Together, on four cores, the mean of 8 rounds from the close to a verified result fell from 1.94 s to 1.33 s. The shares of the two changes were not timed apart.

`TestAListThatLeavesWithTheFeedKeepsNoLink` fails without the fix, for the maker and for a request that was given up. It does not reach the late answer.
