package control

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A claimer is a source of a generated fleet.
type claimer struct {
	name, run       string
	epoch, revision uint64
	// acknowledged has the claims that the epoch surely has. The source has forgotten the
	// tenancies that began before forgotBefore and were over by forgotAt.
	acknowledged           map[api.Claim]bool
	forgotBefore, forgotAt int
	// behind says that a restore has come since its last resync, so the cluster may lack tenancies that another has taken.
	behind bool
	// retired has the times for which an operator took its word away.
	retired progress.Spans
	leftAt  hop.Time
	// It sends nothing before the second silentUntil.
	silentUntil int
}

func between(seconds [2]int) api.Period {
	if seconds[1] == lasting {
		return api.Period{From: at(seconds[0])}
	}
	return api.Period{From: at(seconds[0]), Until: at(seconds[1])}
}

func (c *claimer) claims(fleet []tenancy, now int) (all []api.Claim) {
	if c.name == "file" {
		line := api.Claim{Address: netip.MustParsePrefix("10.0.0.0/24"), Workload: "office", Service: "office", Sure: api.Period{From: at(fleetStart)}}
		all = append(all, line)
		for n := byte(0); n < fleetAddresses; n += 2 {
			line.Address, line.Service, line.Yields = api.Range(host(n)), fmt.Sprint("machine-", n), api.YieldMeanwhile
			all = append(all, line)
		}
	}
	for _, t := range fleet {
		s, seen := t.seenAt(now)
		if !seen || t.source != c.name || t.from < c.forgotBefore && t.until < c.forgotAt {
			continue
		}
		claim := api.Claim{Address: api.Range(host(t.address)), Workload: t.service, Service: t.service, Sure: between(s.sure), Possible: between(s.possible)}
		if t.dated {
			claim.Since = at(t.from)
		}
		if t.lost && s.sure[1] != lasting {
			claim.Yields = api.YieldForGood
		}
		all = append(all, claim)
	}
	return all
}

// A fleetRun plays a generated fleet to a cluster, and tells a recomputation what the cluster has taken.
type fleetRun struct {
	*scenario
	rng     *rand.Rand
	fleet   []tenancy
	sources map[string]*claimer
	delayed []api.LeaseRequest
	taken   []func(*recompute.Map)
	// backup has the first backedUp of taken.
	backup   *bytes.Buffer
	backedUp int
	// As taken is played, these have each source's lost times, and its claims that yield for good.
	lost     map[string][]api.Period
	yielding map[string][]api.Claim
	// These have each source's progress, whether a restore has come since, and the times from such a progress to the next.
	stated   map[string]time.Time
	restored map[string]bool
	missed   map[string]progress.Spans
	// owes has the sources that have yet to account for the time that a restore has lost. Each does so once.
	owes map[string]bool
	// fixedOwners is nil unless sources are passed over. It has the owners that were fixed and not in doubt.
	fixedOwners map[[2]int]string
	passedOver  int
	// loses has sources also forget tenancies that a restored cluster has never heard of, or else say that they have forgotten none.
	loses bool
}

// doubtYielding takes each source's lost times from the others' claims that yield for good.
func (r *fleetRun) doubtYielding(m *recompute.Map, fixed time.Time, lost map[string][]api.Period, yielding map[string][]api.Claim) {
	for source, claims := range yielding {
		for _, other := range slices.DeleteFunc(slices.Clone(fleetSources), func(s string) bool { return s == source }) {
			for _, p := range lost[other] {
				for _, c := range claims {
					both := api.Period{From: max(hop.At(p.From), hop.At(c.Sure.From)).UTC(), Until: min(hop.At(p.Until), hop.At(c.Sure.Until)).UTC()}
					if cmp.Or(c.Since, c.Sure.From).Before(p.Until) && fixed.Before(p.Until) { // A lost tenant may have ended it for good.
						both.Until = c.Sure.Until
					}
					doubt := api.Claim{Address: c.Address, Workload: c.Workload, ID: fmt.Sprint(both), Possible: both, Since: cmp.Or(c.Since, c.Sure.From), Yields: c.Yields}
					if both.From.Before(both.Until) {
						m.AddClaimFrom("restore", api.Scope{}, doubt, fixed)
					}
				}
			}
		}
	}
}

// pods is in every source's scope, and office is a whole range in the file's.
var pods, office = netip.MustParsePrefix("10.0.0.0/29"), netip.MustParsePrefix("10.0.0.0/24")

// lostTime returns the open time in which a restore may have lost a source's tenants, if there is any.
func (r *fleetRun) lostTime(s *leaseSource) (api.Period, bool) {
	return api.Period{From: max(s.reached(), r.fixedFor(s), 1).UTC(), Until: r.Clock.UTC()}, r.fixedFor(s) < r.RestoredAt
}

// lose takes a source's lost time from all that its tenants would have hidden.
func (r *fleetRun) lose(m *recompute.Map, source string, lost api.Period) {
	r.lost[source] = append(r.lost[source], lost)
	r.doubtYielding(m, lost.From, map[string][]api.Period{source: {lost}}, r.yielding)
	doubt := api.Claim{Address: office, Workload: "lost", ID: fmt.Sprint(lost), Possible: lost}
	m.AddClaimFrom("restore", api.Scope{}, doubt, lost.From)
	for n := byte(0); n < fleetAddresses && source != "file"; n += 2 {
		doubt.Address, doubt.Since, doubt.Yields = api.Range(host(n)), at(fleetStart), api.YieldMeanwhile
		m.AddClaimFrom("restore", api.Scope{}, doubt, lost.From)
	}
}

// hear follows a progress that was taken. It goes by what the fleet has done, and by nothing that the cluster has made of it.
func (r *fleetRun) hear(source string, progress, now time.Time) {
	if r.restored[source] {
		r.missed[source] = r.missed[source].With(Span{From: hop.At(r.stated[source]), To: hop.At(now)})
	}
	if r.restored[source] = false; progress.After(r.stated[source]) {
		r.stated[source] = progress
	}
}

func (r *fleetRun) deliver(req api.LeaseRequest) (api.LeaseResponse, *api.Error) {
	before, now := *r.source(req.Source), at(r.now)
	fixed, oldest := givenTime(r.fixedFor(&before)), givenTime(r.oldestFixed())
	lost, restored := r.lostTime(&before)
	restored = restored && before.reached() < r.RestoredAt
	answer, refusal := r.try(req)
	if refusal == nil {
		accounts := before.stale() && !answer.MustList && hop.At(req.CompleteBefore) > before.reached()
		r.sources[req.Source].behind = r.sources[req.Source].behind && !accounts
		r.taken = append(r.taken, func(m *recompute.Map) {
			if answer.Epoch != before.Epoch.Number {
				m.OpenEpoch(req.Source)
			}
			for _, c := range req.Claims {
				m.AddClaimFrom(req.Source, api.Scope{}, c, fixed)
				if c.Yields == api.YieldForGood {
					r.yielding[req.Source] = append(r.yielding[req.Source], c)
					r.doubtYielding(m, oldest, r.lost, map[string][]api.Claim{req.Source: {c}})
				}
			}
			if !req.CompleteBefore.IsZero() {
				r.hear(req.Source, req.CompleteBefore, now)
			}
			if before.stale() && !answer.MustList {
				m.EndResync(req.Source, givenTime(before.reached()), now, fixed)
			}
			if accounts && restored && r.owes[req.Source] {
				if r.owes[req.Source] = false; req.Forgotten.IsZero() {
					r.lose(m, req.Source, lost)
				}
			}
		})
	}
	return answer, refusal
}

// send makes one request of a source, which may be lost, unanswered or repeated later.
func (r *fleetRun) send(c *claimer) {
	req := api.LeaseRequest{Source: c.name, Open: true, Run: c.run, Clock: at(r.now)}
	if r.fixedOwners != nil {
		if req.Prefixes = []netip.Prefix{pods}; c.name == "file" {
			req.Ranges = []netip.Prefix{office}
		}
	}
	if c.revision++; c.epoch != 0 {
		req = api.LeaseRequest{Source: c.name, Epoch: c.epoch, Revision: c.revision, CompleteBefore: at(completeAt(r.now))}
		req.Claims = slices.DeleteFunc(c.claims(r.fleet, r.now), func(claim api.Claim) bool { return c.acknowledged[claim] })
		r.rng.Shuffle(len(req.Claims), func(i, j int) { req.Claims[i], req.Claims[j] = req.Claims[j], req.Claims[i] })
		if len(req.Claims) > 8 {
			req.Claims, req.CompleteBefore = req.Claims[:8], givenTime(0)
		}
		if r.loses && c.forgotAt == 0 { // It has forgotten nothing, and says so.
			req.Forgotten = api.Period{From: time.Unix(0, 1), Until: time.Unix(0, 1)}
		}
	}
	if r.rng.IntN(3) == 0 {
		r.delayed = append(r.delayed, req)
	}
	if r.rng.IntN(6) == 0 {
		return
	}
	switch answer, refusal := r.deliver(req); {
	case r.rng.IntN(6) == 0:
	case refusal != nil && refusal.Code != api.CodeStaleEpoch:
		r.Fatal(refusal)
	case refusal != nil:
		c.restart(r.now)
	case req.Open:
		if c.epoch, c.acknowledged, c.forgotAt = answer.Epoch, map[api.Claim]bool{}, 0; r.rng.IntN(2) == 0 && c.leftAt == 0 {
			c.forgotBefore, c.forgotAt = int(answer.Progress.Unix()-at(0).Unix()), r.now
			if r.loses && c.behind {
				c.forgotBefore = max(c.forgotBefore, completeAt(r.now))
			}
		}
	default:
		for _, claim := range req.Claims {
			c.acknowledged[claim] = true
		}
		if c.leftAt != 0 && !answer.MustList {
			c.retired, c.leftAt = c.retired.With(Span{From: c.leftAt, To: r.FixedBefore}), 0
		}
	}
}

func (c *claimer) restart(now int) { c.epoch, c.run = 0, fmt.Sprint(now, "-", c.revision) }

func (r *fleetRun) retireSource(c *claimer) {
	if s := r.source(c.name); s.State == api.SourceActive && !s.stale() {
		progress, fixed := givenTime(s.reached()), givenTime(r.fixedFor(s))
		unheard := Span{From: max(hop.At(progress), hop.At(fixed)), To: sec(r.now)}
		isGone := s.PassedOver || r.Uptime-s.AdvancedAt >= r.Settings.PassOver
		r.change(api.Retire, c.name)
		r.taken = append(r.taken, func(m *recompute.Map) {
			if m.Retire(c.name, progress, fixed); isGone && !progress.IsZero() && !unheard.Empty() {
				r.lose(m, c.name, api.Period{From: unheard.From.UTC(), Until: unheard.To.UTC()})
				r.missed[c.name] = r.missed[c.name].With(unheard)
			}
		})
		if r.backup = nil; c.leftAt == 0 {
			c.leftAt = hop.At(progress)
		}
	}
}

func (r *fleetRun) fault() {
	switch c := r.sources[fleetSources[r.rng.IntN(3)]]; r.rng.IntN(100) {
	case 0, 1, 2:
		c.restart(r.now)
	case 3:
		r.retireSource(c)
	case 4, 5:
		if r.backup == nil && r.FixedBefore > 0 && r.sources["east"].leftAt+r.sources["west"].leftAt+r.sources["file"].leftAt == 0 {
			r.backup, r.backedUp = r.backUp(0), len(r.taken)
		}
	case 6, 7:
		if r.backup != nil {
			r.scenario, r.taken, r.backup = r.startFrom(r.backup, r.now).endPause(), r.taken[:r.backedUp], nil
			r.taken = append(r.taken, func(*recompute.Map) {
				for _, source := range fleetSources {
					r.restored[source], r.owes[source] = true, true
				}
			})
			for _, c := range r.sources {
				c.behind = true
			}
			clear(r.fixedOwners)
		}
	}
}

// silence stops a source now and then, and checks that only owners in doubt change meanwhile.
func (r *fleetRun) silence() {
	if r.Settings.PassOver = 30 * time.Second; r.now < fleetEnd && r.rng.IntN(50) == 0 {
		r.sources[fleetSources[r.rng.IntN(3)]].silentUntil = r.now + r.rng.IntN(150)
	}
	r.passedOver += len(r.overdueSources())
	r.passOverdue()
	n := r.now % fleetAddresses
	a := address.From(address.Shared, host(byte(n)))
	holders, err := r.table.Holders(a, 0, hop.Forever)
	if err != nil {
		r.Fatal(err)
	}
	doubtedFrom := min(r.FixedBefore, r.table.Doubts().From(a))
	for second := fleetStart; second < fleetEnd; second++ {
		for holders[0].Until <= sec(second) {
			holders = holders[1:]
		}
		key, fixed := [2]int{n, second}, sec(second) < doubtedFrom
		if was, known := r.fixedOwners[key]; known && (!fixed || holders[0].Service != was) {
			r.Fatalf("at %d s %s was fixed as %s, and is %+v", second, host(byte(n)), was, holders[0])
		} else if fixed {
			r.fixedOwners[key] = holders[0].Service
		}
	}
}

func playFleet(t *testing.T, seed uint64, silences, loses bool) *fleetRun {
	r := &fleetRun{scenario: newScenario(t), rng: rand.New(rand.NewPCG(seed, 1)), sources: map[string]*claimer{}, loses: loses, missed: map[string]progress.Spans{}}
	r.fleet, r.lost, r.yielding = generateFleet(r.rng), map[string][]api.Period{}, map[string][]api.Claim{}
	if r.stated, r.restored, r.owes = map[string]time.Time{}, map[string]bool{}, map[string]bool{}; silences {
		r.fixedOwners = map[[2]int]string{}
	}
	for _, name := range fleetSources {
		r.sources[name] = &claimer{name: name, run: "first"}
		r.change(api.Declare, name)
	}
	for min(r.FixedBefore, r.table.Doubts().Oldest()) < sec(fleetEnd) {
		if r.now < fleetEnd {
			r.fault()
		} else if r.now > 2*fleetEnd {
			t.Fatalf("seed %d: settling is stuck, with the sources %+v", seed, r.view().LeaseSources)
		}
		if r.run(1); silences {
			r.silence()
		}
		for _, name := range fleetSources {
			if c := r.sources[name]; r.now >= c.silentUntil {
				r.send(c)
			}
		}
		if i := r.rng.IntN(30); i < len(r.delayed) {
			_, _ = r.deliver(r.delayed[i])
			r.delayed = slices.Delete(r.delayed, i, i+1)
		}
	}
	return r
}

func TestTheOwnerIsTheTrueOneOrNobodyAndEqualsARecomputation(t *testing.T) {
	slowtest.SkipIfShort(t)
	checkFleets(t, false)
}

// Here the truth, and not only the recomputation, tells if a range is given the time that a restore has lost.
func TestTenantsThatARestoreHasLostLeaveNoWrongOwner(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(15) {
		playFleet(t, seed, true, true).check(seed, new(share), new(share))
	}
}

func TestSourcesThatArePassedOverLeaveNoWrongOwner(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if passedOver := checkFleets(t, true); passedOver < 40 {
		t.Errorf("sources were passed over only %d times", passedOver)
	}
}

// A share counts some addresses' seconds, and those of them that have their true owner.
type share struct{ seconds, named int }

func (s *share) add(named bool) {
	if s.seconds++; named {
		s.named++
	}
}

// isWatched reports whether no restore or retirement has lost a second, or another source's tenant that would have ended its true one for good. It goes by the fleet alone.
func (r *fleetRun) isWatched(n byte, second int) bool {
	for source, missed := range r.missed {
		from := second
		for _, t := range r.fleet {
			if t.lost && t.source != source && t.address == n && t.from <= second && second < t.until {
				from = t.from
			}
		}
		if len(missed.Within(sec(from), sec(second)+1)) > 0 {
			return false
		}
	}
	return true
}

// check compares each second's owner with the truth and with a recomputation.
func (r *fleetRun) check(seed uint64, all, watched *share) {
	m := recompute.New()
	for _, tell := range r.taken {
		tell(m)
	}
	for n := range byte(fleetAddresses) {
		for second := fleetStart; second < fleetEnd; second++ {
			got, err := r.table.Holder(address.From(address.Shared, host(n)), sec(second))
			recomputed := api.Unattributed
			if claims := m.Claims("", host(n), at(second)); len(claims) == 1 {
				recomputed = claims[0].Service
			}
			truth, source := trueOwner(r.fleet, n, second)
			c := r.sources[source]
			retired := len(c.retired.Within(sec(second), sec(second+1))) > 0 || c.leftAt != 0 && c.leftAt <= sec(second)
			if err != nil || got.Service != recomputed || got.Service != truth && got.Service != api.Unattributed && !retired {
				r.Fatalf("seed %d: at %d s %s has %+v, %v; recomputed %s, and truly %s", seed, second, host(n), got, err, recomputed, truth)
			}
			if all.add(got.Service == truth); r.isWatched(n, second) {
				watched.add(got.Service == truth)
			}
		}
	}
}

func checkFleets(t *testing.T, silences bool) (passedOver int) {
	var all, watched share
	for seed := range uint64(60) {
		r := playFleet(t, seed, silences, false)
		passedOver += r.passedOver
		r.check(seed, &all, &watched)
	}
	// A silence after a restore makes the lost time longer, whether or not its source is passed over.
	t.Logf("%d of %d seconds have their true owner, and %d of the %d that no restore or retirement has lost", all.named, all.seconds, watched.named, watched.seconds)
	least := watched.seconds * 3 / 4
	if silences {
		least = 35_160 // All that are named today; see journal/changed-tests.md.
	}
	if all.named < all.seconds*2/3 && !silences || watched.named < least {
		t.Error("too many are left to nobody")
	}
	return passedOver
}
