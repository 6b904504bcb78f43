package board

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/testkit/electiontest"
)

// A front of a later release has another page, so it copies the election's from a replica.
func TestAWipedReplicaFetchesTheElectionsPageFromAnother(t *testing.T) {
	t.Parallel()
	page := []byte("the page of an earlier release")
	c := newCluster(t, electiontest.Config{Replicas: 3, Edit: func(m *election.Manifest) { m.Page = sha256.Sum256(page) }}, Options{})
	supplies := func() bool {
		got, err := c.get(0, "/"+site.FilePath(sha256.Sum256(page)))
		return err == nil && string(got) == string(page)
	}
	c.stop(0, 1, 2)
	c.check(os.WriteFile(filepath.Join(c.replicas[0].dir, site.PageFile), []byte("damaged"), 0o600))
	c.start(0)
	if supplies() {
		t.Fatal("a replica supplies a page that it does not have")
	}
	c.stop(0)
	c.check(os.WriteFile(filepath.Join(c.replicas[2].dir, site.PageFile), page, 0o600))
	c.replace(0, "")
	c.start(0, 2)
	c.eventually("the wiped replica supplies the page", supplies)
	c.stop(0, 2)
	c.start(0)
	c.eventually("it supplies the page by itself", supplies)
	if root, _ := c.get(0, "/"); string(root) == string(page) {
		t.Error("a replica is a host of the voting page")
	}
}

func TestAReplicaWithoutTheElectionsPageIsNotHealthy(t *testing.T) {
	t.Parallel()
	page := []byte("the page of an earlier release")
	c := openPoll(t, electiontest.Config{Replicas: 1, Edit: func(m *election.Manifest) { m.Page = sha256.Sum256(page) }}, Options{})
	c.audit()
	c.eventually("its health says what to do", func() bool {
		_, err := c.get(0, "/healthz")
		return err != nil && strings.Contains(err.Error(), site.PageFile)
	})
	c.stop(0)
	c.check(os.WriteFile(filepath.Join(c.replicas[0].dir, site.PageFile), page, 0o600))
	c.start(0)
	c.eventually("it is healthy", func() bool {
		_, err := c.get(0, "/healthz")
		return err == nil
	})
}
