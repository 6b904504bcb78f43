package electiontest

import (
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder/decrypter"
)

// Spoil changes a mixer's rows before it proves them. Nil leaves them alone.
type Spoil func(rows []byte)

// Stacks returns the stacks that the ballots so far make.
func (p *Poll) Stacks() []*election.Stack {
	turnout := p.State.Facts().Turnout
	return p.Stack(func(class int) int { return turnout[class].Ballots })
}

// stack returns the stack that holds the current box.
func (p *Poll) stack() *election.Stack {
	stacks := p.Stacks()
	return stacks[slices.IndexFunc(stacks, func(stack *election.Stack) bool {
		return slices.ContainsFunc(stack.Parts, func(part shuffle.Part) bool { return part.Box == p.Box })
	})]
}

func (p *Poll) mix() *verifier.Mix {
	if p.params == nil {
		var err error
		p.params, err = verifier.NewParams(p.State)
		p.check(err)
	}
	stack := p.stack()
	if p.Parts != nil {
		stack.Partition = shuffle.NewPartition(p.Parts)
	}
	return verifier.NewMix(p.State, stack, p.params)
}

func (p *Poll) list(b election.Blob) lists.List {
	list, err := p.mix().OpenList(p.t.Context(), p.Chunks, b)
	p.check(err)
	return list
}

// NewShuffle shuffles input and stores the output and proof. It posts nothing.
// Two branches of a poll that take the same steps get the same bytes.
func (p *Poll) NewShuffle(mixer, position int, input election.Blob, spoil Spoil) *election.Completion {
	p.t.Helper()
	return p.shuffleBy(election.Party{Role: election.Mixer, Index: mixer}, p.nextNumber(election.KindAttempt, mixer), position, input, p.mix().Params.DefaultRows(input.Rows), spoil)
}

func (p *Poll) shuffleBy(author election.Party, number, position int, input election.Blob, proofRows int, spoil Spoil) *election.Completion {
	p.t.Helper()
	own := shuffler.New(p.mix().Params, p.keys[author].Secret(p.ID, fmt.Sprint("test seed ", number, input.Index)), input.Rows).Within(p.mix().Stack.Partition)
	rows, err := own.Shuffle(p.t.Context(), p.list(input), input.Rows, lists.Work{})
	p.check(err)
	if spoil != nil {
		spoil(rows)
	}
	c := &election.Completion{
		Mixer: author.Index, Number: number, Output: p.WriteLike(input, rows),
		Shuffling: election.Shuffling{Box: p.Box, Position: position, Input: input.Index, Rows: proofRows},
	}
	proof, err := own.Prove(p.t.Context(), p.mix().ShuffleStatement(author, c), p.list(c.Output), lists.Work{})
	p.check(err)
	c.Proof = p.Write(1, proof)
	return c
}

// Mix posts the honest chain of the current stack, and returns its last list.
func (p *Poll) Mix() election.Blob {
	p.t.Helper()
	return p.Shuffle(p.FirstList(), 0, p.AllMixers()...)
}

// PostShuffle posts a completion after the attempt that it ends, and returns its output.
func (p *Poll) PostShuffle(c *election.Completion) election.Blob {
	p.t.Helper()
	p.Post(&election.Attempt{Mixer: c.Mixer, Number: c.Number, Shuffling: c.Shuffling, Sealed: []byte("sealed seed")}, c)
	return c.Output
}

// Shuffle posts an honest shuffle by each of the mixers in turn, the first at
// position, and returns the last output.
func (p *Poll) Shuffle(list election.Blob, position int, mixers ...int) election.Blob {
	p.t.Helper()
	for i, mixer := range mixers {
		list = p.PostShuffle(p.NewShuffle(mixer, position+i, list, nil))
	}
	return list
}

// NewDecryption stores a mixer's shares of a list, and proves them. It posts nothing.
func (p *Poll) NewDecryption(mixer int, list election.Blob, spoil Spoil) *election.Decryption {
	p.t.Helper()
	d := &election.Decryption{Mixer: mixer, Number: p.nextNumber(election.KindDecryption, mixer)}
	p.decryptInto(d, p.MixerSecrets(mixer), list, spoil)
	return d
}

func (p *Poll) sharesOf(secrets []group.Scalar, list election.Blob, spoil Spoil) (shares []byte) {
	p.t.Helper()
	secrets = secrets[:p.mix().Stack.Width()]
	p.check(p.mix().Decryption.Shares(p.t.Context(), secrets, schnorr.Publics(p.Group, secrets), p.list(list), list.Rows, func(rows []byte) error {
		shares = append(shares, rows...)
		return nil
	}, lists.Work{}))
	if spoil != nil {
		spoil(shares)
	}
	return shares
}

func (p *Poll) decryptInto(entry election.Entry, secrets []group.Scalar, list election.Blob, spoil Spoil) {
	p.t.Helper()
	d, m := election.DecryptionOf(entry), p.mix()
	d.Box, d.List, d.Shares = p.Box, list.Index, p.Write(m.Params.ShareSize(), p.sharesOf(secrets, list, spoil))
	p.check(decrypter.Prove(p.t.Context(), m, entry, secrets[:m.Stack.Width()], p.list(list), lists.Work{}))
}

// Decrypt posts an honest decryption of a list by each of the mixers.
func (p *Poll) Decrypt(list election.Blob, mixers ...int) {
	p.t.Helper()
	for _, mixer := range mixers {
		p.Post(p.NewDecryption(mixer, list, nil))
	}
}

// AllMixers returns the indexes of the mixers, in the manifest's order.
func (p *Poll) AllMixers() []int {
	all := make([]int, len(p.Mixers))
	for i := range all {
		all[i] = i
	}
	return all
}

// Seed works out the seed of the lots from the mixers' secrets, by the
// specification and without the checker.
func (p *Poll) Seed() count.Seed {
	uniform := transcript.New("hustings/v1/lot-point", p.ID).Digest("point")
	point, product := p.Group.NewPoints(1), p.Group.NewPoints(1)
	p.Group.FromUniform(point, uniform[:])
	keys := make([]group.Scalar, p.Width())
	for mixer := range p.Mixers {
		for i, secret := range p.MixerSecrets(mixer) {
			keys[i].Subtract(&keys[i], &secret)
		}
	}
	plaintext := make([]group.Element, len(keys))
	for i := range keys {
		p.Group.Mul(product, &keys[i], point)
		p.Group.Encode(plaintext[i][:], product)
	}
	t := transcript.New("hustings/v1/lot-seed", p.ID)
	for _, box := range p.Boxes {
		t.Append("plaintext", group.Join(plaintext[:box.Width()]))
	}
	digest := t.Digest("seed")
	return count.Seed(digest[:])
}

// Expected is the count of the votes that were cast, taken from their plaintexts.
func (p *Poll) Expected() *count.Result {
	return p.Count(p.State.Facts(), p.Tallies(), p.Seed())
}

// PostResult posts the expected result, for chains that end in lists.
func (p *Poll) PostResult(lists ...election.Blob) {
	p.t.Helper()
	ends := make([]election.Hash, len(lists))
	for i, list := range lists {
		ends[i] = list.Index
	}
	p.Post(&election.Result{List: election.ChainEnds(ends), Count: p.Expected().Digest()})
}

// Finish posts an honest mix of each stack of a closed poll, and the result.
func (p *Poll) Finish() {
	p.t.Helper()
	lists := make([]election.Blob, len(p.Stacks()))
	for i, stack := range p.Stacks() {
		p.Box = stack.Index
		lists[i] = p.Mix()
		if p.Has(election.KindSlice) {
			p.DecryptBySlices(lists[i], SliceFaults{})
		} else {
			p.Decrypt(lists[i], p.AllMixers()...)
		}
	}
	p.Box = 0
	p.PostResult(lists...)
}

// nextNumber returns the number of a mixer's next entry of a kind in the box.
func (p *Poll) nextNumber(kind election.Kind, mixer int) int {
	number := 1
	for _, n := range p.State.Notices(0) {
		author, _ := p.Author(n.Entry)
		if box, _ := election.BoxOf(n.Entry); n.Entry.Kind() == kind && author.Index == mixer && box == p.Box {
			number++
		}
	}
	return number
}

// Count counts the election from its facts and each box's tally.
func (p *Poll) Count(facts election.Facts, tallies []*count.Tally, seed count.Seed) *count.Result {
	return p.Election.Poll(facts, tallies).Count(seed)
}
