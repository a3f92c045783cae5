package shard

import (
	"bytes"
	"io"
	"os"
	"path"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/history"
)

// Release 0.2.0 wrote the files in testdata. In each of the windows 1, 3, 50, 61 and 70, cart
// called checkout 1,000 times the window's number. Search called it once, and that number of
// times through the gateway. The proxy called payments twice.
func TestWhatAnOlderReleaseStoredIsReadAndRolledUpWithNewRows(t *testing.T) {
	stored := func(name string) []byte { return must(os.ReadFile(path.Join("testdata/0.2.0", name))) }
	s := newScenario(t, Config{})
	s.route(1, gatewayID, 443, checkout, 80)
	must(0, s.a.Restore(bytes.NewReader(stored("snapshot"))))
	for f := range s.a.state.Load().catalog.All() {
		must(0, platform.WriteAtomic(s.a.env.FS(), path.Join(s.a.Dir(), f.Name()), func(w io.Writer) error {
			_, err := w.Write(stored(f.Name()))
			return err
		}))
	}
	s.a.Apply(0, stored("step")) // It gives window 70's calls to payments, and 2^40 more to search.
	s.last.Number = 9
	s.a.Apply(0, append(s.last.AppendHeader(nil), stored("deltas")...)) // A logged move gives one back.
	s.step(hop.Delta{Window: day + 71, Rows: countedRows(hopCounts{direct(cart, checkout): {Flows: 1, Failed: 1}})})

	s.advance(day+72, day+72)
	s.wantEdges(s.read(callersOf(checkout, day+2, day+4)).Edges,
		"cart > checkout 3000 confirmed", "search > checkout 1 confirmed", "search > gateway > checkout 3 confirmed")
	s.wantEdges(s.read(callersOf(payments, day, day+6)).Late, "cart > proxy > payments 4")
	if e := s.read(callersOf(checkout, day, day+history.TenMinutes)).Edges[0]; e.Flows != 54_000 || e.First != day+1 || e.Last != day+50 {
		t.Fatalf("the old roll-up has %+v", e)
	}
	s.advance(day+3*history.Day, day+3*history.Day)
	s.wantEdges(s.read(callersOf(checkout, day, day+history.Day)).Edges,
		"cart > checkout 115002 failed=1 in 71..71 confirmed", "search > checkout 5 confirmed",
		"search > gateway > checkout 1099511627961 confirmed", "payments > checkout 69999 confirmed")
}
