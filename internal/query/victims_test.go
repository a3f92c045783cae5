package query

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAKnownCallerThatIsRejectedAtAFrontIsNoGhost(t *testing.T) {
	n := newShop()
	n.Lease(api.Event{Kind: api.Route, Time: ago(7200).UTC(), Service: "lb", Port: 80, Backend: "checkout"})
	n.Add(0, ago(900), 10, "cart", "checkout")
	n.Add(1, ago(10), 10, "cart", "lb").Fail(10)
	n.Add(1, ago(10), 10, "web", "lb").Fail(10)
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []any{a.TotalOngoing, a.TotalFailingUnconfirmed, a.Failing[0].Caller, a.Failing[0].Confirmed}, "[1 1 cart true]")
}

func TestARelayIsConfirmedAsAnEdgeIs(t *testing.T) {
	n := newShop()
	n.Add(0, ago(900), 10, "lb", "checkout").Relay = true
	n.Add(0, ago(10), 20, "lb", "checkout").Relay = true
	n.Add(0, ago(10), 10, "gw", "checkout").Relay = true
	a := edgesOf(t, n, Filter{Callee: "checkout"})
	want(t, []bool{a.Relays[0].Confirmed, a.Relays[1].Confirmed}, "[true false]")
}

func TestTheLastFailureOfALongComparisonIsExact(t *testing.T) {
	n := newShop()
	steady(n, "cart", 14030, 14010, 10, 10)
	a := changesOf(t, n, Filter{Range: Range{Since: 4 * time.Hour}})
	want(t, a.Failing[0].LastFailed.Sub(querytest.Now), "-3h53m30s")
}

func relayed(n *querytest.Node, at int, flows int64, caller, callee string) *querytest.Row {
	row := n.Add(0, ago(at), flows, caller, callee)
	row.Relay = true
	return row
}

func giveRole(n *querytest.Node, service string, role api.Role) {
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(7000).UTC(), Address: netip.MustParseAddr("10.9.0.1"), Workload: "role", Service: service, Role: role})
}

func TestAProxysRefusalsAreForTheBackendBeforeThem(t *testing.T) {
	n := newShop()
	giveRole(n, "lb", api.RoleProxy)
	for at, backend := range map[int]string{280: "checkout", 240: "search", 150: "checkout"} {
		n.Add(0, ago(at), 10, "web", "lb", backend)
		relayed(n, at, 10, "lb", backend)
	}
	refused := n.Add(0, ago(200), 10, "web", "lb")
	refused.Unresolved = true
	refused.Fail(10)
	want(t, []int{edgesOf(t, n, Filter{Callee: "search"}).TotalFailing, edgesOf(t, n, Filter{Callee: "checkout"}).TotalFailing}, "[1 0]")
}

func TestACallerThatSkippedAnOutageIsNotBehindIt(t *testing.T) {
	n := newShop()
	for _, at := range []int{880, 600, 320, 40} {
		n.Add(0, ago(at), 10, "search", "gw", "checkout")
	}
	n.Add(0, ago(480), 10, "web", "gw", "checkout")
	relayed(n, 480, 10, "gw", "checkout").Fail(10)
	want(t, edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: 15 * time.Minute}}).Failing[0].Behind, "[web]")
}

func TestAServiceThatIsPartlyAGatewayKeepsItsCallersAndItsRate(t *testing.T) {
	n := newShop()
	giveRole(n, "cart", api.RoleGateway)
	for _, at := range []int{500, 200} {
		n.Add(0, ago(at), 300, "cart", "checkout")
		relayed(n, at, 100, "cart", "checkout")
	}
	n.Add(0, ago(200), 10, "web", "cart")
	n.Add(0, ago(900), 10, "search", "cart")
	var got []string
	for _, d := range blastOf(t, n, Filter{Callee: "checkout"}).Ranked.Services {
		got = append(got, d.Service+" "+string(d.Certainty))
	}
	want(t, got, "[cart confirmed web confirmed search quiet]")
	a := changesOf(t, n, Filter{Callee: "checkout"})
	want(t, a.TotalNew+a.TotalChanged+a.Doubtful.TotalNew+a.Doubtful.TotalChanged, "0")
}

type countingNode struct {
	*querytest.Node
	reads int
}

func (n *countingNode) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	n.reads++
	n.Node.ReadShard(i, q, done)
}

func TestFrontsWithNoFailuresShareOneReading(t *testing.T) {
	n := &countingNode{Node: newShop()}
	for i := range 200 {
		n.Lease(api.Event{Kind: api.Route, Time: ago(3000 - 10*i).UTC(), Service: fmt.Sprint("front-", i), Port: 80, Backend: "checkout"})
	}
	n.Add(0, ago(200), 10, "cart", "front-7").Fail(10)
	e := New(Config{Node: n, Host: n, Now: func() time.Time { return querytest.Now }})
	a := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(EdgeFilter{Filter: Filter{Callee: "checkout", Range: Range{Since: time.Hour}}}, done)
	})
	if a.TotalFailing != 1 || n.reads > 10*len(n.Parts) {
		t.Errorf("%d rows took %d reads", a.TotalFailing, n.reads)
	}
}

func TestAProxysRefusalsAreListedThoughItLeadsOnLaterInTheRange(t *testing.T) {
	n := newShop()
	giveRole(n, "lb", api.RoleProxy)
	for _, at := range []int{600, 150} {
		n.Add(0, ago(at), 10, "web", "lb", "checkout")
		relayed(n, at, 10, "lb", "checkout")
	}
	refused := n.Add(0, ago(200), 10, "web", "lb")
	refused.Unresolved = true
	refused.Fail(10)
	want(t, edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: 5 * time.Minute}}).TotalFailing, "1")
}

func TestACallerThatSkippedManyOutagesIsBehindNone(t *testing.T) {
	const outages = 2*maxPieces + 5
	names := []string{"job", "web", "gw"}
	for i := range outages {
		names = append(names, fmt.Sprint("db-", i))
	}
	n := querytest.New(1, names...)
	for i, db := range names[3:] {
		n.Add(0, ago(2000), 10, "job", "gw", db)
		n.Add(0, ago(40), 10, "job", "gw", db)
		n.Add(0, ago(400+10*i), 10, "web", "gw", db)
		relayed(n, 400+10*i, 10, "gw", db).Fail(10)
	}
	rows := edgesOf(t, n, Filter{Range: Range{Since: time.Hour}}).Failing
	want(t, len(rows), fmt.Sprint(outages))
	for _, row := range rows {
		want(t, row.Behind, "[web]")
	}
}
