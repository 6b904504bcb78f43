// Package audit checks the record of an election. It trusts nothing but the
// election's identity, and imports no server code.
//
// Verify is the whole checker. It rests on an Engine, which mixers and replicas
// run too, so that all of them agree on the valid chain and on the count.
// docs/specification/checker.md numbers the checks.
//
//  1. The chain, the result and the rejected entries are functions of the record.
//     They do not depend on timing, on previews or on how work was batched.
//  2. A link never changes once Status shows it.
//  3. Status shows a result only when the log holds a whole chain of valid
//     shuffles from the ballots, and every mixer's valid decryption of its end.
//  4. A chunk that cannot be read is never held against a mixer.
package audit
