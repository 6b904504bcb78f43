package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/zone"
)

const fetchTimeout = 30 * time.Second

// FetchElection gets the manifest from a host's URL. identity is the
// election's hash or fingerprint, as a voter's letter gives it. It is all that
// the voter trusts, so it must not come from that server.
func FetchElection(ctx context.Context, url, identity string, allowInsecure bool) (*Election, error) {
	e, err := fetchHead(ctx, url, identity, allowInsecure)
	if err != nil || !e.checked.IsPartial() {
		return e, err
	}
	manifest, err := fetch(ctx, url, "file/"+e.checked.ManifestHash().String(), election.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	if e, err = loadNamed(manifest, e.ID.String(), allowInsecure); err == nil && e.checked.IsPartial() {
		return nil, errors.New("the host gives the manifest's head for the whole")
	}
	return e, err
}

// fetchHead is FetchElection for a caller that can do with the head, which members' hosts give for the manifest.
func fetchHead(ctx context.Context, url, identity string, allowInsecure bool) (*Election, error) {
	manifest, err := fetch(ctx, url, record.ManifestFile, election.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	return loadNamed(manifest, identity, allowInsecure)
}

func loadNamed(head []byte, identity string, allowInsecure bool) (*Election, error) {
	e, err := election.LoadHead(head, allowInsecure)
	if err == nil {
		err = e.CheckIdentity(identity)
	}
	if err != nil {
		return nil, err
	}
	return newElection(e), nil
}

// FetchNetwork gets the address book from a host's URL. If Election.CheckNetwork refuses
// it, ask another host.
func FetchNetwork(ctx context.Context, url string) (*Network, error) {
	data, err := fetch(ctx, url, "network", addressbook.MaxNetworkSize)
	if err != nil {
		return nil, err
	}
	return LoadNetwork(data)
}

// Wording returns what the ballot paper now says, after the officer's withdrawals and
// corrections. An empty language is the manifest's own. The first call after Start goes by that answer.
func (c *Client) Wording(ctx context.Context, language string) (*Wording, error) {
	if !c.start.shown.Swap(true) && !c.e.HasSheets() { // That answer has no class's own changes.
		known, err := c.noteList(c.start.Poll)
		if err == nil {
			return c.wording(known.entries, language), nil
		}
	}
	known, err := c.askForNews(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetch the changes to the ballot paper: %w", err)
	}
	return c.wording(known.entries, language), nil
}

// FewBallots returns the number of ballots in the emptiest box of the client's class, and whether that is so few that the
// result may show how its members voted. It is one node's word. The request does not name the slot.
func (c *Client) FewBallots(ctx context.Context) (ballots int, few bool, err error) {
	byClass, given := fewBallotsIn(&c.start.Start)
	if !given {
		brief, err := boardapi.Get(ctx, c.fronts, fmt.Sprintf("/start?%s=%s%s", remote.ElectionQuery, c.e.ID, c.classQuery()), frontapi.MaxStartSize, frontapi.ParseStart)
		if err == nil { // Otherwise the replicas are asked.
			byClass, given = fewBallotsIn(brief)
		}
	}
	if given {
		ballots, few = byClass[c.Class().Index]
		return ballots, few, nil
	}
	thin, err := c.board.ThinBoxes(ctx)
	if err != nil {
		return 0, false, fmt.Errorf("ask how many members have voted: %w", quoted{err})
	}
	for _, box := range thin {
		if slices.Contains(box.Classes, c.Class().Index) && (!few || box.Ballots < ballots) {
			ballots = box.Ballots
			few = true
		}
	}
	return ballots, few, nil
}

func fetch(ctx context.Context, url, path string, limit int64) ([]byte, error) {
	client := NewHTTPClient()
	defer client.CloseIdleConnections()
	return fetchBy(ctx, client, url, path, limit)
}

func fetchBy(ctx context.Context, client *http.Client, url, path string, limit int64) ([]byte, error) {
	data, err := remote.Call(ctx, client, strings.TrimRight(url, "/")+"/"+path, nil, limit, fetchTimeout)
	if err != nil {
		return nil, fmt.Errorf("fetch the %s: %w", path, quoted{err})
	}
	return data, nil
}

// quoted is an error whose text may hold a server's words.
type quoted struct{ error }

func (q quoted) Error() string { return printable(q.error.Error()) }

func (q quoted) Unwrap() error { return q.error }

// CheckReceipt verifies a ballot's receipt, which may have been printed or mailed
// and may have other text around it. It needs no network.
func CheckReceipt(e *Election, text []byte) (*Receipt, *Ballot, error) {
	receipt, err := record.NewVerifier(e.checked).Receipt(record.FindReceipt(text))
	if err != nil {
		return nil, nil, err
	}
	ballot, err := BallotOf(e, receipt)
	return receipt, ballot, err
}

// ReceiptFile returns a ballot's receipt below a heading for its voter, with today's date. No signature covers the heading.
// The words are those that the voting page saves in English, so that the page recognises the file.
func ReceiptFile(e *Election, receipt *Receipt) ([]byte, error) {
	ballot, err := BallotOf(e, receipt)
	if err != nil {
		return nil, err
	}
	today := time.Now().In(zone.Location(e.checked.TimeZone)).Format(time.DateOnly)
	return fmt.Appendf(nil, "%s\nElection reference: %s\nBallot reference: %s\nDate: %s\n\n"+
		"Your ballot is saved\nA receipt proves that a ballot is saved. It does not show the vote.\n\n%s",
		e.Title, e.checked.Fingerprint(), Fingerprint(ballot.Ciphertext), today, receipt.Text()), nil
}

// BallotOf returns the ballot that a checked receipt is for.
func BallotOf(e *Election, receipt *Receipt) (*Ballot, error) {
	entry, err := e.checked.Parse(receipt.Entry)
	if err != nil {
		return nil, err
	}
	ballot, ok := entry.(*Ballot)
	if !ok {
		return nil, fmt.Errorf("the receipt is for a %s entry, not for a ballot", entry.Kind())
	}
	return ballot, nil
}

// FindReceipt asks the ballot side for the receipt of a credential's ballot. No
// node can prove that there is none, so an error does not show that.
func (c *Client) FindReceipt(ctx context.Context, credential CredentialKey) (*Receipt, error) {
	return c.ballots.Ballot(ctx, credential)
}

// CheckCodes returns a *Refusal if a majority of groups say that the codes' slot is not on the roll, or that
// one of them has been replaced, and no other says that they are current. It does not check their secrets.
func (c *Client) CheckCodes(ctx context.Context, codes []Code) error {
	if err := c.checkCodes(codes); err != nil {
		return err
	}
	var refusal atomic.Pointer[Refusal]
	read := func(data []byte) (status boardapi.SlotStatus, err error) {
		replaced := func(code Code) bool {
			return code.Registrar < len(status.Versions) && code.Version < status.Versions[code.Registrar]
		}
		switch err := json.Unmarshal(data, &status); {
		case err != nil:
			return status, err
		case !status.OnRoll || status.Struck:
			refusal.Store(&Refusal{Reason: NotOnRoll, Message: "these codes are not on the roll"})
		case slices.ContainsFunc(codes, replaced):
			refusal.Store(&Refusal{Reason: OldCode, Message: "one of these codes has been replaced"})
		case c.e.IsClub() && status.CodeKey != nil && len(codes) == 1 && !slices.Equal(status.CodeKey, c.e.CodeKeys(codes)[0][:]):
			refusal.Store(&Refusal{Reason: OldCode, Message: "this code no longer works, as happens if the club has gone on from a copy"})
		default:
			return status, nil
		}
		return status, remote.Problemf(remote.NotFound, "the node's roll does not have these codes")
	}
	_, err := askClaimSide(ctx, c.connection, func(side *boardapi.Client) (boardapi.SlotStatus, error) {
		return boardapi.Get(ctx, side, fmt.Sprint("/slot/", codes[0].Slot), boardapi.MaxSlotSize, read)
	})
	if errors.Is(err, boardapi.ErrNone) && refusal.Load() != nil {
		return refusal.Load()
	}
	return err
}

// TakesPaper reports whether members may return a paper ballot.
func (c *Client) TakesPaper() bool { return c.e.TakesPaper() }

// HasPaper reports whether every registrar has marked a roll slot for a paper ballot, which they do only after the close.
// It is false once the papers have been given up. The request does not name the slot.
func (c *Client) HasPaper(ctx context.Context, slot int) (bool, error) {
	if !c.e.TakesPaper() {
		return false, nil
	}
	entries, err := c.board.AllEntries(ctx, election.KindMarks, election.KindUnseal)
	if err != nil {
		return false, fmt.Errorf("look for a paper ballot: %w", err)
	}
	return c.e.NewPaperTrail(entries).IsMarked(slot), nil
}

// FindClaim returns the receipt for a roll slot's claim. Nothing can prove that
// there is none, so it returns nil only if a majority of groups say so and no
// other shows one.
func (c *Client) FindClaim(ctx context.Context, slot int) (*Receipt, error) {
	receipt, err := askClaimSide(ctx, c.connection, func(side *boardapi.Client) (*Receipt, error) { return side.Claim(ctx, slot) })
	if errors.Is(err, boardapi.ErrNone) {
		return nil, nil
	}
	return receipt, err
}
