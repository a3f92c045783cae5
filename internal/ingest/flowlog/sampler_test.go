package flowlog

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A tenancy is a lease table in which one service owns every address.
type tenancy struct {
	*takeover
	view    control.View
	owner   hop.ServiceID
	changes []lease.Change
	lookups int
}

func (c *tenancy) View() (*control.View, join.Leases) { return &c.view, c }

func (c *tenancy) Spans(dst []lease.Span, _ address.Address, _ lease.Position, from, _ hop.Time) ([]lease.Span, error) {
	c.lookups++
	return append(dst, lease.Span{From: from, Party: hop.NewParty(c.owner, hop.Plain)}), nil
}

func (c *tenancy) EachChange(u, v lease.Position) iter.Seq[lease.Change] {
	var dst []lease.Change
	if u == v {
		return slices.Values(dst)
	}
	return slices.Values(c.changes)
}

func TestSearchesShareAJoinerWhileItsLeasesCanBeKeptCurrent(t *testing.T) {
	c := &tenancy{takeover: takeOver(t), view: control.View{Position: 30, FixedBefore: at(0), FinalBefore: at(-10)}, owner: 1}
	s := &sampler{cfg: Config{Env: c, Cluster: c}, reader: entryReader{group: c}, executor: c.Env.NewExecutor("sample")}
	blocks := c.machine.state.clone().Blocks
	search := func(what string, wantLookups int) {
		t.Helper()
		party, found := hop.NewParty(c.owner, hop.Plain), 0
		request := codec.Append(nil, join.SampleQuery{Hops: []hop.Key{hop.NewKey(party, party, 0)}, To: at(10), Limit: 10})
		c.lookups = 0
		for range 4 { // They queue.
			s.serve(blocks, false, request, func(reply []byte, err error) {
				var samples join.Samples
				if err == nil && codec.Decode(reply, &samples) == nil {
					found += len(samples.Flows)
				}
			})
		}
		if c.world.Run(time.Second); found != 4*3 || c.lookups != wantLookups {
			t.Fatalf("%s: %d samples from %d lookups, want 12 from %d", what, found, c.lookups, wantLookups)
		}
	}
	search("at first", 1)
	search("again", 0)
	c.owner, c.view.Position, c.changes = 2, 31, []lease.Change{{At: 31, Until: hop.Forever}}
	search("after a late lease", 1)
	c.owner, c.view.Position, c.changes = 3, 32, nil
	c.view.FixedBefore, c.view.FinalBefore = at(600), at(600)
	search("after one that is already archived", 1)
	if c.world.Run(keepJoinerFor); s.kept != nil {
		t.Fatal("an idle sampler keeps its joiner")
	}
}
