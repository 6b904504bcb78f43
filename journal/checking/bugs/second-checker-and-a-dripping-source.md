# One dripping replica held the second checker for hours

A tester of the clients saw, by reading, that the TypeScript checker changed its source only after a failure. A replica that finished each file just within the 120 s allowed stayed first for the whole record.

A source that takes over a second now goes behind every source that was quicker or has not been tried. So such a replica costs the files that were already asked of it, and is asked again only if the others fail or are slower.
`web/checker/sources.test.ts` failed without the fix. The checker still asks one source at a time for a file, so a replica can slow it to a second a file.

Our first version would have mixed a quick liar's bundles into every reading of the log from a slow honest source. If the log does not match its root, the checker now reads it again from each source in turn, however slow. That costs one more reading in that case.
