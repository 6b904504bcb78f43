// Package audit checks the record of an election. It trusts nothing but the
// election's identity, and imports no server code.
//
// Verify is the whole checker. It reads a folder or a server, checks the log and
// every claim and ballot, then the chain of shuffles, the decryptions and the
// count. docs/specification/checker.md numbers the checks.
//
//  1. A Report has a result only if every check has passed.
//  2. The result and the rejected entries are functions of the record. They do
//     not depend on timing, or on whether the election was followed live.
//  3. A failed check names whoever is at fault. Data that cannot be read is held
//     against the publisher of the copy, never against a mixer.
package audit
