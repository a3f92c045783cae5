package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/local"
)

const outagePort = 21200

// A sufferer is a region in which web fails to reach db. Calls to mail fail now and then, so that the judge logs checkpoints.
type sufferer struct {
	*rolled
	number       int
	began, since time.Time
	// mended ends the outage, and failed counts its flows.
	mended atomic.Bool
	failed atomic.Int64
	id     string
}

// startSufferers starts the program that $LEASEMAP_OLD names, with a region for each name.
func startSufferers(t *testing.T, port int, names ...string) (all []*sufferer) {
	old := os.Getenv("LEASEMAP_OLD")
	if old == "" {
		t.Skip("it needs LEASEMAP_OLD")
	}
	t.Parallel()
	start := time.Now().Truncate(window).Add(-10 * time.Minute)
	for i, name := range names {
		o := local.Options{Dir: t.TempDir(), Binary: old, Port: port + 200*i, Settings: map[string]string{"close-delay": "2s", "outage-pause": "5s"}}
		if name != "" {
			o.Settings["region"], o.Settings["region-ranges"] = name, netip.PrefixFrom(liveAddress(i, 0, 0), 16).String()
		}
		s := &sufferer{rolled: &rolled{cluster: openCluster(t, o, &record{Port: o.Port})}, number: i, began: start, since: start.Add(5 * time.Minute)}
		s.up()
		all = append(all, s)
	}
	for i, s := range all {
		if other := len(all) - 1 - i; other != i {
			s.eventually(func() error {
				return s.post(api.RegionsPath, api.RegionChange{Action: api.AddRegion, Name: names[other], At: all[other].Addrs()}, nil)
			})
		}
	}
	for _, s := range all {
		done := make(chan error, 1)
		go func() { done <- s.send(t.Context()) }()
		t.Cleanup(func() {
			if err := <-done; err != nil {
				t.Error(err)
			}
		})
	}
	return all
}

func (s *sufferer) name(service string) string { return fmt.Sprint(service, "-", s.number) }

func (s *sufferer) address(n int) netip.AddrPort {
	return netip.AddrPortFrom(liveAddress(s.number, 0, n), 80)
}

// send reports each second once it is over. The failed calls go to a new workload every window, whose lease is late.
func (s *sufferer) send(ctx context.Context) error {
	const web, mail, firstDB, late = 1, 2, 3, 5 * time.Second
	acquire := func(at time.Time, n int, service string) api.Event {
		return api.Event{Kind: api.Acquire, Time: at, Address: s.address(n).Addr(), Workload: fmt.Sprint(n), Service: s.name(service)}
	}
	dbAt := func(at time.Time) int { return firstDB + int(at.Sub(s.began)/window) }
	events, leased := []api.Event{acquire(s.began, web, "web"), acquire(s.began, mail, "mail")}, s.began
	for at, seq := s.began, uint64(1); ctx.Err() == nil; time.Sleep(time.Second / 4) {
		var flows []api.Flow
		var requests []api.Request
		for ; at.Add(time.Second).Before(time.Now()); at = at.Add(time.Second) {
			down := !at.Before(s.since) && !s.mended.Load()
			for range 10 {
				flows = append(flows, api.Flow{Time: at, Src: s.address(web), Dst: s.address(dbAt(at)), Failed: down},
					api.Flow{Time: at, Src: s.address(web), Dst: s.address(mail), Failed: at.After(s.since) && at.Unix()/10%6 == 0})
			}
			if down {
				s.failed.Add(10)
			}
			requests = append(requests, api.Request{Time: at, Src: s.address(mail), Dst: s.address(web), Backend: s.address(web), Sidecar: true, Status: 500})
		}
		for ; leased.Before(at.Add(-late)); leased = leased.Add(window) {
			events = append(events, acquire(leased, dbAt(leased), "db"))
		}
		if len(flows) == 0 {
			continue
		}
		// The log's first progress keeps every window open for the probe.
		err := cmp.Or(
			s.post("/v1/flows", api.FlowRequest{Source: "log", Run: "r", Seq: seq, Requests: requests, CompleteBefore: map[bool]time.Time{true: s.began, false: at}[seq == 1]}, nil),
			s.post("/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: seq, Flows: flows, WatchingSince: s.began, CompleteBefore: at}, nil),
			s.post("/v1/leases", api.LeaseRequest{Source: "scheduler", Events: events, CompleteBefore: at.Add(-late)}, nil))
		if err != nil && ctx.Err() == nil {
			return err
		}
		events, seq = nil, seq+1
	}
	return nil
}

// await waits until every node of a region has a fresh and whole answer with db's outage as wanted. Any other id is an error.
func (s *sufferer) await(asked *sufferer, wanted func(db api.Outage, all []api.Outage) bool) {
	s.t.Helper()
	for _, addr := range asked.Addrs() {
		node, q := s.connect(addr), client.Query{From: s.began, Limit: client.All}
		s.eventually(func() error {
			a, err := node.Outages(s.ctx(), q)
			own := slices.DeleteFunc(slices.Clone(a.Outages), func(o api.Outage) bool { return o.Service != s.name("db") })
			if err != nil || a.Stale || a.Partial || len(own) == 0 {
				return fmt.Errorf("%s has %+v, with %v: %w", addr, own, a.Warnings, err)
			}
			if s.id = cmp.Or(s.id, own[0].ID); len(own) > 1 || own[0].ID != s.id || !own[0].Since.Equal(s.since) {
				s.t.Fatalf("%s has %+v in place of %s", addr, own, s.id)
			}
			q.Callee = s.name("db")
			edges, err := node.Edges(s.ctx(), q)
			if q.Callee = ""; err != nil || edges.Partial || edges.TotalFailing == 0 || !wanted(own[0], a.Outages) {
				return fmt.Errorf("%s has %+v and %d failing callers, with %v: %w", addr, own, edges.TotalFailing, edges.Warnings, err)
			}
			return nil
		})
	}
}

// awaitPage wants the outage to have all calls that have failed so far.
func (s *sufferer) awaitPage(asked *sufferer) {
	s.t.Helper()
	failed := s.failed.Load()
	s.await(asked, func(db api.Outage, _ []api.Outage) bool { return db.Pages && db.Until.IsZero() && db.Failed >= failed })
}

// awaitCheckpoint waits until one has been logged that has windows from after a time.
func (s *sufferer) awaitCheckpoint(after time.Time) {
	s.t.Helper()
	time.Sleep(time.Until(after.Add(30 * time.Second))) // The rest of the wait is within patience.
	s.await(s, func(_ api.Outage, all []api.Outage) bool {
		return slices.ContainsFunc(all, func(o api.Outage) bool {
			return o.Service == s.name("mail") && o.State == api.OutageFinal && o.Until.After(after.Add(-30*time.Second))
		})
	})
}

func (s *sufferer) awaitEnd(asked ...*sufferer) {
	s.t.Helper()
	s.mended.Store(true)
	for _, region := range asked {
		s.await(region, func(db api.Outage, _ []api.Outage) bool {
			return db.State == api.OutageFinal && db.Failed == s.failed.Load()
		})
	}
}

func TestAnOutageGoesOnThroughAStopOfAllNodes(t *testing.T) {
	s := startSufferers(t, outagePort, "")[0]
	s.awaitCheckpoint(s.since.Add(time.Minute))
	s.awaitPage(s)
	for node := range s.Nodes() {
		s.stop(node)
	}
	s.options.Binary = today()
	s.check(must(local.Open(s.options)).Up(s.ctx()))
	s.awaitPage(s)
	s.raiseVersion()
	s.awaitCheckpoint(time.Now().Add(time.Minute)) // Rows by IP have begun by then.
	s.awaitPage(s)
	s.awaitEnd(s)
}

// East rolls forward, back and forward, and is finalized. West keeps the old program.
func TestAnOutageGoesOnThroughARoll(t *testing.T) {
	all := startSufferers(t, outagePort+400, "east", "west")
	east, west, old := all[0], all[1], os.Getenv("LEASEMAP_OLD")
	east.awaitCheckpoint(east.since.Add(time.Minute))
	awaitPages := func() {
		for _, s := range all {
			s.awaitPage(east)
			s.awaitPage(west)
		}
	}
	for round, program := range []string{today(), old, today()} {
		for node := range east.Nodes() {
			east.stop(node)
			east.start(node, program)
			awaitPages()
		}
		if round == 0 {
			east.awaitCheckpoint(time.Now().Add(30 * time.Second)) // The old program is to go on from it.
		}
	}
	east.raiseVersion()
	east.awaitCheckpoint(time.Now().Add(time.Minute))
	awaitPages()
	east.awaitEnd(all...)
}
