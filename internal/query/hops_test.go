package query

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// limiting is a node whose shards each list the first of their hops, and those asked for whole.
type limiting struct {
	*querytest.Node
	hops [][]shard.Hop // By shard, the busiest first.
}

func (n limiting) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.Node.ReadShard(i, q, func(p shard.Part, err error) {
		for rank, h := range n.hops[i] {
			p.Parties = append(p.Parties, h.Key.Caller(), h.Key.Callee())
			if rank < q.Limit || slices.Contains(q.Whole, h.Key.Caller().Service()) {
				p.Hops = append(p.Hops, h)
			} else {
				p.Unlisted.Hops++
				p.Unlisted.Count(h.Key, h.Flows)
			}
		}
		done(p, err)
	})
}

func TestAHopThatIsFirstInNoShardCanBeFirstInAll(t *testing.T) {
	n := limiting{Node: querytest.New(2, "cart", "search", "mesh", "checkout")}
	from := func(caller string, role hop.Role, flows int64) shard.Hop {
		h := shard.Hop{Key: hop.NewKey(hop.NewParty(n.ID(caller), role), hop.NewParty(n.ID("checkout"), hop.Plain), 0)}
		h.Flows = flows
		return h
	}
	n.hops = [][]shard.Hop{
		{from("cart", hop.Plain, 5), from("mesh", hop.Plain, 4)},
		{from("search", hop.Plain, 6), from("mesh", hop.Gateway, 3)},
	}
	e := New(Config{Node: n, Host: n})
	a := ask(t, func(done func(*api.HopsAnswer, *api.Error)) { e.Hops(Filter{Limit: 1}, done) })
	want(t, []any{a.Total, a.Flows, len(a.Hops), a.Hops[0].Caller, a.Hops[0].Flows}, "[3 18 1 mesh 7]")
}

func TestWhatNoShardCouldReadIsNotBlamedOnFlowLogs(t *testing.T) {
	n := newShop()
	for i := range n.Parts {
		n.Parts[i].Down = errors.New("too many reads are waiting")
	}
	a := ask(t, func(done func(*api.SeriesAnswer, *api.Error)) {
		engineOf(n).Series(Filter{Callee: "checkout"}, DefaultPoints, done)
	})
	want(t, []any{a.Partial, a.Stale, codes(a.Warnings)}, "[true true [partial leases_pending]]")
}

// stopping is a node that loses its lease table once that has been read so many times.
type stopping struct {
	*querytest.Node
	reads *int
}

func (n stopping) Leases() *lease.Table {
	if *n.reads--; *n.reads < 0 {
		return nil
	}
	return n.Table
}

func TestANodeMayLoseItsLeasesDuringAQuestion(t *testing.T) {
	for reads, suggested := range []string{"[]", "[checkout]"} {
		engine := func() *Engine {
			n := stopping{newShop(), new(reads)}
			return New(Config{Node: n, Host: n})
		}
		edges := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
			engine().Edges(EdgeFilter{Filter: Filter{Callee: "chekout"}}, done)
		})
		want(t, edges.Suggestions, suggested)
		want(t, engine().Services("chekout", 0).Suggestions, suggested)
		if _, refusal := engine().Whois(Address{IP: netip.MustParseAddr("10.0.0.1")}, querytest.Now); (refusal != nil) != (reads == 0) {
			t.Errorf("whois with %d reads of the table: %v", reads, refusal)
		}
	}
}

// edgeless is a node whose shards answer about hops, and then fail.
type edgeless struct{ *querytest.Node }

func (n edgeless) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	if q.Kind == shard.Edges {
		done(shard.Part{}, errors.New("it has stopped"))
		return
	}
	n.Node.ReadShard(i, q, done)
}

func TestNoHopIsFinalInAnAnswerThatItsLastReadLeftPartial(t *testing.T) {
	n := edgeless{newShop()}
	n.Add(0, ago(200), 9, "cart", "web")
	a := ask(t, func(done func(*api.HopsAnswer, *api.Error)) {
		New(Config{Node: n, Host: n}).Hops(Filter{Caller: "cart"}, done)
	})
	want(t, []bool{a.Partial, a.Hops[0].Provisional}, "[true true]")
}
