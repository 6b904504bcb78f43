// Package shuffle is the cryptography of the mix: a re-encryption shuffle with
// the proof of Bayer and Groth (Eurocrypt 2012), and proved decryption. Where
// the paper weights the ciphertexts by powers of one challenge, this takes
// independent 128-bit weights, which are cheaper to multiply by. Version 2 cuts the
// multi-exponentiation argument into bands, and version 1 is the case of one band.
// docs/specification/shuffle.md, shuffle-bands.md and decryption.md give every
// equation, and the numbered checks that a CheckError cites.
//
// A mixer makes one Shuffler for each seed, and calls Precompute while the poll
// is open, then Shuffle, then Prove. It decrypts with Decrypt and
// ProveDecryption. A checker calls ReadClaim for each proof and Weigh for each
// list, or VerifyChain for all at once, and then Open.
//
// Invariants:
//  1. Output and proof are functions of the seed and the statement, whatever
//     the core count, the arithmetic, and what was precomputed or stored.
//  2. The nonces of each round derive from the seed and the transcript so far.
//  3. Stored steps are encrypted and authenticated under a key derived in the same way.
//     A step that is stale, damaged or missing is computed again.
//  4. A *CheckError means that the given bytes are wrong. Any other error, such as a
//     failed read or a cancelled context, says nothing about them.
//
// The package does no I/O. The caller vouches that each List
// holds the bytes that its digest in the statement names.
//
// Shuffling and proving take variable time. Decryption takes constant time in
// the secret keys.
package shuffle
