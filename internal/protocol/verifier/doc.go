// Package verifier checks the mix and counts the votes, while the log grows. The
// checker, the mixers, the custodians and the replicas all run this same code, so they
// all reach the same verdicts.
//
// The close sorts the ballot boxes into stacks. Each is mixed as one list, and a [Stack] follows it. Its first
// list holds one box after another, each in the log's order. Its chain is the sequence of valid shuffles
// that starts from that list, and each of those shuffles is a link. Two partners
// join it together, without the list between them, or else singly. The mixers decrypt
// the output of the last link. When every stack has been decrypted, the Verifier counts.
//
// To save time, a Verifier may start on a preview: an entry that a mixer has signed,
// but that is not in the log yet. plan.go explains the order of the work. These rules
// hold whatever that order is:
//
//  1. The chains, the result and the rejected entries are functions of the record.
//     They do not depend on timing, on previews or on how work was batched.
//  2. Once a status shows a link as verified, that link never changes.
//  3. Status shows a count only when, for every stack, the log holds a whole chain of
//     valid shuffles from the ballots, and a proved decryption of its last list.
//  4. A mixer is never blamed for a chunk that cannot be read.
//
// docs/specification/checker.md numbers the checks.
package verifier
