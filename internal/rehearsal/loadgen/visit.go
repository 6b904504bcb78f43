package loadgen

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
	"hustings/voter"
)

const (
	// retryCopies is how many nodes a retry_same voter asks at once.
	retryCopies = 3
	// hotStreams is how many repeats a hot voter has under way at once.
	hotStreams = 8
)

// visit is one voter's dealings with the election.
type visit struct {
	*Generator
	workload.Arrival
	workload.Choices
	Client *voter.Client
	ctx    context.Context
	moment time.Time
	// readyClaim was made beforehand, and is the first to be used.
	readyClaim *voter.Claim
	// stamp is nil if the voter came too late for one, or the election has none.
	stamp *voter.Stamp
	// sending holds the requests under way. A voter goes on at the first good answer.
	sending sync.WaitGroup

	mu     sync.Mutex
	record history.Voter
}

func (c *Generator) newVisit(ctx context.Context, a workload.Arrival, moment time.Time) *visit {
	e := c.Election
	v := &visit{Generator: c, Arrival: a, ctx: ctx, moment: moment, record: history.Voter{
		Number: a.Number, Intent: a.Intent, Slot: a.Slot,
		At: history.MillisOf(a.At),
	}}
	v.Choices = c.Workload.Choose(a, len(e.Issuers), len(e.Intakes))
	v.record.Paper = v.PaperMarks
	return v
}

func (c *Generator) visit(ctx context.Context, a workload.Arrival, moment time.Time) history.Voter {
	v := c.newVisit(ctx, a, moment)
	if a.Intent == workload.Paper {
		return v.record
	}
	var err error
	if v.Client, err = c.ClientOf(a.Class); err != nil {
		c.stop(err)
		return v.record
	}
	if c.isNewDevice(a.Number) && ctx.Err() == nil {
		v.prepare()
	}
	wait.Sleep(ctx, time.Until(moment))
	v.record.Late = history.MillisOf(time.Since(moment))
	if c.isNewDevice(a.Number) {
		v.runOnDevice()
	} else {
		v.getStamp()
		v.think()
		v.run()
	}
	return v.record
}

// prepare does the cryptography that needs no answer, before the voter's moment.
func (v *visit) prepare() {
	if v.Intent != workload.ForgedCredential {
		v.readyClaim = v.newClaim()
	}
}

func (v *visit) runOnDevice() {
	d := v.newDevice(v.ctx, v.Arrival)
	err := d.open(v.Issuer)
	if err == nil {
		v.record.Loaded = history.MillisOf(time.Since(v.moment))
		if v.TLS != nil {
			v.Client, v.Issuer = v.Client.Device(d.http), d.issuer()
		}
		v.getStamp()
		v.think()
		err = d.press()
	}
	if err != nil {
		v.noteClaim(history.Claim{Exchange: history.Exchange{Answer: history.Unanswered}})
	} else {
		if v.TLS != nil {
			v.Issuer = d.issuer()
			v.Client.HedgeClaimsAfter(d.claimHedge())
		}
		v.run()
	}
	d.close()
	v.record.Received = d.received.Load()
	v.record.Connections = d.dialled.Load()
	v.record.Pictures = d.pictures.Load()
}

// getStamp is left out by those who have no true codes. A stamp whose slot never claims would keep the poll open for nothing.
func (v *visit) getStamp() {
	if v.Intent == workload.Ineligible || v.Intent == workload.ForgedCredential {
		return
	}
	v.stamp, _ = v.Client.GetStamp(v.ctx, v.codes(), v.Issuer%len(v.Election.Issuers)) // It fails only when the run is over.
	v.record.Stamped = v.stamp != nil
	if v.readyClaim != nil {
		v.readyClaim.Carry(v.stamp)
	}
}

// think stays on the ballot. A voter who has come in time for a closing time also presses Cast in time.
func (v *visit) think() {
	if v.Workload.ByClock() {
		left := v.Workload.InTime() - v.At - time.Since(v.moment)
		v.Think = min(v.Think, max(left, 0))
	}
	v.record.Think = history.MillisOf(v.Think)
	wait.Sleep(v.ctx, v.Think)
}

func (v *visit) run() {
	defer v.sending.Wait()
	var claim *voter.Claim
	var credential voter.Credential
	var ballot *marked
	ok := true
	if v.Intent == workload.ForgedCredential {
		credential = v.forge()
	} else {
		claim, credential, ok = v.claim()
	}
	if ok && v.Intent != workload.Abandon {
		wait.Sleep(v.ctx, time.Until(v.moment)) // At a meeting, the claim may come first.
		ballot = v.vote(credential)
	}
	if claim != nil && v.SecondCredential && v.Later {
		if second := v.newClaim(); second != nil {
			v.obtain(second, v.Issuer+1)
		}
	}
	var repeats atomic.Int64
	for range min(hotStreams, v.Repeats) {
		v.sending.Go(func() {
			for n := int(repeats.Add(1)); n <= v.Repeats && v.ctx.Err() == nil; n = int(repeats.Add(1)) {
				if claim != nil {
					v.obtain(claim, v.Issuer+n)
				}
				if ballot != nil {
					v.cast(ballot, v.Intake+n)
				}
			}
		})
	}
}

// race sends each request, each to a different node first, and returns the
// place of the first that succeeds, or -1 once all have failed.
func (v *visit) race(requests int, send func(request, node int) bool) int {
	copies := 1
	if v.RetrySame {
		copies = retryCopies
	}
	if requests*copies == 1 {
		return slices.Index([]bool{send(0, 0)}, true)
	}
	won := make(chan int, requests*copies)
	for node := range requests * copies {
		v.sending.Go(func() {
			if request := node % requests; send(request, node) {
				won <- request
			} else {
				won <- -1
			}
		})
	}
	for range requests * copies {
		if request := <-won; request >= 0 {
			return request
		}
	}
	return -1
}

// claim asks for a credential, and returns the claim that got one, or else the first.
func (v *visit) claim() (*voter.Claim, voter.Credential, bool) {
	claims := []*voter.Claim{v.newClaim()}
	if v.SecondCredential && !v.Later {
		claims = append(claims, v.newClaim())
	}
	if slices.Contains(claims, nil) {
		return nil, voter.Credential{}, false
	}
	credentials := make([]atomic.Pointer[voter.Credential], len(claims))
	won := v.race(len(claims), func(request, node int) bool {
		credential, ok := v.obtain(claims[request], v.Issuer+node)
		if ok {
			credentials[request].Store(&credential)
		}
		return ok
	})
	if won < 0 {
		return claims[0], voter.Credential{}, false
	}
	return claims[won], *credentials[won].Load(), true
}

// newClaim returns a claim under a fresh secret, or nil if the run is over.
func (v *visit) newClaim() *voter.Claim {
	if claim := v.readyClaim; claim != nil {
		v.readyClaim = nil
		return claim
	}
	claim, err := v.Client.NewClaim(v.ctx, voter.NewSecret(), v.codes())
	if err != nil {
		v.noteClaim(history.Claim{Exchange: v.exchange(nil, nil, err)})
		return nil
	}
	claim.Carry(v.stamp)
	return claim
}

func (v *visit) codes() []voter.Code {
	codes := make([]voter.Code, len(v.Registrars))
	for i, registrar := range v.Registrars {
		codes[i] = registrar.Code(v.Slot, 0)
		codes[i].Class = v.Class
	}
	if v.Intent == workload.Ineligible {
		codes[v.Number%len(codes)].Secret[election.CodeSecretSize-1]++
	}
	return codes
}

func (v *visit) obtain(claim *voter.Claim, first int) (voter.Credential, bool) {
	credential, err := v.Client.Obtain(v.ctx, claim, first%len(v.Election.Issuers))
	line := history.Claim{Exchange: v.exchange(claim.Entry, nil, err)}
	if last := claim.Sent(); !bytes.Equal(last, claim.Entry) {
		line.Resent = tlog.RecordHash(last)
	}
	if err == nil {
		line.Signature = credential.Signature[:]
	}
	v.noteClaim(line)
	return credential, err == nil
}

func (v *visit) noteClaim(line history.Claim) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.record.AddClaim(line)
}

// forge returns a credential whose signature is a valid point but not a real signature,
// so that only the costly pairing check can refuse it.
func (v *visit) forge() voter.Credential {
	e := v.Election
	credential := voter.NewSecret().Credential(v.Client.Election())
	credential.Signature = blindsig.Signature(e.Blind.BlindBatch(e.ID, [][32]byte{credential.Key}, [][32]byte{credential.Key})[0].Blinded())
	return credential
}

// marked is a ballot with the vote inside it, which has a list for each of its class's contests.
type marked struct {
	*voter.Ballot
	marks voter.Marks
}

// vote casts, and returns the ballot that was saved, or else the first.
func (v *visit) vote(credential voter.Credential) *marked {
	ballots := []*marked{v.newBallot(credential, v.Marks)}
	if v.SecondBallot {
		ballots = append(ballots, v.newBallot(credential, v.OtherMarks))
	}
	won := v.race(len(ballots), func(request, node int) bool { return v.cast(ballots[request], v.Intake+node) })
	return ballots[max(0, won)]
}

func (v *visit) newBallot(credential voter.Credential, marks voter.Marks) *marked {
	var encryption *voter.Encryption
	var err error
	if v.Intent == workload.Undecodable {
		marks = nil
		ones := voter.Payload(slices.Repeat([]byte{0xff}, len(voter.Payload{})))
		encryption, err = v.Client.EncryptPayloads(slices.Repeat([]voter.Payload{ones}, v.Client.Class().Width()))
	} else {
		encryption, err = v.Client.Encrypt(Spread(v.Election, v.Class, marks))
	}
	if err != nil {
		panic("loadgen: the workload drew marks that do not fit its own ballot: " + err.Error())
	}
	if v.Intent == workload.CopiedCiphertext {
		victim := v.recent[v.Class].Load()
		if victim == nil {
			victim = v.Client.Seal(v.forge(), encryption) // Nobody has voted yet.
		}
		copied := *victim
		copied.Credential = credential.Key
		copied.Signature = credential.Signature
		copied.Root = v.Election.Blind.RootOf(credential.Signature)
		return &marked{Ballot: &copied}
	}
	ballot := v.Client.Seal(credential, encryption)
	if v.Intent.CastsValidBallot() {
		v.recent[v.Class].Store(ballot)
	}
	return &marked{ballot, marks}
}

// Spread turns marks for the contests of one class into marks for every contest of the election.
func Spread(e *election.Election, class int, own voter.Marks) voter.Marks {
	marks := make(voter.Marks, len(e.Contests))
	for i, contest := range e.Classes[class].Contests {
		marks[contest] = own[i]
	}
	return marks
}

func (v *visit) cast(ballot *marked, first int) bool {
	e := v.Election
	receipt, err := v.Client.Cast(v.ctx, ballot.Ballot, first%len(e.Intakes))
	waited := history.MillisOf(time.Since(v.moment) - v.Think)
	line := history.Ballot{Exchange: v.exchange(e.Encode(ballot.Ballot), receipt, err), Marks: ballot.marks}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err == nil && v.record.Wait == 0 {
		v.record.Wait = waited
	}
	v.record.AddBallot(line)
	return err == nil
}

func (v *visit) exchange(entry []byte, receipt *voter.Receipt, err error) history.Exchange {
	x := history.Exchange{Sent: tlog.RecordHash(entry), Answer: history.Accepted}
	if taken, ok := errors.AsType[*voter.TakenError](err); ok {
		x.Answer = history.Answer(election.Taken)
		receipt = taken.Earlier
	} else if refusal, ok := errors.AsType[*voter.Refusal](err); ok {
		x.Answer = history.Answer(refusal.Reason)
		if refusal.Reason == election.TooLate {
			x.LateAt = history.MillisOf(v.At + time.Since(v.moment))
		}
	} else if err != nil {
		x.Answer = history.Unanswered
	}
	if receipt != nil {
		x.Receipt = history.Receipt{Index: receipt.Index, Checkpoint: history.CheckpointOf(receipt.Checkpoint.Tree)}
	}
	return x
}
