package election

// Entry is one item of the log: a pointer to the type of its kind. Fields
// named after a role hold the author's index in the manifest, from 0.
type Entry interface {
	Kind() Kind
	// fields visits what follows the kind, to encode or decode it.
	fields(*codec)
}

// An entry's type gives its rules by implementing any of the interfaces below.
// The State's lock is held while check, verify, apply and cast run.
type (
	// A keyed entry has a unique key, and the log holds at most one entry with each
	// key. For a kind that is not keyed, the log holds at most one entry in all.
	keyed interface{ key() uniqueKey }
	// A ruled entry has further rules, beyond its phases and its key. They involve no
	// cryptography.
	ruled interface{ check(*State) *Refusal }
	// A proved entry carries more to verify than its author's signature.
	proved interface{ verify(*State) *Refusal }
	// An effective entry changes the state.
	effective interface{ apply(*State) }
	// A vote changes the state too, and reports whether it completes a majority.
	vote interface{ cast(*State) (decisive bool) }
	// A bulky entry names blobs, which become part of the record.
	bulky interface{ blobs() []Blob }
)

// Blobs returns the blobs that an entry makes part of the record.
func Blobs(entry Entry) []Blob {
	if entry, ok := entry.(bulky); ok {
		return entry.blobs()
	}
	return nil
}
