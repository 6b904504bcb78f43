# An election file of 48 KB took `preview` 1 GB

The review of the third release found it. The TOML decoder's strict mode builds an excerpt of the file for each unknown setting. One misspelt name, repeated on one long line, therefore cost the square of the file's size, and the limit on
different names did not see it. The file is now decoded leniently, and one pass over its syntax finds the names that have no place.

`TestOneUnknownNameManyTimesCostsLittle` shows it. `FuzzUnknownSettings` compares the new pass with the strict mode. The cost is 70 lines of our own in place of a library's option.

**On the third release.** `TestOneUnknownNameManyTimesCostsLittle` fails at b7a05b1, where a file of 24 KB takes 437 MiB.
