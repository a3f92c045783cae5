package control

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A campus has a file of named ranges and lines, and a scheduler whose tenants go unreported from 900 s to 1000 s.
type campus struct {
	lines []api.Claim
	scope api.LeaseScope
	// db is the scheduler's one tenant that stays.
	db api.Claim
}

// campusHost spreads 64 addresses over two /16s, so that no subnet around a known tenant has the others.
func campusHost(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 5), byte(n >> 3 & 3), byte(n & 7)})
}

func generateCampus(rng *rand.Rand) (c campus) {
	around := func(bits ...int) netip.Prefix {
		return netip.PrefixFrom(campusHost(rng.IntN(64)), bits[rng.IntN(len(bits))]).Masked()
	}
	for range 12 {
		line := api.Claim{Address: around(0, 8, 16, 23, 24, 30, 31, 32), Sure: api.Period{From: at(50)}}
		if line.Workload, line.Service = line.Address.String(), "line "+line.Address.String(); line.Address.IsSingleIP() {
			line.Yields = api.YieldMeanwhile
		}
		if !slices.Contains(c.lines, line) {
			c.lines = append(c.lines, line)
		}
	}
	c.db = api.Claim{Address: around(32), Workload: "db", Service: "db", Since: at(100), Sure: api.Period{From: at(100)}}
	if rng.IntN(5) > 0 {
		c.scope.Prefixes = []netip.Prefix{c.db.Address, around(16, 24, 30, 32), around(23, 24, 31, 32)}
	}
	return c
}

// owner returns who has an address while no unreported tenant does.
func (c *campus) owner(a netip.Addr) string {
	narrowest := api.Claim{Service: api.Unattributed}
	for _, line := range append(slices.Clone(c.lines), c.db) {
		if line.Address.Contains(a) && line.Address.Bits() >= narrowest.Address.Bits() {
			narrowest = line
		}
	}
	return narrowest.Service
}

// Each history has the same requests as one in which an unreported tenant had any address within the gap's bounds. So none of
// those may be named then, and every other address and time must be.
func TestAGapTakesAllThatItsTenantsMayHaveHadAndNothingElse(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 8))
		c, s, linesFirst := generateCampus(rng), emptyCluster(t, 1000, "file", "sched"), rng.IntN(2) == 0
		resync := func(run string, progress int) api.LeaseRequest {
			return api.LeaseRequest{Source: "sched", Open: true, Run: run, LeaseScope: c.scope, Claims: []api.Claim{c.db}, CompleteBefore: at(progress)}
		}
		file := func(run string) {
			s.send(api.LeaseRequest{Source: "file", Open: true, Run: run, Claims: c.lines, CompleteBefore: at(1000), Forgotten: between([2]int{1, 1})})
		}
		if s.send(resync("first", 900)); linesFirst {
			file("first")
		}
		again, bounds, how := resync("second", 1000), c.scope.Prefixes, []string{"restart", "unwatched", "unreported", "restore"}[seed%4]
		switch how {
		case "restart":
			again.Fresh = true
		case "unwatched":
			again.Unwatched = between([2]int{900, 1000})
		case "unreported":
			bounds = nil
			for range 2 {
				in := netip.PrefixFrom(campusHost(rng.IntN(64)), 22+rng.IntN(11)).Masked()
				bounds, again.Unreported = append(bounds, in), append(again.Unreported, api.Unreported{Period: between([2]int{900, 1000}), In: in})
			}
		case "restore":
			s = s.restoreAt(unset, 1000)
		}
		s.send(again)
		s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
		file("second")
		hidden := false
		for n := range 64 {
			for _, second := range []int{899, 900, 999, 1005} {
				a, want := campusHost(n), c.owner(campusHost(n))
				mayHaveHad := want != "db" && (bounds == nil || slices.ContainsFunc(bounds, func(p netip.Prefix) bool { return p.Contains(a) }))
				if mayHaveHad && second >= 900 && second < 1000 {
					want, hidden = api.Unattributed, hidden || want != api.Unattributed
				}
				if got, err := s.table.Holder(address.From(address.Shared, a), sec(second)); err != nil || got.Service != want {
					t.Fatalf("seed %d, %s within %v: at %d s %s has %+v, %v, want %s", seed, how, bounds, second, a, got, err, want)
				}
			}
		}
		if hidden && !s.noticed(LeasesUnwatched) && !s.noticed(Restored) {
			t.Fatalf("seed %d, %s: owners are hidden with no notice", seed, how)
		}
	}
}

func TestAnUnreportedTimeThatTakesNoOwnerHasNoNoticeAndItsRepeatAddsNothing(t *testing.T) {
	s := emptyCluster(t, 1002, "sched")
	s.listClaims("static", 900, staticLines(0)...)
	records := 0
	for i, in := range []string{"10.9.0.0/24", "10.9.0.0/24", "10.0.0.0/30"} {
		unreported := api.Unreported{Period: between([2]int{940, 960}), In: netip.MustParsePrefix(in)}
		s.send(api.LeaseRequest{Source: "sched", Open: true, Run: fmt.Sprint(i), CompleteBefore: at(900), Unreported: []api.Unreported{unreported}})
		if s.noticed(LeasesUnwatched) != (i == 2) || (s.table.Records() == records) != (i == 1) {
			t.Errorf("request %d leaves %d records, and the notices %v", i, s.table.Records(), s.Notices)
		}
		records = s.table.Records()
	}
}

func TestAFileThatWasNotWatchedKeepsTheLinesThatItIsSureOf(t *testing.T) {
	s, lines := emptyCluster(t, 1002, "static"), staticLines(0, 1)
	lines[2].Sure.From = at(960)
	scope := api.LeaseScope{Prefixes: []netip.Prefix{lines[1].Address}, Ranges: []netip.Prefix{lines[0].Address}}
	scope.Prefixes = append(scope.Prefixes, lines[2].Address)
	s.send(api.LeaseRequest{Source: "static", Open: true, Run: "a", LeaseScope: scope, Claims: lines, CompleteBefore: at(1000), Unwatched: between([2]int{940, 960})})
	s.wantHolders(950, "spare", "", "office")
}

func TestARestartInALogOfRelease051TakesOnlyTheSubnetsOfKnownTenants(t *testing.T) {
	for rules, want := range map[int]string{7: "office", 8: ""} {
		s := &scenario{TB: t, core: newCore(lease.NewTable(nil, "")), now: 1000}
		far := api.Claim{Address: netip.MustParsePrefix("10.1.0.1/32"), Workload: "db", Service: "db", Sure: api.Period{From: at(50)}}
		for _, req := range []api.LeaseRequest{
			{Source: "sched", Open: true, Run: "a", Claims: []api.Claim{far}, CompleteBefore: at(500)},
			{Source: "static", Open: true, Run: "a", Claims: staticLines(), CompleteBefore: at(500)},
			{Source: "sched", Open: true, Run: "b", Fresh: true, Claims: []api.Claim{far}, CompleteBefore: at(900)},
		} {
			data, _ := encodeLeases(s.table, &req, sec(s.now), 0)
			s.commitAs(rules, data)
		}
		s.wantHolders(700, want)
	}
}

func TestTheClientKeepsAWiderRangeOffItsScopeBetweenTenants(t *testing.T) {
	for _, ofClaims := range []bool{false, true} {
		d := newDesk(t)
		d.scenario = emptyCluster(t, 1002, "sched")
		d.listClaims("static", 1000, staticLines()...)
		events, claims := d.program(), d.client.NewClaimSource("sched")
		report := func(pool string, progress int) {
			if scope := (api.LeaseScope{Prefixes: prefixes(pool)}); ofClaims {
				claims.SetLeaseScope(scope)
				d.reportClaims(claims, nil, []api.Claim{claimed(100, 0, "db")}, progress)
			} else {
				events.SetLeaseScope(scope)
				d.report(events, []api.Event{leased(100, 0, "db")}, []api.Event{leased(100, 0, "db")}, progress)
			}
		}
		report("10.0.0.0/30", 500)
		d.wantHolders(200, "db", "", "", "", "office")
		report("10.0.0.0/31", 900)
		d.wantHolders(499, "db", "", "", "", "office")
		d.wantHolders(700, "db", "", "office", "office", "office")
		d.wantNotices()
		d.scenario = d.restoreAt(800, 2000)
		d.listClaims("static", 2000, staticLines()...)
		report("10.0.0.0/31", 2000)
		d.wantHolders(2100, "db", "", "office", "office", "office")
	}
}

// generateDrafts gives a range and some claims within it, first as drafts and then as their last revisions.
func generateDrafts(rng *rand.Rand) (drafts, last []api.Claim) {
	claim := func(n int) api.Claim {
		from := 905 + 10*rng.IntN(8)
		c := api.Claim{
			Address: netip.PrefixFrom(host(byte(n%3)), 32), Workload: fmt.Sprint("w", n), Service: fmt.Sprint("s", rng.IntN(2)),
			Sure:   between([2]int{[]int{900, from}[rng.IntN(2)], []int{1000, from + 10*(1+rng.IntN(4))}[rng.IntN(2)]}),
			Yields: []api.Yield{"", api.YieldMeanwhile, api.YieldForGood}[rng.IntN(3)],
		}
		if rng.IntN(2) == 0 {
			c.Since = c.Sure.From
		}
		return c
	}
	office := api.Claim{Address: netip.PrefixFrom(host(0), 24), Workload: "office", Service: "office", Sure: api.Period{From: at(900)}}
	drafts, last = []api.Claim{office}, []api.Claim{office}
	for n := range 6 {
		draft, final := claim(n), claim(n)
		switch rng.IntN(3) {
		case 0:
			final = api.Claim{Address: draft.Address, Workload: draft.Workload, Service: draft.Service}
		case 1:
			final = draft
		}
		drafts, last = append(drafts, draft), append(last, final)
	}
	return drafts, last
}

// Two histories differ only in the drafts that one sends, before a gap is known or after. Where the gap has no bounds, both must give the same owners.
// And whatever the drafts, no range and no claim that yields may have what a lost tenant may have had.
func TestADraftLeavesNoTraceInAGap(t *testing.T) {
	named := 0
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 9))
		drafts, last := generateDrafts(rng)
		gap := api.LeaseRequest{Source: "sched", Open: true, Run: "r", CompleteBefore: at(900), Unwatched: between([2]int{900, 1000})}
		if rng.IntN(2) == 0 {
			gap.Prefixes = []netip.Prefix{drafts[1].Address, drafts[2].Address, drafts[3].Address}
		}
		gapFirst := rng.IntN(2) == 0
		play := func(first []api.Claim) *scenario {
			s := emptyCluster(t, 1000, "file", "sched")
			if gapFirst {
				s.send(gap)
			}
			epoch := s.listClaims("file", 900, first...).Epoch
			if !gapFirst {
				s.send(gap)
			}
			s.send(api.LeaseRequest{Source: "file", Epoch: epoch, Claims: last, CompleteBefore: at(900)})
			return s
		}
		drafted, plain := play(drafts), play(last)
		for n := range 3 {
			for second := 900; second < 1000; second += 5 {
				a := address.From(address.Shared, host(byte(n)))
				got, _ := drafted.table.Holder(a, sec(second))
				want, _ := plain.table.Holder(a, sec(second))
				firm := slices.ContainsFunc(last, func(c api.Claim) bool {
					return c.Address.Addr() == host(byte(n)) && c.Service == got.Service && c.Yields == ""
				})
				if got.Service != api.Unattributed {
					named++
				}
				if got.Service != api.Unattributed && !firm || got.Service != want.Service && gap.Prefixes == nil {
					t.Fatalf("seed %d: at %d s host %d is of %s, and without the drafts of %s", seed, second, n, got.Service, want.Service)
				}
			}
		}
	}
	if named < 1000 {
		t.Errorf("only %d answers had an owner", named)
	}
}
