package ledger

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestStateThatIsNotThisSourcesIsRefused(t *testing.T) {
	for content, want := range map[string]string{
		`{"version":7,"state":7}`:        "format version 7",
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
		for _, ts := range b.source.state.addresses {
			if b.source.state.Known != known || len(ts) != workloads {
				t.Fatalf("%d of %d bytes give %+v and %d tenancies", size, len(after), b.source.state.summary, len(ts))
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
	if kept := len(b.source.state.addresses); kept < len(holders) || kept > 5*len(holders) || info.Size() > 2*minLogBytes {
		t.Errorf("%d addresses are kept, in %d bytes", kept, info.Size())
	}
}
