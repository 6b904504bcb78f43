# Dropped connections stayed in memory

**How it showed.** A group's server had more phones than it could keep connections for. Its machine's memory rose by 50 MB a second, and levelled off at 8 GB.

**Cause.** Go's HTTP/2 server stops its idle timer when a connection ends, and only then closes the open requests. Closing the last one starts the timer again. That keeps about 12 kB for the two minutes of the timeout, after the limiter has stopped counting them.
Any client that left during a request did this, in earlier releases too. With 3,800 devices at a listener that kept 3,072, the live heap grew by 450 MB in 16 s.

**Fix.** A limited server has no idle timer of the library's. One of our own follows the connection's state, and so ends with it. An idle HTTP/2 connection is now closed without a farewell frame, as one under HTTP/1.1 always was.

A group's server also kept only half of its files for connections, since each request took a second one. Waiting phones now share theirs, so it has three quarters, as an issuer does.
