package main

import (
	"testing"

	"hustings/internal/testkit/bugtest"
)

// These tests show what a club cannot tell if nothing that it can reach has seen the rest of its history.

func TestATwinThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "has started on two machines")
	c := startOneOfTwo(t)
	c.stop()
	c.run("", "rm -r stick")
	if c.starts() {
		t.Error("one folder has started on two machines")
	}
}

func TestAResultThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "towards a second result")
	c := putBackAfterTheResult(t)
	c.run("", "rm -r stick state")
	c.wantNoSecondCount()
}

func TestASnapshotThatLeftNoTraceIsNoticed(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "starts unasked")
	if goBackToASnapshot(t, "club state stick").starts() {
		t.Error("a snapshot starts unasked")
	}
}

func TestAWholeFolderNeedsNoAnchor(t *testing.T) {
	bugtest.Expect(t, "journal/a-club-without-its-anchor.md", "is taken for an old copy")
	c := startPlainClub(t, 3, true, "Leave this running")
	c.stop()
	c.run("", "rm -r state")
	if !c.starts() {
		t.Error("a whole folder is taken for an old copy")
	}
}
