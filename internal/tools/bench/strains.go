package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/query/search/searchtest"
	"github.com/leasemap/leasemap/wire"
)

// names leases 4 million names, 20 a second, and has 20 people search them.
func (s *strainer) names(ctx context.Context) error {
	const people, searches, addresses, apart, mostRows = 20, 101, 10_000, 50 * time.Millisecond, 1000
	names := searchtest.Jobs(s.random, 40_000*s.Percent)
	start := time.Now().Add(-time.Duration(len(names))*apart - time.Hour)
	questions := make([]question, searches)
	var working errgroup.Group
	working.SetLimit(max(1, runtime.GOMAXPROCS(0)/2) + 1)
	working.Go(func() error {
		events := make([]api.Event, len(names))
		for i, name := range names {
			events[i] = acquire(start.Add(time.Duration(i)*apart), addressOf(i%addresses).Netip(), name, api.RoleService)
		}
		return s.lease(ctx, events, time.Now().Add(-time.Minute))
	})
	for i := range questions {
		typed := searchtest.Typed(s.random, names[s.random.IntN(len(names))])
		working.Go(func() error {
			first, total := searchtest.Find(names, typed, mostRows)
			kind, suggestions := "search", []string(nil)
			if total == 0 {
				kind, suggestions = "search with no match", searchtest.Suggest(names, typed)
				if len(suggestions) == 0 {
					suggestions = searchtest.SuggestByStart(names, typed)
				}
			}
			questions[i] = question{kind, func(ctx context.Context, c *client.Client) error {
				limit := 1 + int(time.Now().UnixMicro()%mostRows) // So that no two share an answer.
				a, err := c.Services(ctx, typed, limit)
				var found []string
				for _, service := range a.Services {
					found = append(found, service.Name)
				}
				return expect(err, nil, []any{typed, a.Total, a.Suggestions, found}, []any{typed, total, suggestions, first[:min(limit, len(first))]})
			}}
			return nil
		})
	}
	if err := working.Wait(); err != nil {
		return err
	}
	err := s.awaitAll(ctx, "the names", func(c *client.Client) bool {
		a, err := c.Services(ctx, "", 1)
		return err == nil && a.Total == len(names)
	})
	if err != nil {
		return err
	}
	return s.stage(ctx, people, questions)
}

const (
	scanners, scanned = 20, 10
	// The scan takes scanSeconds, and the last scanner calls the last gateway's port 1 twice.
	scanSeconds = 120
)

func scannerName(i int) string { return fmt.Sprintf("scanner-%02d", i) }
func gatewayName(i int) string { return fmt.Sprint("gateway-", i) }

// scan has 20 services call every port of 10 gateways. It asks while the windows are open,
// and again while they become final and are written to history.
func (s *strainer) scan(ctx context.Context) error {
	ports := math.MaxUint16 * s.Percent / 100
	start := time.Now().Add(-time.Hour).Truncate(10 * time.Minute)
	end := start.Add(scanSeconds * time.Second)
	var events []api.Event
	for _, i := range s.random.Perm(scanners) {
		events = append(events, acquire(start, addressOf(i).Netip(), scannerName(i), api.RoleService))
	}
	for _, i := range s.random.Perm(scanned) {
		events = append(events, acquire(start, addressOf(scanners+i).Netip(), gatewayName(i), api.RoleGateway))
	}
	if err := s.lease(ctx, events, start); err != nil {
		return err
	}
	order := s.random.Perm(ports)
	second := func(n int) time.Time { return start.Add(time.Duration(n) * time.Second) }
	err := s.load(ctx, scanners, scanSeconds, func(round int) time.Time { return second(round + 1) }, func(probe, round int) (flows []wire.Flow) {
		call := func(gateway, port int) {
			flows = append(flows, wire.Flow{Time: second(round).UnixNano(), Src: addressOf(probe), Dst: addressOf(scanners + gateway), SrcPort: 1, DstPort: uint16(port)})
		}
		for gateway := range scanned {
			for n := round * ports / scanSeconds; n < (round+1)*ports/scanSeconds; n++ {
				call(gateway, 1+order[(n+7919*(probe*scanned+gateway))%ports])
			}
		}
		if probe == scanners-1 && round == 0 {
			call(scanned-1, 1)
		}
		return flows
	}, func(int) error { return nil })
	if err != nil {
		return err
	}
	loaded, all := time.Now(), client.Query{From: start, To: end}
	err = s.awaitAll(ctx, "the scan to be counted", func(c *client.Client) bool {
		a, err := c.Edges(ctx, client.Query{Callee: scannerName(0), From: start, To: end})
		return err == nil && a.AsOf.After(loaded)
	})
	if err != nil {
		return err
	}
	if err := s.stage(ctx, 1, scanQuestions("open", all, ports)); err != nil {
		return err
	}
	if err := s.lease(ctx, nil, start.Add(20*time.Minute)); err != nil {
		return err
	}
	if err := s.stage(ctx, 1, scanQuestions("sealing", all, ports)); err != nil {
		return err
	}
	if err := s.awaitFinal(ctx, end); err != nil {
		return err
	}
	return s.stage(ctx, 1, scanQuestions("final", all, ports))
}

// awaitFinal waits until the windows are final, and the nodes have written them to history.
func (s *strainer) awaitFinal(ctx context.Context, end time.Time) error {
	err := s.awaitAll(ctx, "the windows to be final", func(c *client.Client) bool {
		status, err := c.Status(ctx)
		return err == nil && !status.FinalBefore.Before(end)
	})
	return cmp.Or(err, s.awaitRest(ctx))
}

// scanQuestions are about the whole scan, about its first gateway and about its first scanner.
func scanQuestions(stage string, all client.Query, ports int) []question {
	gateway, scanner, one := all, all, all
	gateway.Callee, scanner.Caller, one.Limit = gatewayName(0), scannerName(0), 1
	hops := func(q client.Query, total int, twice int) func(context.Context, *client.Client) error {
		var want []string
		if twice > 0 {
			want = append(want, fmt.Sprint(scannerName(scanners-1), gatewayName(scanned-1), 1, 2))
		}
		for n := 0; len(want) < max(q.Limit, api.DefaultLimit*(1-q.Limit)); n++ {
			if caller, callee := 0, n/ports; q.Callee == "" {
				want = append(want, fmt.Sprint(scannerName(caller), gatewayName(callee), 1+n%ports, 1))
			} else {
				want = append(want, fmt.Sprint(scannerName(callee), q.Callee, 1+n%ports, 1))
			}
		}
		return func(ctx context.Context, c *client.Client) error {
			a, err := c.Hops(ctx, q)
			var got []string
			for _, h := range a.Hops {
				got = append(got, fmt.Sprint(h.Caller, h.Callee, h.Port, h.Flows))
			}
			return expect(err, &a.Coverage, []any{a.Total, a.Flows, got}, []any{total, total + twice, want})
		}
	}
	edges := func(q client.Query, total, twice int) func(context.Context, *client.Client) error {
		return func(ctx context.Context, c *client.Client) error {
			a, err := c.Edges(ctx, q)
			odd := slices.DeleteFunc(slices.Clone(a.Edges), func(e api.Edge) bool { return e.Unresolved && e.Flows == int64(ports) })
			return expect(err, &a.Coverage, []any{len(a.Edges), a.Flows, len(odd)}, []any{total, total*ports + twice, twice})
		}
	}
	questions := []question{
		{"hops, limit 1", hops(one, scanners*scanned*ports, 1)},
		{"all edges", edges(all, scanners*scanned, 1)},
		{"hops into a gateway", hops(gateway, scanners*ports, 0)},
		{"hops", hops(all, scanners*scanned*ports, 1)},
		{"hops of a scanner", hops(scanner, scanned*ports, 0)},
		{"callers of a gateway", edges(gateway, scanners, 0)},
		{"changes", func(ctx context.Context, c *client.Client) error {
			q := all
			q.From = all.To.Add(-time.Minute)
			a, err := c.Changes(ctx, q) // The second minute is like the first.
			d := a.Doubtful
			return expect(err, &a.Coverage, a.TotalNew+a.TotalVanished+a.TotalChanged+d.TotalNew+d.TotalVanished+d.TotalChanged, 0)
		}},
		{"blast radius", func(ctx context.Context, c *client.Client) error {
			a, err := c.Blast(ctx, gateway.Callee, all)
			return expect(err, &a.Coverage, len(a.Confirmed)+len(a.Doubtful), scanners)
		}},
		{"series", func(ctx context.Context, c *client.Client) error {
			a, err := c.Series(ctx, gateway)
			var flows int64
			for _, p := range a.Points {
				flows += p.Flows
			}
			return expect(err, &a.Coverage, []any{a.Total, flows}, []any{scanners, scanners * ports})
		}},
	}
	for i := range questions {
		questions[i].kind = stage + ": " + questions[i].kind
	}
	return questions
}

// series has 216,000 services call one in every hour of a week, and asks for their series.
func (s *strainer) series(ctx context.Context) error {
	const hours, probes, shown, callee = 7 * 24, 8, 20, "ledger"
	callers := 2160 * s.Percent
	start := time.Now().Add(-(hours + 2) * time.Hour).Truncate(time.Hour)
	hour := func(n int) time.Time { return start.Add(time.Duration(n) * time.Hour) }
	name := func(caller int) string { return fmt.Sprintf("tenant-%06d", caller) }
	events := []api.Event{acquire(start, addressOf(callers).Netip(), callee, api.RoleService)}
	for _, i := range s.random.Perm(callers) {
		events = append(events, acquire(start, addressOf(i).Netip(), name(i), api.RoleService))
	}
	// The first callers are the busiest, each by one flow an hour.
	calls := func(caller, hour int) int { return 1 + max(0, shown-caller) + hour%3*min(1, max(0, shown-caller)) }
	if err := s.lease(ctx, events, start); err != nil {
		return err
	}
	err := s.load(ctx, probes, hours, func(round int) time.Time { return hour(round + 1) }, func(probe, round int) (flows []wire.Flow) {
		for caller := probe; caller < callers; caller += probes {
			for range calls(caller, round) {
				flows = append(flows, wire.Flow{Time: hour(round).UnixNano(), Src: addressOf(caller), Dst: addressOf(callers), SrcPort: 1, DstPort: 1})
			}
		}
		return flows
	}, func(round int) error { return s.lease(ctx, nil, hour(round+1)) })
	if err != nil {
		return err
	}
	if err := s.awaitFinal(ctx, hour(hours-1).Add(time.Second)); err != nil {
		return err
	}
	points, series := make([]int64, hours), make([]api.Series, shown)
	for caller := range callers {
		for h := range hours {
			if points[h] += int64(calls(caller, h)); caller < shown {
				own := &series[caller]
				own.Caller, own.Callee, own.Flows, own.Failed = name(caller), callee, append(own.Flows, int64(calls(caller, h))), append(own.Failed, 0)
			}
		}
	}
	return s.stage(ctx, 1, []question{{"series of 7 days", func(ctx context.Context, c *client.Client) error {
		a, err := c.Series(ctx, client.Query{Callee: callee, From: start, To: hour(hours), Points: hours})
		var got []int64
		for _, p := range a.Points {
			got = append(got, p.Flows)
		}
		return expect(err, &a.Coverage, []any{a.Total, got, a.Series}, []any{callers, points, series})
	}}})
}

// awaitRest waits until the nodes use under half a core in all.
func (s *strainer) awaitRest(ctx context.Context) error {
	return await(ctx, "the cluster to rest", func() bool {
		s.meter.read(ctx)
		before, _ := s.meter.totals()
		wait.For(ctx, time.Second)
		s.meter.read(ctx)
		after, _ := s.meter.totals()
		return after-before < 0.5
	})
}
