// Package chunk stores and moves the record's bulk data: the roll, shuffled
// lists, proofs and decryption shares.
//
// A blob is cut into chunks, each named by its SHA-256 hash, so a chunk is
// checked by itself and can come from anyone. A [Store] keeps chunks in a
// folder, a [Server] serves them with a feed of what the store holds, and a
// [Swarm] follows its peers' feeds and fetches each chunk from one supplier.
// Every fetched chunk joins the fetcher's own feed, so every uplink relays.
//
// The package keeps these invariants:
//
//  1. No function returns or serves bytes that do not hash to their name.
//  2. A chunk that nobody has yet makes a reader of a Swarm wait. Only
//     [ErrMalformed] says that a blob is invalid, and it depends on nothing but
//     the blob's name, so all readers agree on it.
//  3. A peer can make a Swarm store only a bounded number of chunks that the
//     Swarm's owner did not ask for.
package chunk
