package bench

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/fleet/fleettest"
	"github.com/leasemap/leasemap/wire"
)

// plantedRegion returns a region of two nodes. It has one batch for each of some windows, which are final if it has ended.
func plantedRegion(t *testing.T, ended bool, windows ...hop.Window) panel {
	cluster := fleettest.Start(t)
	for i, w := range windows {
		flow := wire.Flow{Time: int64(w.Start()), Src: wire.AddrFrom(netip.MustParseAddr("10.0.0.1")), Dst: wire.AddrFrom(netip.MustParseAddr("10.0.0.2"))}
		h := wire.Header{Source: "probe", Run: "a", Seq: uint64(i + 1), Last: ended && i == len(windows)-1}
		cluster.Take(t, new(wire.Encoder).Append(nil, h, []wire.Flow{flow, flow, flow}))
	}
	nodes, err := Target{Nodes: []string{cluster.Addr, cluster.Addr}, Transport: client.HTTP}.panel(false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(nodes.close)
	return nodes
}

func TestTheCheckFindsALostOrDoubledBatchInAnyRegion(t *testing.T) {
	const w hop.Window = 170_000_000
	batch := fleet.DigestOf(
		[]api.Hop{{Caller: api.Unattributed, Callee: api.Unattributed, Flows: 3}}, []api.Edge{{Caller: api.Unattributed, Callee: api.Unattributed, Flows: 3}}, nil)
	two := batch.Plus(batch)
	for _, c := range []struct {
		name       string
		east, west []hop.Window
		want       string
	}{
		{"as sent", []hop.Window{w, w + 1, w + 2}, []hop.Window{w, w + 1, w + 2}, ""},
		{"lost", []hop.Window{w, w + 1, w + 2}, []hop.Window{w, w + 2}, windowName(w+1) + ": hops have 3 flows, not 6"},
		{"doubled", []hop.Window{w, w + 1, w + 2, w + 2}, []hop.Window{w, w + 1, w + 2}, windowName(w+2) + ": hops have 9 flows, not 6"},
		{"one of each", []hop.Window{w, w, w + 1, w + 2}, []hop.Window{w, w + 2}, windowName(w) + ": hops have 9 flows, not 6"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var log bytes.Buffer
			checker := checker{
				regions: map[string]panel{"east": plantedRegion(t, true, c.east...), "west": plantedRegion(t, true, c.west...)},
				real:    func(api.Edge) bool { return true }, truth: fleet.Truth{w: two, w + 1: two, w + 2: two}, patience: time.Hour, log: &log,
			}
			check, err := checker.checkAll(t.Context(), w)
			wrong := strings.Join(check.Wrong, "\n")
			if err != nil || check.Windows != 3 || (wrong == "") != (c.want == "") || !strings.HasPrefix(wrong, c.want) {
				t.Errorf("got %+v and %v, want %q", check, err, c.want)
			}
			if strings.Count(log.String(), " of 3: ") != 3 {
				t.Errorf("it said:\n%s", &log)
			}
		})
	}
}

func TestTheCheckGivesUpOnARegionThatNeverEnds(t *testing.T) {
	const w hop.Window = 170_000_000
	c := checker{regions: map[string]panel{"east": plantedRegion(t, false, w)}, truth: fleet.Truth{w: {}, w + 9: {}}, patience: time.Second / 2, log: new(bytes.Buffer)}
	if check, err := c.checkAll(t.Context(), w); check.Windows != 0 || err == nil || !strings.Contains(err.Error(), "of east: none could be read") {
		t.Errorf("got %+v and %v", check, err)
	}
}
