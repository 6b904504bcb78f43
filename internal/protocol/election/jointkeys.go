package election

import (
	"slices"
	"sync"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
	"hustings/internal/crypto/hashtree"
	"hustings/internal/util/parallel"
)

// This file holds the entries by which the issuers make the keys of all classes together, as dkg.Joint describes.
// The log checks only their order, and that each confirmation names the table that the public shares give.
// The proofs are the issuers' to check: all must confirm, and if all are dishonest they can forge under any key.

// MakesKeysTogether reports whether the issuers post those entries, and not a Deal and a Confirm for each class.
func (e *Election) MakesKeysTogether() bool { return e.Rules().JointKeys && len(e.Classes) > 1 }

// ConfirmKind is the kind of entry by which an issuer confirms credential keys.
func (e *Election) ConfirmKind() Kind {
	if e.MakesKeysTogether() {
		return KindTableConfirm
	}
	return KindConfirm
}

// keyBatchSize is the number of classes in each batch but the last. It keeps a deal under 20,000 bytes.
func (e *Election) keyBatchSize() int { return min(64, 320/len(e.Issuers)) }

// KeyBatches is the number of batches into which the classes fall.
func (e *Election) KeyBatches() int { return (len(e.Classes)-1)/e.keyBatchSize() + 1 }

// KeyBatch returns the key generation for a batch. It numbers the issuers from 1.
func (e *Election) KeyBatch(batch int) dkg.Joint[blindsig.Key] {
	keys := min(e.keyBatchSize(), len(e.Classes)-batch*e.keyBatchSize())
	return dkg.Joint[blindsig.Key]{Group: e.Blind, Election: e.ID, Batch: batch, Keys: keys, Threshold: e.IssuerThreshold, Holders: len(e.Issuers)}
}

func (c *codec) keyBatch(index *int) dkg.Joint[blindsig.Key] {
	number(c, index, 2)
	if c.decoding && *index >= c.e.KeyBatches() {
		c.fail("names batch %d of %d", *index+1, c.e.KeyBatches())
		*index = 0
	}
	return c.e.KeyBatch(*index)
}

// BatchDeal is an issuer's deal for a batch of classes. Election.NewBatchDeal makes it.
type BatchDeal struct {
	Issuer, Batch int
	Deal          []byte
}

// NewBatchDeal returns an issuer's deal. One secret seed serves for every batch.
func (e *Election) NewBatchDeal(issuer, batch int, seed [32]byte) (*BatchDeal, error) {
	deal, err := e.KeyBatch(batch).Deal(issuer+1, e.issuersBoxKeys(), seed)
	return &BatchDeal{issuer, batch, deal}, err
}

// Kind implements Entry.
func (*BatchDeal) Kind() Kind { return KindBatchDeal }

func (x *BatchDeal) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.bytes(&x.Deal, c.keyBatch(&x.Batch).DealSize())
}

func (x *BatchDeal) key() uniqueKey { return keyFor(KindBatchDeal, x.Issuer, x.Batch, 0) }

func (x *BatchDeal) apply(s *State) { s.setup.deals[x.Batch][x.Issuer] = x.Deal }

// PublicShares gives the public keys of an issuer's shares, for a batch of classes.
type PublicShares struct {
	Issuer, Batch int
	dkg.PublicShares[blindsig.Key]
}

// Kind implements Entry.
func (*PublicShares) Kind() Kind { return KindPublicShares }

func (x *PublicShares) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	for i := range list(c, &x.Keys, c.keyBatch(&x.Batch).Keys) {
		c.fixed(x.Keys[i][:])
	}
	c.fixed(x.Nonce[:])
	c.fixed(x.Response[:])
}

func (x *PublicShares) key() uniqueKey { return keyFor(KindPublicShares, x.Issuer, x.Batch, 0) }

func (x *PublicShares) check(s *State) *Refusal {
	if i := s.setup.undealt(x.Batch); i >= 0 {
		return refuse(TooEarly, "too early for public shares: %s has not dealt", Party{Issuer, i})
	}
	return nil
}

func (x *PublicShares) apply(s *State) { s.setup.add(x) }

// TableConfirm says that an issuer has checked all the public shares, and holds its own. Root is that of the KeyTable.
type TableConfirm struct {
	Issuer int
	Root   Hash
}

// Kind implements Entry.
func (*TableConfirm) Kind() Kind { return KindTableConfirm }

func (x *TableConfirm) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.fixed(x.Root[:])
}

func (x *TableConfirm) key() uniqueKey { return keyFor(KindTableConfirm, x.Issuer, 0, 0) }

func (x *TableConfirm) check(s *State) *Refusal { return s.setup.joint.unpublished() }

func (x *TableConfirm) verify(s *State) *Refusal {
	table, refusal := s.setup.joint.table()
	if refusal != nil {
		return refusal
	}
	if x.Root != table.Root() {
		return refuse(Forged, "%s confirms keys that the public shares do not give", Party{Issuer, x.Issuer})
	}
	return s.setup.checkKeysWith(s.e, x)
}

func (x *TableConfirm) apply(s *State) { s.setup.addKeyPart(s.e, x) }

// jointParts are the entries from which those keys follow. A missing one is nil.
type jointParts struct {
	shares [][]*PublicShares // by batch, then by issuer
	roots  []*TableConfirm
	// table may be called once no public shares are missing.
	table func() (*KeyTable, *Refusal)
}

func newJointParts(e *Election) jointParts {
	p := jointParts{shares: byIssuer[*PublicShares](e, e.KeyBatches()), roots: make([]*TableConfirm, len(e.Issuers))}
	p.table = sync.OnceValues(func() (*KeyTable, *Refusal) { return newKeyTable(e, p.shares) })
	return p
}

func (p *jointParts) unpublished() *Refusal {
	for _, shares := range p.shares {
		if i := slices.Index(shares, nil); i >= 0 {
			return refuse(TooEarly, "%s has not published all its public shares yet", Party{Issuer, i})
		}
	}
	return nil
}

// root returns the root that every issuer has confirmed.
func (p *jointParts) root() (Hash, *Refusal) {
	if i := slices.Index(p.roots, nil); i >= 0 {
		return Hash{}, refuse(TooEarly, "%s has not confirmed the credential keys yet", Party{Issuer, i})
	}
	for i, x := range p.roots {
		if x.Root != p.roots[0].Root {
			return Hash{}, refuse(Forged, "%s and %s confirm different keys", Party{Issuer, 0}, Party{Issuer, i})
		}
	}
	return p.roots[0].Root, nil
}

// confirmedTable returns the table, if every issuer has confirmed it.
func (p *jointParts) confirmedTable() (*KeyTable, *Refusal) {
	root, refusal := p.root()
	if refusal == nil {
		refusal = p.unpublished()
	}
	if refusal != nil {
		return nil, refusal
	}
	table, refusal := p.table()
	if refusal == nil && table.Root() != root {
		return nil, refuse(Forged, "the issuers confirm keys that the public shares do not give")
	}
	return table, refusal
}

// A KeyTable has a row for each class: its joint key, and then each issuer's public share.
type KeyTable struct {
	rows [][]byte
	tree *hashtree.Tree
}

const keySize = len(blindsig.Key{})

func newKeyTable(e *Election, shares [][]*PublicShares) (*KeyTable, *Refusal) {
	rows := make([][]byte, len(e.Classes))
	err := parallel.Ranges(len(rows), 1, func(class, _ int) error {
		var keys []blindsig.Key
		rows[class] = make([]byte, keySize, (1+len(e.Issuers))*keySize)
		for _, x := range shares[class/e.keyBatchSize()] {
			key := x.Keys[class%e.keyBatchSize()]
			keys, rows[class] = append(keys, key), append(rows[class], key[:]...)
		}
		joint, err := dkg.ValueBefore(e.Blind, keys[:e.IssuerThreshold])
		copy(rows[class], joint[:])
		return err
	})
	if err != nil {
		return nil, refuse(Forged, "the issuers' public shares give some class no key: %v", err)
	}
	return &KeyTable{rows, hashtree.New(len(rows), func(i int) []byte { return rows[i] })}, nil
}

// Root is that of the Merkle tree over the rows.
func (t *KeyTable) Root() Hash { return t.tree.Root }

// ProvedRow returns a class's row, followed by its path to the root.
func (t *KeyTable) ProvedRow(class int) []byte {
	return slices.Concat(t.rows[class], t.tree.Path(class))
}

func readKeyRow(row []byte) (keys []blindsig.Key) {
	for key := range slices.Chunk(row, keySize) {
		keys = append(keys, blindsig.Key(key))
	}
	return keys
}

// PublicShares returns what every issuer has published for a batch, or nil while some is missing.
func (s *State) PublicShares(batch int) (all []dkg.PublicShares[blindsig.Key]) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, x := range s.setup.joint.shares[batch] {
		if x == nil {
			return nil
		}
		all = append(all, x.PublicShares)
	}
	return all
}

// KeyTableFrom returns the table that the entries of the KeyKinds give.
func (e *Election) KeyTableFrom(entries [][]byte) (*KeyTable, error) {
	parts, err := e.readKeyParts(entries)
	if err != nil {
		return nil, err
	}
	table, refusal := parts.joint.confirmedTable()
	if refusal != nil {
		return nil, refusal
	}
	return table, nil
}

// KeyTable returns the table that the log's public shares give. The error is a *Refusal.
func (s *State) KeyTable() (*KeyTable, error) {
	s.mu.RLock()
	refusal := s.setup.joint.unpublished()
	s.mu.RUnlock()
	if refusal != nil {
		return nil, refusal
	}
	table, refusal := s.setup.joint.table()
	if refusal != nil {
		return nil, refusal
	}
	return table, nil
}
