package main

import (
	"net"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestADrainDoesNotBelieveANodeThatIsOutOfTouch(t *testing.T) {
	status := func(leader string, copies int) any {
		return api.Status{Nodes: []api.NodeStatus{{Name: "old", Up: true, Copies: copies}}, Groups: []api.GroupStatus{{Name: "roster", Leader: leader}}}
	}
	restarted := api.Status{Nodes: []api.NodeStatus{{Name: "old", Up: true}}} // It lists no group until it runs.
	var to []string
	for _, script := range [][]any{{restarted}, {status("", 0)}, {status("b", 2), status("b", 0)}} {
		server := httptest.NewServer(&scriptedNode{answers: map[string][]any{"/v1/status": script}, queries: map[string]url.Values{}})
		defer server.Close()
		to = append(to, server.Listener.Addr().String())
	}
	_, out, err := runAgainst(t, nil, "nodes", "drain", "old", "--to", strings.Join(to, ","))
	if err != nil || !strings.Contains(out, "Copies left on old: 2\nold holds no copies") {
		t.Errorf("ended with %v after:\n%s", err, out)
	}
}

func TestARestoreOntoABusyPortWritesNothing(t *testing.T) {
	s := planSite(t, 3).up()
	archive, dir := filepath.Join(t.TempDir(), "backup.tar"), t.TempDir()
	if out, err := s.run("backup", archive, "--to", s.Addr(0)); err != nil {
		t.Fatal(out)
	}
	_, port, _ := net.SplitHostPort(s.Addr(0))
	if out, err := s.run("restore", archive, "--dir", dir, "--port", port); err == nil || !strings.Contains(out, "another --port") {
		t.Fatalf("ended with %v after:\n%s", err, out)
	}
	if written := must(filepath.Glob(filepath.Join(dir, "*"))); len(written) > 0 {
		t.Errorf("it left %v", written)
	}
}
