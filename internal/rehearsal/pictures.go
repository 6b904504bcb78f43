package rehearsal

import (
	"crypto/sha256"
	"path/filepath"

	"hustings/internal/party/officer"
	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
)

// addPictures gives a photograph to each candidate who should have one, and then the election a logo, if it has
// room. It shrinks them as an officer's would be, and stores them where the officer's commands look.
func (p *Plan) addPictures(m *election.Manifest) error {
	var places []*election.Hash
	_, contests := p.workload.Ballot()
	for i, c := range contests {
		for j := range m.Contests[i].Candidates {
			if c.Photos {
				places = append(places, &m.Contests[i].Candidates[j].Photo)
			}
		}
	}
	if len(places) == 0 {
		return nil
	}
	if len(places) < election.MaxImages {
		places = append(places, &m.Logo)
	}
	if err := durable.MkdirAll(p.path(officer.ImagesFolder), 0o700); err != nil {
		return err
	}
	return parallel.Ranges(len(places), 1, func(i, _ int) error {
		shrink := picture.Photo
		if places[i] == &m.Logo {
			shrink = picture.Logo
		}
		file, err := p.workload.Photo(i)
		if err == nil {
			file, err = shrink(file)
		}
		if err != nil {
			return err
		}
		*places[i] = sha256.Sum256(file)
		return durable.WriteFile(filepath.Join(p.path(officer.ImagesFolder), places[i].String()), file, 0o600)
	})
}

// Describe returns a manifest with a workload's classes and contests alone, and keeps its pictures in a folder for officer.PostImages.
func Describe(w *workload.Workload, dir string) (m election.Manifest, err error) {
	m.ClassList, m.Contests = ballotOf(w)
	err = (&Plan{dir: dir, workload: w}).addPictures(&m)
	return m, err
}
