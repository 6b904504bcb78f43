# `make test` failed on a fresh machine

The review of the third release found it. Where Prometheus was not installed, `make tools` unpacked its whole package into `bin/tools`, with example Go files. `TestImportsPointDownTheTable` then found folders that
the table of packages has no place for. Machines that had the program hid this.

`make tools` now unpacks only the programs, and every test that walks the tree shares one walk, which leaves out what the build writes. `TestWalksOfTheSourceLeaveOutWhatTheBuildWrites` shows it,
and the full checks have been run on a machine without nginx, Caddy or Prometheus. The fix costs nothing.
