// Package chunk stores and moves the record's bulk data: the roll, shuffled
// lists, proofs and decryption shares.
//
// A blob is cut into chunks, and each chunk is named by its SHA-256 hash. A chunk can
// therefore be checked by itself, and can come from anyone. A [Store] keeps chunks in a
// folder. A [Server] serves them, together with a feed that lists what the store holds.
// A [Swarm] reads its peers' feeds, and fetches each chunk from one of the peers that
// have it. A fetched chunk appears in the fetcher's own feed, so every node helps to
// pass it on.
//
// A mixer marks the chunks that it has just made as hints in its feed. Other nodes may
// fetch a hinted chunk at once, before any entry of the log names it. schedule.go
// explains the order in which chunks are fetched.
//
// The package keeps these invariants:
//
//  1. No function returns or serves bytes that do not hash to their name.
//  2. If no peer has a chunk yet, a reader of a Swarm waits for it. Only [ErrMalformed]
//     says that a blob is invalid. That error depends on nothing but the blob's name,
//     so all readers agree on it.
//  3. A peer can make a Swarm store only a bounded number of chunks that the
//     Swarm's owner did not ask for.
package chunk
