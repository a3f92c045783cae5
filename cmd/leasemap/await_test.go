package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAListThatIsGoneStopsOnlyAFounderWithNoData(t *testing.T) {
	o := &serveOptions{data: t.TempDir(), awaitFlows: "@" + filepath.Join(t.TempDir(), "gone")}
	o.create = true
	if _, err := o.awaited(); err == nil {
		t.Error("a cluster is founded without its list")
	}
	if err := os.WriteFile(filepath.Join(o.data, "identity"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if expected, err := o.awaited(); err != nil || expected.Unread == nil {
		t.Errorf("a later start gets %+v and %v", expected, err)
	}
}
