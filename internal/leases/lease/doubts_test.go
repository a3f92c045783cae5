package lease

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// modelScope is the rule for one source, written obviously.
type modelScope struct {
	parts []modelPart
	// fixed counts while the source is passed over.
	passedOver      bool
	fixed, progress hop.Time
	leased          map[netip.Prefix]bool
}

// A modelPart with no prefix has every address.
type modelPart struct {
	prefix         netip.Prefix
	whole          bool
	from, leavesAt hop.Time
}

func (p modelPart) around(o netip.Prefix) bool {
	return !p.prefix.IsValid() || p.prefix.Bits() <= o.Bits() && p.prefix.Contains(o.Addr())
}

func (m *modelScope) from(o netip.Prefix, inside bool, fixedBefore hop.Time) hop.Time {
	for _, p := range m.parts {
		if p.around(o) && (!p.whole || p.prefix == o && !inside) {
			fixedBefore = min(fixedBefore, p.from)
		}
	}
	return fixedBefore
}

func (m *modelScope) add(o netip.Prefix, whole bool, fixedBefore hop.Time) {
	from := m.from(o, !whole, fixedBefore)
	m.parts = append(m.parts, modelPart{o, whole, from, hop.Forever})
}

// lease returns from when a record counts at the earliest, and widens the scope if need be.
func (m *modelScope) lease(o netip.Prefix, reach, fixedBefore hop.Time) hop.Time {
	if !o.IsValid() {
		return m.fixed
	}
	m.leased[o] = true
	if !slices.ContainsFunc(m.parts, func(p modelPart) bool { return p.around(o) && (!p.whole || p.prefix == o) && p.leavesAt >= reach }) {
		m.add(o, !o.IsSingleIP(), fixedBefore)
	}
	return max(m.fixed, m.from(o, false, fixedBefore))
}

// A doubtTrial is a claimTrial whose sources have scopes, and are passed over now and then.
type doubtTrial struct {
	claimTrial
	models map[string]*modelScope
	sent   []api.Event
	// inexact says that a source's leases were ended outside its scope, which no recomputation is told.
	inexact bool
}

var doubtedSources = []string{"s1", "s2", "s3"}

func (t *doubtTrial) restate(now int) {
	m, stated := t.models[t.source], api.LeaseScope{Prefixes: []netip.Prefix{}}
	for i := range m.parts {
		m.parts[i].leavesAt = min(m.parts[i].leavesAt, sec(now))
	}
	if text := pick(t.rng, []string{"", "10.0.0.0/31", "10.0.0.2/32", "10.0.0.0/24", "10.0.0.0/8"}); text != "" {
		stated.Prefixes = append(stated.Prefixes, netip.MustParsePrefix(text))
		m.add(stated.Prefixes[0], false, t.fixed)
	}
	if t.rng.IntN(2) == 0 {
		stated.Ranges = append(stated.Ranges, netip.MustParsePrefix("10.0.0.0/24"))
		m.add(stated.Ranges[0], true, t.fixed)
	}
	batch, err := t.PrepareRequest(&api.LeaseRequest{Source: t.source, LeaseScope: stated})
	t.must(err)
	t.must(batch.Check())
	t.at, batch.Stated = t.at+1, Statement{At: sec(now)}
	if _, refusal := t.Apply(t.at, batch, t.fixed); refusal != nil {
		t.Fatal(refusal)
	}
}

// recently returns a second from just before the source's own fixed time up to now.
func (t *doubtTrial) recently(now int) int {
	own := int(t.models[t.source].fixed / second)
	return own + t.rng.IntN(now-own+10)
}

func (t *doubtTrial) sendClaim(now int, listed Resync) {
	source, c := t.source, t.randomClaim(t.recently(now))
	from := t.models[source].lease(c.Address, newClaim(&c, api.Scope{}).Terms.Possible.Until, t.fixed).UTC()
	batch, _ := t.claim(c)
	t.ListClaims(listed, &batch)
	t.taken = append(t.taken, func(m *recompute.Map) { m.AddClaimFrom(source, api.Scope{}, c, from) })
}

func (t *doubtTrial) sendEvent(now int) {
	at := t.recently(now)
	source, e := t.source, t.event(at-20, at+10)
	if len(t.sent) > 0 && t.rng.IntN(4) == 0 {
		e = pick(t.rng, t.sent)
	}
	if e.Role = ""; e.Kind == api.Route {
		e.Service, e.Port = "edge", 443
	}
	isCopy := slices.Contains(t.sent, e)
	t.sent = append(t.sent, e)
	if e = t.dressed(e); e.Kind == api.Acquire && t.rng.IntN(3) == 0 {
		e.End, e.Sighted = sec(int(e.Time.Unix())+grain*(1+t.rng.IntN(16))).UTC(), t.rng.IntN(2) == 0
	}
	from, verdict := max(hop.At(e.Time), t.models[source].lease(e.Range(), hop.At(e.Time), t.fixed)), hop.At(e.Time)
	for _, v := range t.send(e).TooLate {
		verdict = v.From
	}
	if !isCopy && verdict != from {
		t.Fatalf("%+v from %s counts from %d s, want %d s", e, source, verdict/second, from/second)
	}
	t.taken = append(t.taken, func(m *recompute.Map) { m.AddEventFrom(source, api.Scope{}, e, from.UTC()) })
}

// end retires the source, or has it list one claim.
func (t *doubtTrial) end(now int) {
	source, m, listed := t.source, t.models[t.source], Resync{}
	m.progress = max(m.progress, m.fixed+sec(grain*t.rng.IntN(3)))
	fixed, progress := m.fixed, m.progress
	if t.at++; t.rng.IntN(2) == 0 {
		t.Retire(t.at, source, progress, fixed)
		t.taken = append(t.taken, func(m *recompute.Map) { m.Retire(source, progress.UTC(), fixed.UTC()) })
	} else {
		t.taken = append(t.taken, func(m *recompute.Map) { m.OpenEpoch(source) })
		t.sendClaim(now, listed)
		t.EndUnlisted(t.at, source, listed, progress, sec(now), fixed)
		t.taken = append(t.taken, func(m *recompute.Map) { m.EndResync(source, progress.UTC(), sec(now).UTC(), fixed.UTC()) })
	}
	for o := range m.leased {
		t.inexact = t.inexact || m.from(o, false, t.fixed) > fixed
	}
}

// advance moves the cluster's fixed time, and those of the sources.
func (t *doubtTrial) advance(now int) {
	before, lags := max(t.fixed, sec(now-10*t.rng.IntN(4))), []Lag(nil)
	for _, source := range doubtedSources {
		m := t.models[source]
		m.passedOver = m.passedOver != (t.rng.IntN(10) == 0)
		if m.passedOver {
			m.fixed = min(before, m.fixed+sec(pick(t.rng, []int{0, 0, 0, 0, 0, 10, 40})))
			lags = append(lags, Lag{Name: source, Fixed: m.fixed})
		} else {
			m.fixed = before
		}
		t.Narrow(source, m.fixed+1)
		m.parts = slices.DeleteFunc(m.parts, func(p modelPart) bool { return p.leavesAt <= m.fixed })
	}
	t.Fix(t.fixed, before, lags, 0)
	t.fixed = before
}

// doubted returns the sources that put each IP in doubt at each fixed instant, by the table and by the model.
func (t *doubtTrial) doubted() (got, want map[string]string) {
	got, want = map[string]string{}, map[string]string{}
	ips := []address.Address{shared(someIPs[0]), shared(someIPs[1])}
	spans := map[address.Address][]DoubtSpan{}
	t.must(t.InDoubt(t.Doubts(), ips, newest, 0, t.fixed, func(a address.Address, found []DoubtSpan) { spans[a] = slices.Clone(found) }))
	for _, a := range ips {
		own, err := t.Spans(nil, a, newest, 0, hop.Forever)
		t.must(err)
		for at := hop.Time(0); at < t.fixed; at += sec(grain) {
			key := fmt.Sprint(a.IP.Netip(), " at ", int(at/second))
			for _, source := range doubtedSources {
				m := t.models[source]
				if slices.ContainsFunc(spans[a], func(s DoubtSpan) bool { return s.Source == source && s.From <= at && at < s.Until }) {
					got[key] += source
				}
				if m.fixed <= at && slices.ContainsFunc(m.parts, func(p modelPart) bool {
					return p.around(a.Prefix()) && p.from <= at && (!p.whole || spanAt(own, at).Vacant)
				}) {
					want[key] += source
				}
			}
			if got[key] != "" && t.Doubts().From(a) > at {
				t.Fatalf("%s is in doubt before the time that From gives", key)
			}
		}
	}
	return got, want
}

// act has one source do something. Of ten records, so many are claims.
func (t *doubtTrial) act(now, claims int) {
	switch t.source = pick(t.rng, doubtedSources); {
	case t.rng.IntN(6) == 0:
		t.restate(now)
	case t.rng.IntN(25) == 0:
		t.end(now)
	case t.rng.IntN(10) < claims:
		t.sendClaim(now, Resync{})
	default:
		t.sendEvent(now)
	}
}

// wantFixed checks the doubts, and that no owner has changed that was fixed. It returns those that are now.
func (t *doubtTrial) wantFixed(fixedOwners map[string]string) map[string]string {
	doubted, want := t.doubted()
	t.wantSame("by the rule its doubts are", doubted, want)
	owners := t.owners(int(t.fixed / second))
	maps.DeleteFunc(owners, func(key, _ string) bool { return doubted[key] != "" || key[0] == 'r' })
	for key, owner := range fixedOwners {
		if owners[key] != owner {
			t.Fatalf("%s was fixed as %s, and is %q, in doubt by %q", key, owner, owners[key], doubted[key])
		}
	}
	return owners
}

func TestOnlyOwnersInDoubtChangeAndTheyEndAsRecomputed(t *testing.T) {
	slowtest.SkipIfShort(t)
	seeds := []uint64{275, 936} // Each has found a bug.
	for seed := range uint64(*archiveSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			tr := doubtTrial{claimTrial: claimTrial{trial: newTrial(t, seed, 5)}, models: map[string]*modelScope{}}
			tr.addresses, tr.scopes, tr.fixed = claimedRanges, tr.scopes[:1], sec(10)
			for _, source := range doubtedSources {
				tr.models[source] = &modelScope{parts: []modelPart{{leavesAt: hop.Forever}}, fixed: tr.fixed, leased: map[netip.Prefix]bool{}}
			}
			claims, fixedOwners := pick(tr.rng, []int{0, 3, 8}), map[string]string{}
			for now, oldest := 20, Position(0); now < 400; now += 10 {
				position := tr.at
				for range 1 + tr.rng.IntN(3) {
					tr.act(now, claims)
				}
				tr.advance(now)
				oldest = max(oldest, position-min(position, Position(tr.rng.IntN(3))))
				tr.Archive(tr.fixed-sec(10*tr.rng.IntN(3)), oldest)
				for more := true; more && tr.rng.IntN(3) > 0; {
					more = tr.chore()
				}
				if tr.rng.IntN(8) == 0 {
					tr.restart()
				}
				tr.wantChanges(position, tr.at, sec(now+60))
				if fixedOwners = tr.wantFixed(fixedOwners); !tr.inexact {
					tr.wantSame("recomputed it is", tr.owners(now+30), tr.recomputed(now+30))
				}
			}
		})
	}
}
