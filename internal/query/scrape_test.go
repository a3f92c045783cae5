package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func stopped() time.Time { return querytest.Now }

// scrape waits for the answer, which a timer may bring.
func scrape(t *testing.T, cfg Config) *api.OutagesAnswer {
	t.Helper()
	e, answers := New(cfg), make(chan *api.OutagesAnswer, 1)
	e.Paging(e.Begin(0, nil), func(a *api.OutagesAnswer, _ *api.Error) { answers <- a })
	return <-answers
}

func pagesOf(a *api.OutagesAnswer) (services []string) {
	for _, o := range a.Outages {
		if o.Pages {
			services = append(services, o.Service)
		}
	}
	return services
}

// hung is a node whose shards never answer.
type hung struct{ *querytest.Node }

func (hung) ReadShard(int, shard.Question, func(shard.Part, error)) {}

func TestAScrapeWaitsForNoShard(t *testing.T) {
	n := newShop()
	n.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 7200, 0, "web")}
	a := scrape(t, Config{Node: hung{n}, Host: n, Now: stopped})
	want(t, []any{pagesOf(a), a.Stale, a.Partial}, "[[checkout] false false]")

	n.Control.Fleet.LateFlows = 1 // Only a shard knows whether they are this relay's.
	n.Records = append(n.Records, recorded("search", outage.Unrelayed, 600, 0, "gw"))
	n.Records[1].Victims[0].Relay = true
	a = scrape(t, Config{Node: hung{n}, Host: n, Now: stopped})
	want(t, []any{pagesOf(a), a.Partial}, "[[search checkout] true]")
}

// halfDead has a peer that answers heartbeats and no question. Its clock runs only while that is waited for.
type halfDead struct {
	*twoRegions
	waited time.Duration
}

func (f *halfDead) now() time.Time { return querytest.Now.Add(f.waited) }

func (f *halfDead) Ask(_ string, _ *Request, left func() bool, done func(*Share, error)) {
	for !left() {
		f.waited += 100 * time.Millisecond
	}
	done(nil, context.Canceled)
}

func TestARegionThatAnswersOnlyHeartbeatsKeepsBackNoPageOrAnswer(t *testing.T) {
	f := &halfDead{twoRegions: newTwoRegions()}
	f.east.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 7200, 0, "web")}
	cfg := Config{Node: f.east, Host: f.east, Fleet: f, Now: f.now}
	a := scrape(t, cfg)
	want(t, []any{pagesOf(a), a.Partial, f.waited}, "[[checkout] true 1.6s]")

	e := New(cfg)
	budget := e.Begin(0, nil)
	edges := ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(EdgeFilter{Filter: Filter{Callee: "checkout", Budget: budget}}, done)
	})
	if budget.Refusal() != nil || !edges.Partial || len(edges.Failing) == 0 {
		t.Errorf("the answer has %d failing rows and %v, and its budget %v", len(edges.Failing), edges.Warnings, budget.Refusal())
	}
}

func TestAnOldOutageBringsNoneOfItsServicesMonthAlong(t *testing.T) {
	n := newShop()
	for seconds := 3600; seconds < 28*86400; seconds += 7200 {
		n.Records = append(n.Records, recorded("checkout", outage.Errors, seconds, seconds-10, "web"))
	}
	n.Records = append(n.Records, recorded("checkout", outage.FailedFlows, 14*86400, 0, "cart"))
	e := engineOf(n)
	p, _ := e.plan(shard.Edges, Filter{Range: Range{Since: time.Minute}})
	e.readIncidents(p, func(r *reading, _ []*incident) { want(t, len(r.outages), "1") })
}

func TestASelectionGivesEachIncidentAllItsRecords(t *testing.T) {
	const now = hop.Window(100_000)
	longest := hop.Window(0)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var records []outage.Record
		for _, kind := range []outage.Kind{outage.FailedFlows, outage.Refused, outage.Errors} {
			for at := now - 3000 + hop.Window(random.IntN(90)); at < now; at += hop.Window(1 + random.IntN(40)) {
				o := outage.Outage{Kind: kind, Since: at, Found: at}
				at += hop.Window(1 + random.IntN(120))
				o.Until, o.Closed = at, at+3
				records = append(records, outage.Record{Service: "db", Outage: o, Final: true})
			}
		}
		view, all := judge.NewView(judge.Need{}, records), func(*outage.Record) bool { return true }
		ranked := func(s *Selection) (found []outage.Ranked) {
			for _, o := range s.pick(view, all) {
				found = append(found, outage.Ranked{Record: o})
			}
			return found
		}
		latest := func(s *Selection) (lines []string) {
			for _, in := range incidentsOf(ranked(s)) {
				if in.until > now {
					lines, longest = append(lines, fmt.Sprint(in.id(), len(in.records))), max(longest, now-in.since)
				}
			}
			return lines
		}
		first := &Selection{From: now, To: now + 1}
		got, whole := latest(first.around(ranked(first), func(*outage.Ranked) bool { return true })), latest(&Selection{Services: []string{"db"}})
		if !slices.Equal(got, whole) {
			t.Fatalf("seed %d: the incidents are %v, and with all records %v", seed, got, whole)
		}
	}
	if longest < 2*joinReach {
		t.Errorf("no chain of records was longer than %d windows", longest)
	}
}

func TestTheScrapeIsWholeSoonAfterARegionIsRebuilt(t *testing.T) {
	f := newTwoRegions()
	f.east.Control.Regions.Peers[0].LostBefore = ago(60)
	cfg := Config{Node: f.east, Host: f.east, Fleet: f, Now: stopped}
	want(t, []bool{scrape(t, cfg).Partial, outagesOf(t, New(cfg), lasting(time.Hour)).Partial}, "[false true]")
}
