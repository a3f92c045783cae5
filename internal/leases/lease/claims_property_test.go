package lease

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A claimTrial sends arbitrary claims and events to a table, and to a recomputation.
type claimTrial struct {
	*trial
	progress hop.Time
	taken    []func(*recompute.Map)
}

var claimedRanges = []string{"10.0.0.1", "10.0.0.1", "10.0.0.2", "10.0.0.0/24"}

func (t *claimTrial) instant(from, to int) time.Time {
	return sec(max(1, (from+t.rng.IntN(to-from))/grain) * grain).UTC()
}

func (t *claimTrial) randomClaim(now int) api.Claim {
	c := api.Claim{Service: "edge", Port: 443, Backend: pick(t.rng, []string{"", "a", "a", "a", "b"}), ID: pick(t.rng, someLabels)}
	if t.rng.IntN(6) > 0 {
		c = api.Claim{
			Address: acquired(0, pick(t.rng, claimedRanges), "").Range(), Workload: fmt.Sprint("w-", t.rng.IntN(t.workloads)), ID: c.ID,
			Service: pick(t.rng, someServices[:2]), Yields: pick(t.rng, []api.Yield{"", api.YieldMeanwhile, api.YieldForGood}),
		}
	}
	times := []time.Time{t.instant(now-150, now), t.instant(now-50, now+20), t.instant(now-50, now+20), t.instant(now-50, now+20), t.instant(now-50, now+60)}
	slices.SortFunc(times, time.Time.Compare)
	c.Since, c.Possible, c.Sure = times[0], api.Period{From: times[1], Until: times[4]}, api.Period{From: times[2], Until: times[3]}
	switch t.rng.IntN(8) {
	case 0:
		c.Possible, c.Sure = api.Period{}, api.Period{}
	case 1:
		c.Sure = api.Period{}
	case 2, 3:
		c.Possible, c.Sure.Until = api.Period{}, time.Time{}
	}
	c.Since = pick(t.rng, []time.Time{{}, c.Since, c.Sure.From})
	return c
}

func (t *claimTrial) sendClaims(now int, listed Resync) {
	source, fixed, claims := t.source, t.fixed.UTC(), []api.Claim(nil)
	for range t.rng.IntN(3) {
		claims = append(claims, t.randomClaim(now))
	}
	batch, _ := t.claim(claims...)
	t.ListClaims(listed, &batch)
	t.taken = append(t.taken, func(m *recompute.Map) {
		for _, c := range claims {
			m.AddClaimFrom(source, api.Scope{}, c, fixed)
		}
	})
}

func (t *claimTrial) sendEvent(now int, sent *[]api.Event) {
	e := t.event(now-60, now+15)
	if len(*sent) > 0 && t.rng.IntN(3) == 0 {
		e = pick(t.rng, *sent)
	}
	*sent = append(*sent, e)
	if e = t.dressed(e); e.Kind == api.Route {
		e.Service, e.Port = "edge", 443
	} else if e.Role = ""; e.Kind == api.Acquire && t.rng.IntN(2) == 0 {
		e.End, e.Sighted = e.Time.Add(time.Duration(1+t.rng.IntN(16))*grain*time.Second), t.rng.IntN(2) == 0
	}
	t.send(e)
	source, fixed := t.source, t.fixed.UTC()
	t.taken = append(t.taken, func(m *recompute.Map) { m.AddEventFrom(source, api.Scope{}, e, fixed) })
}

func (t *claimTrial) step(now int, sent *[]api.Event) {
	t.source = pick(t.rng, []string{"s1", "s2", "s3"})
	t.progress = max(t.progress, hop.At(t.instant(now-30, now)))
	source, fixed, progress := t.source, t.fixed.UTC(), t.progress.UTC()
	switch t.rng.IntN(12) {
	case 0:
		t.at++
		t.Retire(t.at, source, hop.At(progress), t.fixed)
		t.taken = append(t.taken, func(m *recompute.Map) { m.Retire(source, progress, fixed) })
	case 1:
		listed := Resync{}
		t.taken = append(t.taken, func(m *recompute.Map) { m.OpenEpoch(source) })
		t.sendClaims(now, listed)
		t.EndUnlisted(t.at, source, listed, hop.At(progress), sec(now), t.fixed)
		t.taken = append(t.taken, func(m *recompute.Map) { m.EndResync(source, progress, sec(now).UTC(), fixed) })
	case 2:
		t.at++
		t.Unvouch(t.at, slices.DeleteFunc([]string{"s1", "s2", "s3"}, func(s string) bool { return s == source }), t.fixed)
		t.taken = append(t.taken, func(m *recompute.Map) { m.Unvouch(source, fixed) })
	case 3, 4, 5:
		t.sendEvent(now, sent)
	default:
		t.sendClaims(now, Resync{})
	}
}

// owners returns the owner of each IP at each instant before a second, and each window's backend.
func (t *claimTrial) owners(before int) map[string]string {
	found := map[string]string{}
	// Each read has fewer of the archive's files than the one before.
	for _, from := range []hop.Time{0, hop.Time(t.rng.Int64N(int64(t.Horizon()) + 1)), t.Horizon()} {
		t.must(t.OwnersOf([]address.Address{shared(someIPs[0]), shared(someIPs[1])}, newest, from, sec(before), func(a address.Address, spans []Span) {
			for at := before - grain; sec(at) >= from; at -= grain {
				found[fmt.Sprint(a.IP.Netip(), " at ", at)] = t.Name(spanAt(spans, sec(at)).Party.Service())
			}
		}))
	}
	for at := 0; at < before; at += 10 {
		edge, _ := t.Service("edge")
		if backend, ok := t.Routes(sec(at).Window()).backend(edge, 443); ok {
			found[fmt.Sprint("route at ", at)] = t.Name(backend)
		}
	}
	return found
}

func (t *claimTrial) recomputed(before int) map[string]string {
	m, found := recompute.New(), map[string]string{}
	gateway := acquired(0, "192.0.2.1", "edge-1")
	gateway.Role = api.RoleGateway
	m.AddEvent(gateway, time.Time{})
	for _, tell := range t.taken {
		tell(m)
	}
	for at := 0; at < before; at += grain {
		for _, ip := range someIPs[:2] {
			found[fmt.Sprint(ip, " at ", at)] = api.Unattributed
			if claims := m.Claims("", netip.MustParseAddr(ip), sec(at).UTC()); len(claims) == 1 {
				found[fmt.Sprint(ip, " at ", at)] = claims[0].Service
			}
		}
		m.AddFlow(api.Flow{Time: sec(at).UTC(), Src: netip.MustParseAddrPort("192.0.2.2:5000"), Dst: netip.MustParseAddrPort("192.0.2.1:443")})
	}
	for _, w := range m.Result() {
		for e := range w.Edges {
			if e.Callee != "edge" {
				found[fmt.Sprint("route at ", w.Start.Unix())] = e.Callee
			}
		}
	}
	return found
}

func (t *claimTrial) wantSame(what string, got, want map[string]string) {
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) {
		if got[key] != want[key] {
			t.Fatalf("%s is %q, and %s %q", key, got[key], what, want[key])
		}
	}
}

func TestClaimsEqualARecomputationThroughCutsAndRestarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	seeds := map[uint64]bool{166: true, 770: true, 960: true} // Each of these has found a bug.
	for seed := range uint64(*archiveSeeds) {
		seeds[seed] = true
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr, sent := claimTrial{trial: newTrial(t, seed, 4)}, []api.Event(nil)
			tr.addresses, tr.scopes, tr.fixed = claimedRanges, tr.scopes[:1], sec(10)
			for now, oldest := 20, Position(0); now < 300; now += 10 {
				fixed, position := int(tr.fixed/second), tr.at
				settled := tr.owners(fixed)
				for range 1 + tr.rng.IntN(3) {
					tr.step(now, &sent)
				}
				tr.fixed, oldest = max(tr.fixed, sec(now-10*tr.rng.IntN(4))), max(oldest, position-min(position, Position(tr.rng.IntN(3))))
				tr.Archive(tr.fixed-sec(10*tr.rng.IntN(3)), oldest)
				for more := true; more && tr.rng.IntN(3) > 0; {
					more = tr.chore()
				}
				if tr.rng.IntN(8) == 0 {
					tr.restart()
				}
				tr.wantChanges(position, tr.at, sec(now+60))
				tr.wantSame("as it was fixed it was", tr.owners(fixed), settled)
				tr.wantSame("recomputed it is", tr.owners(now+30), tr.recomputed(now+30))
			}
		})
	}
}
