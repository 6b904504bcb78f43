package wire

import "hustings/internal/server/hotstuff/core"

// MaxBatch is above the size of the largest batch.
const MaxBatch = core.MaxBatch + 128

// AppendBatch appends a batch to data.
func AppendBatch(data []byte, b *core.Batch) []byte {
	c := codec{data: data}
	c.batch(b)
	return c.data
}

// ReadBatch returns a batch, which shares data's memory. It works out the hash, and does not verify the signature.
func ReadBatch(data []byte) (*core.Batch, error) {
	c := codec{data: data, reading: true}
	var read core.Batch
	c.batch(&read)
	b := core.NewBatch(read.Author, read.Number, read.Data)
	b.Epoch = read.Epoch
	b.Signature = read.Signature
	return b, c.end()
}

func (c *codec) batch(b *core.Batch) {
	number(c, &b.Author, core.MaxOldReplicas-1)
	c.numbers(&b.Epoch, &b.Number)
	c.signature(&b.Signature)
	c.bytes(&b.Data, core.MaxBatch)
}

// AppendMemory appends what a member syncs beside its batches.
func AppendMemory(data []byte, m core.Memory) []byte {
	c := codec{data: data, recent: new(recent)}
	c.memory(&m)
	return c.data
}

// ReadMemory returns what AppendMemory wrote.
func ReadMemory(data []byte) (core.Memory, error) {
	c := codec{data: data, reading: true, recent: new(recent), replicas: core.MaxOldReplicas}
	var m core.Memory
	c.memory(&m)
	return m, c.end()
}

func (c *codec) memory(m *core.Memory) {
	c.numbers(&m.Epoch, &m.View, &m.Lock)
	c.certs(core.Genesis, &m.High, &m.Commit)
	c.require(m.High.Block != nil && m.Commit.Block != nil)
	c.certs(nil, &m.Began, &m.Timeouts, &m.Standing)
	for kind := range m.Votes {
		c.flags(&m.Votes[kind].Cast)
		if m.Votes[kind].Cast {
			c.hash(&m.Votes[kind].Hash)
		}
	}
	c.tree(&m.Head)
}
