// Package verifier works out the valid chains and the count of a growing log. The
// checker, mixers, custodians and replicas each run a Verifier, so all agree.
//
// Each ballot box has its own list, chain of shuffles and decryption, which a Box
// follows. The count comes when every box is open.
//
//  1. The chains, the result and the rejected entries are functions of the record.
//     They do not depend on timing, on previews or on how work was batched.
//  2. A link never changes once a status shows it.
//  3. Status shows a count only when, for every box, the log holds a whole chain of
//     valid shuffles from the ballots, and a proved decryption of its last list.
//  4. A chunk that cannot be read is never held against a mixer.
//
// docs/specification/checker.md numbers the checks.
package verifier
