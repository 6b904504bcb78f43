package results

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

// A record before version 6 has no entry for a risk, and its folder may hold no further file. So its index page keeps them.

const maxIndexSize = 256 << 20

var keptRisks = regexp.MustCompile(`data-risks="([0-9a-f]+)"`)

// KeptRisks returns the risks in the form that ReadRisks takes back.
func (s *summary) KeptRisks() (string, error) {
	data, err := json.Marshal(s.Risks)
	return hex.EncodeToString(data), err
}

// ReadRisks returns the risks that the index page of a record's folder states, if it has one. Nothing proves them.
func ReadRisks(dir string) (risks []election.Risk, err error) {
	path := filepath.Join(dir, record.IndexFile)
	page, err := durable.ReadFile(path, maxIndexSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	found := keptRisks.FindSubmatch(page)
	if found == nil {
		return nil, nil
	}
	data, err := hex.DecodeString(string(found[1]))
	if err == nil {
		err = json.Unmarshal(data, &risks)
	}
	if err == nil && slices.ContainsFunc(risks, func(risk election.Risk) bool { return risk.Party.Role == "" }) {
		err = errors.New("a risk names no party")
	}
	if err != nil {
		return nil, fmt.Errorf("%s tells of risks that operators accepted, and is damaged there: %w", path, err)
	}
	return risks, nil
}
