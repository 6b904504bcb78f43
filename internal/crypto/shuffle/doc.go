// Package shuffle checks that one list of ciphertexts is a re-encryption shuffle of another,
// with the proof of Bayer and Groth (Eurocrypt 2012). Where the paper weights the ciphertexts by
// powers of one challenge, this takes independent 128-bit weights, which are cheaper to multiply
// by. It also cuts the multi-exponentiation argument into bands, and version 1 is the case of one
// band. docs/specification/shuffle.md gives every equation, and numbers the checks.
//
// A checker calls ReadObligation for each proof, and Weigh for each list. For two partners it calls
// Agree in place of weighing the list between them. Package shuffler makes the
// proofs, and package lists reads the lists.
package shuffle
