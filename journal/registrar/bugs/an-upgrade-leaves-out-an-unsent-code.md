# An upgrade leaves out an unsent code (open)

**Found by** a tester of the operator's tools, a model. Release 1 or 2 replaces a code, and is upgraded before it sends it. `roll send` then leaves that member out, names them and exits 1, with a warning that blames a copy or an outage. `--member` sends the code, and it works. This was seen once with each release's program.

**Cause.** Not traced. The folder is treated as a copy that missed the replacement.

**Not fixed,** and it has no test.
