package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func TestStateThatIsNotThisSourcesIsRefused(t *testing.T) {
	for content, want := range map[string]string{
		`{"version":4,"state":7}`:        "format version 4",
		`{"version":1,"source":"other"}`: `belongs to the source "other"`,
		`{"version":1,"sour`:             "damaged",
		`{"version":2}`:                  logFile,
	} {
		dir := t.TempDir()
		rig.Check(t, os.WriteFile(filepath.Join(dir, headerFile), []byte(content), 0o600))
		if _, err := open(Config{Dir: dir, Source: "test"}, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", content, err, want)
		}
	}
}

// The ledger of release 0.2.0, which is also that of 0.1.0, wrote the directory after
// snapshots at 90 s and 100 s. The first one's events were acknowledged.
func TestDirectoryOfVersion1OpensWhole(t *testing.T) {
	b := newBench(t)
	var acknowledged []api.Event
	data, err := os.ReadFile("testdata/version1/acknowledged.json")
	rig.Check(t, err)
	rig.Check(t, json.Unmarshal(data, &acknowledged))
	_, err = b.Recorder.Client.NewLeaseSource("kubernetes").Send(t.Context(), acknowledged, second(80))
	rig.Check(t, err)
	rig.Check(t, os.CopyFS(b.Dir, os.DirFS("testdata/version1/dir")))

	at := func(name string, last int) *Holder { return holder(name).at(fmt.Sprint("10.0.0.", last), Assigned) }
	dead := at("dead", 6)
	dead.Service, dead.Unsure = "fallback", true
	b.routes = map[Listener]Backend{{"edge", 443}: {"cart", 8080}}
	for now := 200.0; now < 204; now++ {
		b.restart()
		b.see(now, at("cart", 1).started(0), at("job", 3).started(0).finished(50), at("stale", 4).started(0), at("search", 4).started(40),
			at("restarting", 5).started(61), dead, at("right", 7), at("unsent", 8).started(95))
	}
	for last, want := range map[int]string{1: "cart", 2: nobody, 3: nobody, 4: "search", 5: "restarting", 6: "dead", 7: "right", 8: "unsent"} {
		got := b.Owner(fmt.Sprint("10.0.0.", last), second(203))
		if got.Service != want || want != nobody && (!got.UntilReleased || got.Name != want+"-0") {
			t.Errorf("10.0.0.%d belongs to %+v, want %s with its name, until it is released", last, got, want)
		}
	}
	b.wantAt("", "10.0.0.1", "cart", 1, 95, 150)
	b.wantAt("", "10.0.0.2", "gone", 99)
	b.wantAt("", "10.0.0.8", "unsent", 96)
	if kept, removed := b.Route("edge", 443, second(203)), b.Route("edge", 80, second(203)); !kept.Time.Equal(second(90)) || removed.Backend != "" {
		t.Errorf("the routes are %+v and %+v", kept, removed)
	}
	for _, r := range b.Requests() {
		if r.Source != "kubernetes" {
			t.Fatalf("the source is now named %s", r.Source)
		}
	}
	if header, _ := os.ReadFile(filepath.Join(b.Dir, headerFile)); string(header) != "{\"version\": 3}\n" {
		t.Errorf("the header is %s", header)
	}
}

func TestLogOpensAtItsLastWholeRound(t *testing.T) {
	b := newBench(t)
	path := filepath.Join(b.Dir, logFile)
	b.see(10, holder("cart").started(0))
	before, err := os.ReadFile(path)
	rig.Check(t, err)
	b.see(20, holder("search").started(15))
	after, err := os.ReadFile(path)
	rig.Check(t, err)
	for size := len(before); size <= len(after); size++ {
		rig.Check(t, os.WriteFile(path, after[:size], 0o600))
		b.restart()
		known, workloads := mark(10), 1
		if size == len(after) {
			known, workloads = mark(20), 2
		}
		for _, ts := range b.source.book.addresses {
			if b.source.book.Known != known || len(ts) != workloads {
				t.Fatalf("%d of %d bytes give %+v and %d tenancies", size, len(after), b.source.book.summary, len(ts))
			}
		}
	}
	rig.Check(t, os.WriteFile(path, bytes.Replace(after, []byte(`"tenancies":[`), []byte("\x00"), 1), 0o600))
	if _, err := open(b.Config, nil); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("damage before a commit gives %v", err)
	}
}

func TestDirectoryAndBookStaySmallUnderChurn(t *testing.T) {
	b := newBench(t)
	holders := make([]*Holder, 200)
	for now := 1.0; now < 150; now += 5 {
		for i := range holders {
			holders[i] = holder(fmt.Sprint(now, "-", i)).at(fmt.Sprintf("10.0.%d.%d", int(now), i), Assigned).started(now - 1)
		}
		b.see(now, holders...)
	}
	b.restart()
	info, err := os.Stat(filepath.Join(b.Dir, logFile))
	rig.Check(t, err)
	if kept := len(b.source.book.addresses); kept < len(holders) || kept > 5*len(holders) || info.Size() > 2*minLogBytes {
		t.Errorf("%d addresses are kept, in %d bytes", kept, info.Size())
	}
}
