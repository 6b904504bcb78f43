// Package verifier works out the valid chain and the count of a growing log. The
// checker, mixers, custodians and replicas each run a Verifier, so all agree.
//
//  1. The chain, the result and the rejected entries are functions of the record.
//     They do not depend on timing, on previews or on how work was batched.
//  2. A link never changes once Status shows it.
//  3. Status shows a result only when the log holds a whole chain of valid
//     shuffles from the ballots, and every mixer's valid decryption of its end.
//  4. A chunk that cannot be read is never held against a mixer.
//
// docs/specification/checker.md numbers the checks.
package verifier
