package election

import "hustings/internal/crypto/group"

// This file is the layout of each entry. An author's index always comes first.

// Kind implements Entry.
func (*Start) Kind() Kind { return KindStart }

func (*Start) fields(*codec) {}

// Kind implements Entry.
func (*Deal) Kind() Kind { return KindDeal }

func (x *Deal) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.sized(&x.Deal)
}

// Kind implements Entry.
func (*Confirm) Kind() Kind { return KindConfirm }

func (x *Confirm) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.fixed(x.Joint[:])
	for i := range list(c, &x.Shares, len(c.e.Issuers)) {
		c.fixed(x.Shares[i][:])
	}
}

// Kind implements Entry.
func (*MixerKey) Kind() Kind { return KindMixerKey }

func (x *MixerKey) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	for i := range list(c, &x.Keys, c.e.Width()) {
		c.fixed(x.Keys[i][:])
	}
	c.fixed(x.Proof[:])
}

// Kind implements Entry.
func (*Backup) Kind() Kind { return KindBackup }

func (x *Backup) fields(c *codec) {
	c.party(Mixer, &x.Mixer)
	c.fixed(x.Proof[:])
}

// Kind implements Entry.
func (*Roll) Kind() Kind { return KindRoll }

func (x *Roll) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	number(c, &x.First, 4)
	c.blob(&x.Keys, group.ElementSize)
}

func (x *Roll) blobs() []Blob { return []Blob{x.Keys} }

// Kind implements Entry.
func (*Strike) Kind() Kind { return KindStrike }

func (x *Strike) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	number(c, &x.Slot, 4)
}

// Kind implements Entry.
func (*Reissue) Kind() Kind { return KindReissue }

func (x *Reissue) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	number(c, &x.Slot, 4)
	number(c, &x.Version, 1)
	c.fixed(x.Key[:])
}

// Kind implements Entry.
func (*Approve) Kind() Kind { return KindApprove }

func (*Approve) fields(*codec) {}

// Kind implements Entry.
func (*Open) Kind() Kind { return KindOpen }

func (*Open) fields(*codec) {}

// Kind implements Entry.
func (*Claim) Kind() Kind { return KindClaim }

func (x *Claim) fields(c *codec) {
	number(c, &x.Slot, 4)
	c.bytes(&x.Versions, len(c.e.Registrars))
	c.fixed(x.Blinded[:])
	c.fixed(x.Proof[:])
}

// Kind implements Entry.
func (*Ballot) Kind() Kind { return KindBallot }

func (x *Ballot) fields(c *codec) {
	c.fixed(x.Credential[:])
	c.fixed(x.Signature[:])
	c.bytes(&x.Ciphertext, c.e.CiphertextSize())
	c.fixed(x.Proof[:])
}

// Kind implements Entry.
func (*Extend) Kind() Kind { return KindExtend }

func (x *Extend) fields(c *codec) { number(c, &x.Deadline, 6) }

// Kind implements Entry.
func (*Stop) Kind() Kind { return KindStop }

func (*Stop) fields(*codec) {}

// Kind implements Entry.
func (*LastCall) Kind() Kind { return KindLastCall }

func (x *LastCall) fields(c *codec) { number(c, &x.Deadline, 6) }

// Kind implements Entry.
func (*Close) Kind() Kind { return KindClose }

func (x *Close) fields(c *codec) { number(c, &x.Deadline, 6) }

// Kind implements Entry.
func (*Result) Kind() Kind { return KindResult }

func (x *Result) fields(c *codec) {
	c.fixed(x.List[:])
	c.fixed(x.Count[:])
}
