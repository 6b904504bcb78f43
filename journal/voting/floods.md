# Stalled requests and slow readers

## The problem

Each bound on a public listener refused the newcomer. So 35,000 bodies that never came shut voters out of the intake nodes for 54 s of 70, and 1,200 slow
readers took every place for look-ups while `/healthz` said ok. Limits by address would help little against a crowd of machines, and no address may be kept.

## The choice

One queue holds every connection and request, weighed by memory, and the oldest gives way. A voter's request lasts a tenth of a second, so an attacker must
turn over the whole 256 MiB in that time, which is a matter of bandwidth and no longer of patience.

| detail | what else was considered |
| --- | --- |
| The whole connection is dropped. | Resetting one HTTP/2 stream needs a write, which a client that has stopped reading blocks. |
| Its socket lingers, unread, for 10 s. | A closed socket tells the flood to send again at once, and the node would spend its processors on that. |
| An HTTP/2 answer is flushed inside the handler. | Otherwise its last bytes wait for the reader after the request has left the queue. It costs one more write. |
| Receipts for `/entries` are shared, and streamed. | A cache of whole answers is emptied by anyone who varies `from`. |
| An answer of a device's size never waits for the rate. | With 2,000 readers in line, one round of 128 KiB each takes 5 s. |
| Readers stand in a line before the rate limiter. | A reservation that is cancelled is mostly not refunded, so asking and leaving built a debt for the others. |

The first flood of a replica found a sibling. Ten thousand long polls for a far-off checkpoint all woke at every new one, and took 37% of the replica's processor time.
They now sleep for doubling periods until the log comes near.

## On separate machines

With 8 cores, the flood shows only in its first second, where the p99 wait is 430 to 530 ms. With 2 cores it missed the target in all four runs, at 2.2 to 3.3 s.
A replica needs about 4 s to take in the first 42,000 requests, and each renewal slows it again. Go's scheduler has no priorities, so consensus waits behind those handlers.

Three remedies were considered and not built. With fewer streams on a connection, the flood opens more connections, which cost more. Dropping or pacing a connection that has
many open requests would also hit a reverse proxy, which carries all its voters on a few. Serving the public from a second process would let the kernel put consensus first,
but every look-up would then cross between processes.

The set-up server has the same bound, and there the oldest request is a registrar's long upload. A party that has proved its key now leaves the bound.

## What it does not stop

A flood of complete requests, handshakes or forged ballots costs processor time, and enough of it overloads a node. The node then says so, and the poll stays open.

## Two cores, again

The [gate](overload.md#real-voters-and-a-gate) gave a way to pace a connection without harming a proxy: a connection with many open requests waits only while the processors have a queue. Each row is 3,000 voters a second
with every public node flooded, on machines of 2 cores that other work was slowing. Without a flood their p99 was 320 to 450 ms.

| step | p99, ms | what the profile showed |
| --- | --- | --- |
| a crowded connection's requests wait at the gate | 3,977 | Each had a goroutine by then. The collector spent a quarter of the time on 20,000 stacks. |
| its reads wait too, and it is dropped once a request has stalled for 0.5 s | 4,769 | The dropped connections all came back together, every 15 s. |
| those reads are held to one for each core and millisecond, and new plain connections pass the gate | 2,530, 2,229, 2,156 | The flood still got all its requests in. |
| the reader yields after every 8 frames | 1,070, 919, 1,016 | |
| the second release, in turn with the row above | 7,048, 8,301, 6,363 | |

The fourth step was the one that mattered, and I found it late. Go's HTTP/2 server hands each frame from one goroutine to another and back, and those two keep the processor. So it read all 250 requests of a connection before the
first handler had run and shown the connection to be crowded. The first and third rows had the flood come from six machines of 8 cores, and the others from two of 4.

A flood can still ask for the page a thousand times a second and never read it, if it drops each request only after its turn has passed. That takes a replica's share of the link for pages, as a flood of handshakes takes its processors.
