package lease

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Few addresses, workloads and instants, so that events collide often.
var (
	someAddresses = []string{"10.0.0.1", "10.0.0.2", "::ffff:10.0.0.2", "10.0.0.2/32", "2001:db8::1", "10.0.0.0/24", "10.0.0.0/31", "0.0.0.0/0", "::/0"}
	someIPs       = []string{"10.0.0.1", "10.0.0.2", "192.0.2.1", "2001:db8::1"}
	someServices  = []string{"a", "b", "c"}
	someRoles     = []api.Role{"", "", "", "", "", "", api.RoleService, api.RoleProxy, api.RoleGateway}
	someLabels    = []string{"", "", "", "x", "y"}
	// The empty source is that of releases up to 0.2.0.
	someSources = []string{"", "s1", "s1", "s2", "s2", "s3"}
	east        = api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}}
)

var archiveSeeds = flag.Int("seeds", 40, "how many seeds to try through cuts and restarts")

const grain = 5 // Seconds between the instants at which events happen.

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// A trial sends random events to a table and to the model. Each draws its own mix, so
// that some have one busy address, no promises, or hardly a release.
type trial struct {
	*scenario
	rng       *rand.Rand
	m         model
	addresses []string
	sources   []string
	scopes    []api.Scope
	// Of ten events, these are releases; of ten acquires, these are until released.
	releases, promises int
	workloads          int
}

func newTrial(t *testing.T, seed, stream uint64) *trial {
	rng := rand.New(rand.NewPCG(seed, stream))
	tr := &trial{scenario: newScenario(t), rng: rng, scopes: []api.Scope{{}, east}[:1+rng.IntN(2)]}
	tr.releases, tr.promises, tr.workloads = 1+rng.IntN(5), pick(rng, []int{0, 2, 5, 10}), pick(rng, []int{1, 2, 10})
	for range pick(rng, []int{1, 1, 3, 8}) {
		tr.addresses = append(tr.addresses, pick(rng, someAddresses))
	}
	for range pick(rng, []int{1, 3, 3, 6}) {
		tr.sources = append(tr.sources, pick(rng, someSources))
	}
	return tr
}

func (t *trial) event(from, to int) api.Event {
	at := max(0, from+t.rng.IntN(to-from)) / grain * grain
	workload := fmt.Sprintf("%s-%d", pick(t.rng, someServices), t.rng.IntN(t.workloads))
	switch kind := t.rng.IntN(10); {
	case kind == 9:
		return routed(at, pick(t.rng, someServices), uint16(1+t.rng.IntN(2)), pick(t.rng, []string{"", "a", "b", "b"}))
	case kind < t.releases:
		return released(at, pick(t.rng, t.addresses), workload)
	}
	e := acquired(at, pick(t.rng, t.addresses), workload)
	e.Role = pick(t.rng, someRoles)
	if t.rng.IntN(8) == 0 {
		e.Service = api.Unattributed
	}
	return e
}

// sender picks who sends the next request.
func (t *trial) sender() { t.source, t.scope = pick(t.rng, t.sources), pick(t.rng, t.scopes) }

// dressed returns a copy of an event as the current source might send it.
func (t *trial) dressed(e api.Event) api.Event {
	e.UntilReleased, e.Name, e.Node = false, "", ""
	if e.Kind == api.Acquire && t.source != "" {
		e.UntilReleased, e.Name, e.Node = t.rng.IntN(10) < t.promises, pick(t.rng, someLabels), pick(t.rng, someLabels)
	}
	return e
}

// submit sends events, checks their verdicts, and gives the model those verdicts. So a
// late copy that is wrongly called harmless shows as a wrong owner.
func (t *trial) submit(events []api.Event) {
	verdicts := map[int]hop.Time{}
	for _, v := range t.send(events...).TooLate {
		verdicts[v.Index] = v.From
	}
	for i, e := range events {
		copied, got := newModelEvent(t.source, t.scope, e, t.at), max(verdicts[i], hop.At(e.Time))
		if must, may := t.m.verdicts(copied, t.fixed); got != must && got != may {
			t.Fatalf("%+v from %q counts from %d s, want %d or %d", e, t.source, got/second, must/second, may/second)
		}
		t.m.add(copied, got)
	}
}

// submitMixed sends recent events, ancient ones, and copies of earlier ones.
func (t *trial) submitMixed(now int) {
	t.sender()
	var events []api.Event
	for range t.rng.IntN(7) {
		e := t.event(now-30, now+15)
		if choice := t.rng.IntN(8); choice == 0 {
			e = t.event(now-120, now)
		} else if choice < 3 && len(t.m) > 0 {
			e = pick(t.rng, t.m[max(0, len(t.m)-pick(t.rng, []int{10, 40, 1000})):]).sent
		}
		events = append(events, t.dressed(e))
	}
	t.submit(events)
}

func (t *trial) retire(progress hop.Time) {
	source := pick(t.rng, t.sources)
	t.at++
	t.Retire(t.at, source, progress, t.fixed)
	t.m.retire(source, max(progress, t.fixed), t.at)
}

// wantSpans compares spans with the model at each instant from second from to second to.
func (t *trial) wantSpans(what any, spans []Span, from, to int, want func(at hop.Time) (Holder, bool)) {
	for i, s := range spans {
		if i == 0 && s.From != sec(from) || s.From >= sec(to) || i > 0 && (s.From <= spans[i-1].From || s.Party == spans[i-1].Party && s.Vacant == spans[i-1].Vacant) {
			t.Fatalf("%v: spans %v of [%d, %d) are not distinct and in order", what, spans, from, to)
		}
	}
	for at := sec(from); at < sec(to); at += sec(grain) {
		got := spanAt(spans, at)
		if h, vacant := want(at); t.Name(got.Party.Service()) != h.Service || got.Party.Role() != h.Role || got.Vacant != vacant {
			t.Fatalf("%v at %d s: got %s in %+v, want %+v", what, at/second, t.Name(got.Party.Service()), got, h)
		}
	}
}

func spanAt(spans []Span, at hop.Time) Span {
	for len(spans) > 1 && spans[1].From <= at {
		spans = spans[1:]
	}
	return Span{Party: spans[0].Party, Vacant: spans[0].Vacant}
}

// leased yields each address or range that the trial uses, with its model.
func (t *trial) leased(yield func(address.Address, model) bool) {
	for _, scope := range t.scopes {
		for _, text := range t.addresses {
			p := acquired(0, text, "").Range()
			if !yield(address.FromPrefix(t.Network(scope.Network), p), t.m.of(scope.Network, p)) {
				return
			}
		}
	}
}

// ips yields some IPs of each network, with the layers around them.
func (t *trial) ips(yield func(address.Address, []model) bool) {
	for _, scope := range t.scopes {
		for _, text := range someIPs {
			ip := netip.MustParseAddr(text)
			if !yield(address.From(t.Network(scope.Network), ip), t.m.around(scope.Network, ip)) {
				return
			}
		}
	}
}

// wantOwners compares every address's own spans, and every IP's owners, at position v.
func (t *trial) wantOwners(v Position, from, to int) {
	listed := slices.Collect(t.Addresses(v))
	for a, m := range t.leased {
		spans, err := t.Spans(nil, a, v, sec(from), sec(to))
		t.must(err)
		t.wantSpans(a, spans, from, to, func(at hop.Time) (Holder, bool) {
			h := m.own(at, v)
			if !isVacant(h) && at >= t.Horizon() && !slices.Contains(listed, a) {
				t.Fatalf("%s is held at %d s, and is not in %v", a, at/second, listed)
			}
			return h, isVacant(h)
		})
	}
	for a, sole := range t.SoleLeases(v) {
		sole.From = max(sole.From, t.Horizon())
		want := appendSpan([]Span{{From: t.Horizon(), Vacant: true}}, 0, sole)
		if got, err := t.Spans(nil, a, v, t.Horizon(), hop.Forever); err != nil || !slices.Equal(got, want) {
			t.Fatalf("%s has %v, %v, and not only %v", a, got, err, sole)
		}
	}
	ips := maps.Collect(t.ips)
	t.must(t.OwnersOf(slices.SortedFunc(maps.Keys(ips), address.Address.Compare), v, sec(from), sec(to), func(a address.Address, spans []Span) {
		t.wantSpans(a, spans, from, to, func(at hop.Time) (Holder, bool) { return modelOwner(ips[a], at, v), false })
		delete(ips, a)
	}))
	if len(ips) > 0 {
		t.Fatalf("%d IPs were left out", len(ips))
	}
}

// wantWhois compares the holders at one instant, and that each is the same span as
// in the IP's whole history.
func (t *trial) wantWhois(at hop.Time) {
	for a, layers := range t.ips {
		got, err := t.Holder(a, at)
		t.must(err)
		want := modelOwner(layers, at, newest)
		want.From, want.Until, want.Sources = got.From, got.Until, got.Sources
		if got != want {
			t.Fatalf("whois %s at %d s: got %+v, want %+v", a, at/second, got, want)
		}
		history, err := t.Holders(a, 0, hop.Forever)
		if t.must(err); !slices.Contains(history, got) {
			t.Fatalf("whois %s at %d s: %+v is not in %+v", a, at/second, got, history)
		}
		networks, err := t.NetworksOf(a.IP.Netip(), at)
		if t.must(err); !isVacant(want) && !slices.Contains(networks, t.NetworkName(a.Network)) {
			t.Fatalf("%s is held at %d s, and its network is not in %q", a, at/second, networks)
		}
	}
}

func (t *trial) wantRoutes(w hop.Window) {
	routes, count := t.Routes(w), 0
	for id := range t.Names().Len() {
		service := t.Name(hop.ServiceID(id))
		if got, want := routes.Role(hop.ServiceID(id)), t.m.role(service, w); got != want {
			t.Fatalf("role of %s in window %d: got %d, want %d", service, w, got, want)
		}
		for port := range uint16(3) {
			want := t.m.route(service, port, w.Start())
			later := t.m.route(service, port, w.Start()+sec(grain))
			got, ok := routes.backend(hop.ServiceID(id), port)
			if ok != (want != "" && want == later) || ok && t.Name(got) != want {
				t.Fatalf("%s:%d in window %d: got %s, want %q then %q", service, port, w, t.Name(got), want, later)
			}
			count += int(bit(ok))
		}
	}
	if all := slices.Collect(routes.All()); len(all) != count || !slices.IsSortedFunc(all, compareRoutes) {
		t.Fatalf("window %d lists %v, but has %d routes", w, all, count)
	}
}

// wantChanges checks that the changes cover every difference between two positions.
func (t *trial) wantChanges(u, v Position, to hop.Time) {
	changes := t.Changes(nil, u, v)
	if t.Changed(u, v) != (len(changes) > 0) || slices.ContainsFunc(changes, func(c Change) bool { return c.At <= u || c.At > v }) {
		t.Fatalf("changes in (%d, %d] are %v", u, v, changes)
	}
	for a := range t.leased {
		was, err := t.Spans(nil, a, u, 0, to)
		t.must(err)
		is, err := t.Spans(nil, a, v, 0, to)
		t.must(err)
		for at := hop.Time(0); at < to; at += sec(grain) {
			covers := func(c Change) bool { return c.Address == a && c.From <= at && at < c.Until }
			if spanAt(was, at) != spanAt(is, at) && !slices.ContainsFunc(changes, covers) {
				t.Fatalf("%s changed at %d s in (%d, %d], outside %v", a, at/second, u, v, changes)
			}
		}
	}
}

// fix moves the settled time, and checks the conflicts that it passes. Each must be two
// claims, and a lease that is until released and has an outsider for a rival must show.
func (t *trial) fix(before hop.Time) {
	if before <= t.fixed {
		return
	}
	conflicts := t.Conflicts(t.fixed, before)
	for _, c := range conflicts {
		m := t.m.of(c.Network, c.Prefix)
		for _, source := range c.Sources {
			claims := func(e *modelEvent) bool { return e.source == source || e.source == "" && source == unknownName }
			if c.From < t.fixed || c.To > before || m.own(c.From, newest).Reason != TwoClaims || !slices.ContainsFunc(m.holding(c.From, newest), claims) {
				t.Fatalf("%+v is no conflict of %s", c, source)
			}
		}
	}
	for at := t.fixed; at < before; at += sec(grain) {
		noted, must, may := slices.ContainsFunc(conflicts, func(c Conflict) bool { return c.From <= at && at < c.To }), false, false
		for _, m := range t.leased {
			holding := m.holding(at, newest)
			may = may || m.own(at, newest).Reason == TwoClaims
			must = must || len(holding) == 2 && holding[0].Workload != holding[1].Workload && holding[0].source != holding[1].source &&
				(holding[0].promised || holding[1].promised)
		}
		if must && !noted || noted && !may {
			t.Fatalf("at %d s the conflicts are %+v", at/second, conflicts)
		}
	}
	t.fixed = before
}

func TestOrderRepeatsAndBatchesNeverMatter(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(t, seed, 1)
			var sends []func()
			for range 12 {
				tr.sender()
				source, scope, events := tr.source, tr.scope, []api.Event(nil)
				for range tr.rng.IntN(8) {
					events = append(events, tr.dressed(tr.event(0, 60)))
				}
				send := func() {
					tr.source, tr.scope = source, scope
					tr.submit(events)
					tr.Routes(hop.Window(tr.rng.IntN(7))) // Leaves something in the cache to go stale.
				}
				sends = append(sends, slices.Repeat([]func(){send}, 1+tr.rng.IntN(2))...)
			}
			for _, i := range tr.rng.Perm(len(sends)) {
				sends[i]()
			}
			tr.wantOwners(newest, 0, 65)
			for w := range hop.Window(7) {
				tr.wantOwners(Position(tr.rng.IntN(len(sends))), int(w.Start()/second), int(w.End()/second))
				tr.wantRoutes(w)
				tr.wantWhois(w.Start())
			}
			tr.fix(sec(65))
		})
	}
}

func TestArchivingAndRestoringChangeNoAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(*archiveSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr, oldest := newTrial(t, seed, 2), Position(0)
			rng := tr.rng
			for now := 10; now < 300 || tr.cuts < mergeWidth && now < 2000; now += 10 {
				for range 1 + rng.IntN(2) {
					tr.submitMixed(now)
				}
				if rng.IntN(12) == 0 {
					tr.retire(sec(max(0, now-grain*rng.IntN(8))))
				}
				tr.fix(sec(now - 10*rng.IntN(4)))
				oldest = max(oldest, tr.at-min(tr.at, Position(rng.IntN(6))))
				tr.Archive(tr.fixed-sec(10*rng.IntN(3)), oldest)
				for more := true; more && rng.IntN(3) > 0; {
					more = tr.chore()
				}
				if rng.IntN(8) == 0 {
					tr.restart()
				}
				v, horizon := oldest+Position(rng.IntN(int(tr.at-oldest)+1)), int(tr.Horizon()/second)
				tr.wantOwners(v, horizon+grain*rng.IntN((now-horizon)/grain+1), now+20)
				tr.wantChanges(oldest, v, sec(now+20))
				past := rng.IntN(now) / grain * grain
				tr.wantOwners(v, past, past+20)
				tr.wantWhois(pick(rng, []hop.Time{sec(past), sec(now)}))
				tr.wantRoutes(pick(rng, []hop.Time{sec(past), sec(now)}).Window())
			}
			if tr.cuts < mergeWidth {
				t.Fatalf("only %d cuts, so nothing was merged", tr.cuts)
			}
			tr.wantOwners(newest, 0, int(tr.fixed/second))
		})
	}
}

// With few events to an instant and most of them in order, a history has many checkpoints.
func TestCheckpointsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(t, seed, 3)
			tr.addresses, tr.scopes = []string{"10.0.0.1"}, tr.scopes[:1]
			for now := 10; now < 600; now += grain {
				tr.sender()
				e := tr.event(now-pick(tr.rng, []int{1, 1, 1, 1, 20, 100}), now)
				if tr.rng.IntN(10) == 0 && len(tr.m) > 0 {
					e = pick(tr.rng, tr.m[max(0, len(tr.m)-20):]).sent
				}
				tr.submit([]api.Event{tr.dressed(e)})
				tr.fix(sec(now - 60))
				v, from := tr.at-min(tr.at, Position(tr.rng.IntN(20))), max(0, now-grain*tr.rng.IntN(20))
				tr.wantOwners(v, from, from+2*grain)
				tr.wantChanges(tr.at-1, tr.at, sec(now))
			}
			for _, h := range tr.store.list[0].histories {
				if len(h.checkpoints) > 1 {
					return
				}
			}
			t.Fatal("no checkpoint was made")
		})
	}
}
