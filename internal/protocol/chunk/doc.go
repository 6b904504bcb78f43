// Package chunk stores the record's bulk data: the roll, shuffled lists, proofs and
// decryption shares. Package relay moves it between machines.
//
// A blob is cut into chunks, and each chunk is named by its SHA-256 hash. A chunk can
// therefore be checked by itself, and can come from anyone. A [Store] keeps chunks in a
// folder, and lists them in a feed in the order of their arrival.
//
// The package keeps these invariants:
//
//  1. No function returns bytes that do not hash to their name.
//  2. Only [ErrMalformed] says that a blob is invalid. That error depends on nothing but
//     the blob's name, so all readers agree on it.
package chunk
