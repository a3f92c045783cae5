package control

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/address"
)

// staticLines returns a range, and a line in it for each of some hosts.
func staticLines(hosts ...byte) []api.Claim {
	lines := []api.Claim{{Address: officeRange(0).Prefix, Workload: "office", Service: "office", Sure: api.Period{From: at(50)}}}
	for _, n := range hosts {
		line := claimed(50, n, "spare")
		line.Yields = api.YieldMeanwhile
		lines = append(lines, line)
	}
	return lines
}

// emptyCluster returns one that is founded at a time, and awaits some sources.
func emptyCluster(tb testing.TB, now int, awaited ...string) *scenario {
	s := newScenario(tb)
	s.now, s.StartedAt = now, sec(now)
	s.endPause().sendTick()
	for _, name := range awaited {
		s.change(api.Declare, name)
	}
	return s
}

func TestNothingBehindATenantOwnsTheTimeThatItsSourceSpentAtAnotherCluster(t *testing.T) {
	stray, db := api.LeaseRequest{Source: "sched", Relist: true, ClusterID: "old"}, leased(100, 0, "db")
	for name, comes := range map[string]func(*scenario){
		"lists":   func(s *scenario) { s.send(stray); s.list("sched") },
		"retired": func(s *scenario) { s.send(stray); s.change(api.Retire, "sched") },
		"leaves":  func(s *scenario) { last := stray; last.Last = true; s.send(last) },
	} {
		for _, linesFirst := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := emptyCluster(t, 2000, "hold")
				if s.sendOnly("import", db); linesFirst {
					s.listClaims("static", 2000, staticLines(0, 1)...)
				}
				comes(s)
				s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
				s.listClaims("static", 2000, staticLines(0, 1)...)
				s.wantHolders(1500, "db", "", "")
				s.wantHolders(2000, "db", "spare", "office")
				s.wantNotices(Notice{Code: LeasesUnwatched, Source: "sched", To: sec(2000), Detail: "was sending to another cluster"})
			})
		}
	}
}

func TestASourceLosesOnlyTheTimeThatItHasForgotten(t *testing.T) {
	forgets := func(s *scenario, source string, until int, unwatched api.Period, claims ...api.Claim) {
		s.send(api.LeaseRequest{
			Source: source, Open: true, Run: "again", CompleteBefore: at(s.now), Claims: claims, Forgotten: between([2]int{200, until}), Unwatched: unwatched,
		})
	}
	for _, c := range []struct {
		cluster, forgetful string
		unwatched          api.Period
		// These are the holders of a line's address and of the range's, at 150, 500, 950 and 1500 s.
		want [4][2]string
	}{
		{"same", "", api.Period{}, [4][2]string{{"spare", "office"}, {"spare", "office"}, {"spare", "office"}, {"spare", "office"}}},
		{"empty", "kube", api.Period{}, [4][2]string{{"spare", "office"}, {}, {}, {"spare", "office"}}},
		{"restored", "kube", api.Period{}, [4][2]string{{"spare", "office"}, {"spare", "office"}, {}, {"spare", "office"}}},
		{"restored", "kube", between([2]int{1300, 2000}), [4][2]string{{"spare", "office"}, {"spare", "office"}, {}, {}}},
		{"restored", "static", api.Period{}, [4][2]string{{"spare", "office"}, {"spare", "office"}, {"spare", ""}, {"spare", "office"}}},
	} {
		t.Run(c.cluster+"/"+c.forgetful, func(t *testing.T) {
			s := emptyCluster(t, 1002, "kube")
			s.listClaims("static", 900, staticLines(0)...)
			s.listClaims("kube", 900)
			switch c.cluster {
			case "empty":
				s = emptyCluster(t, 2000, "kube")
			case "restored":
				s = s.restoreAt(800, 2000)
			}
			until := map[string]int{"static": 900, "kube": 900}
			until[c.forgetful] = 1200
			forgets(s, "static", until["static"], api.Period{}, staticLines(0)...)
			forgets(s, "kube", until["kube"], c.unwatched)
			for i, second := range []int{150, 500, 950, 1500} {
				s.wantHolders(second, c.want[i][:]...)
			}
		})
	}
}

func TestARestoreLosesTheTimeThatASourceLaterSaysItDidNotWatch(t *testing.T) {
	s := newScenario(t)
	s.listClaims("kube", 900, staticLines()...)
	s = s.restoreAt(800, 2000)
	answer, _ := s.try(api.LeaseRequest{Source: "kube", Open: true, Run: "again", CompleteBefore: at(1200), Claims: staticLines(), Forgotten: between([2]int{200, 1200})})
	s.send(api.LeaseRequest{Source: "kube", Epoch: answer.Epoch, Revision: 1, CompleteBefore: at(2000), Unwatched: between([2]int{1300, 2000})})
	s.wantHolders(1250, "office")
	s.wantHolders(1500, "")
}

func TestALineThatEndsAfterTheLostTimeOwnsNoneOfIt(t *testing.T) {
	s, lines := emptyCluster(t, 2000, "kube"), staticLines(0)
	s.listClaims("static", 900, lines...)
	lines[1].Sure.Until = at(1500)
	s.listClaims("static", 2000, lines...)
	s.send(api.LeaseRequest{Source: "kube", Open: true, Run: "a", CompleteBefore: at(2000), Forgotten: between([2]int{200, 1200})})
	s.wantHolders(1000, "")
	s.wantHolders(1300, "spare")
}

func TestAListThatComesFirstAtAnEmptyClusterTellsOfTheLostTime(t *testing.T) {
	d := newDesk(t)
	s := d.program()
	d.lists(s, 900, officeRange(100))
	d.lists(s, 950, officeRange(100))
	d.wantHolders(920, "office")
	d.scenario = emptyCluster(t, 2000, "sched")
	d.lists(s, 2000, officeRange(100))
	d.wantHolders(920, "")
}

// reportClaims is report for a sender of claims.
func (d *desk) reportClaims(s *client.ClaimSource, changed, holding []api.Claim, progress int) {
	d.Unlock()
	defer d.Lock()
	if !s.IsOpen() {
		_, _ = s.Open(d.Context()) // Send then fails too.
		changed = holding
	}
	if _, err := s.Send(d.Context(), changed, nil, at(progress)); err != nil {
		_, _ = s.Open(d.Context())
		_, _ = s.Send(d.Context(), holding, nil, at(progress))
	}
}

// claimsOf returns the claims that say what some acquires and releases of turnOver do.
func claimsOf(events []api.Event) (claims []api.Claim) {
	for _, e := range events {
		since, _ := strconv.Atoi(e.Workload[1:])
		c := claimed(since, e.Address.As4()[3], e.Workload)
		if e.Kind == api.Release {
			c.Sure.Until = e.Time
		}
		claims = append(claims, c)
	}
	return claims
}

// playLostCluster has tenants come and go in front of lines and a range, while the cluster is lost and then restored
// or replaced. It returns each second's tenants, and when the new cluster came.
func (d *desk) playLostCluster(seed uint64) (truth map[int][4]api.Event, backAt int) {
	rng, events, claims := rand.New(rand.NewPCG(seed, 3)), d.program(), d.client.NewClaimSource("sched")
	lostAt := 1020 + rng.IntN(20)
	truth, backAt = map[int][4]api.Event{}, lostAt+rng.IntN(15)
	linesAt := backAt + rng.IntN(2)*3
	d.scenario = emptyCluster(d.TB, 1002, "sched")
	d.listClaims("static", 1000, staticLines(0, 1)...)
	d.states("sched", 1000)
	backup := d.backUp(0)
	var tenants [4]api.Event
	for d.now < 1070 {
		d.run(1)
		n := rng.IntN(len(tenants))
		news := []api.Event{turnOver(&tenants[n], byte(n), d.now, false)}
		holding := slices.DeleteFunc(slices.Clone(tenants[:]), func(e api.Event) bool { return e.Workload == "" })
		switch truth[d.now] = tenants; {
		case d.now == backAt && seed%2 == 0:
			d.scenario = emptyCluster(d.TB, d.now, "sched", "static")
		case d.now == backAt:
			d.scenario = d.startFrom(backup, d.now).endPause()
			d.sendTick()
		case lostAt <= d.now && d.now < backAt:
			continue
		}
		if d.now == linesAt {
			d.listClaims("static", 1000, staticLines(0, 1)...)
		}
		if seed%4 < 2 {
			d.report(events, news, holding, d.now)
		} else {
			d.reportClaims(claims, claimsOf(news), claimsOf(holding), d.now)
		}
	}
	return truth, backAt
}

func TestNoNewClusterGivesATenantsTimeToWhatStoodBehindIt(t *testing.T) {
	d := newDesk(t)
	for seed := range uint64(16) {
		truth, backAt := d.playLostCluster(seed)
		for second, tenants := range truth {
			for n, tenant := range tenants {
				want := cmp.Or(tenant.Workload, []string{"spare", "office"}[n/2])
				got, err := d.table.Holder(address.From(address.Shared, host(byte(n))), sec(second).Add(time.Millisecond))
				if err != nil || got.Workload != want && (got.Workload != "" || second >= backAt) {
					t.Fatalf("seed %d: at %d s address %d has %+v, %v, and truly %q", seed, second, n, got, err, want)
				}
			}
		}
	}
}

func TestNothingBehindATenantOwnsTheRestartOfASenderOfClaims(t *testing.T) {
	far := api.Claim{Address: netip.MustParsePrefix("192.0.2.0/24"), Workload: "far", Service: "far", Sure: api.Period{From: at(50)}}
	d := newDesk(t)
	for how, want := range map[string][]string{
		"restarts":    {"db", "", ""},
		"resumes":     {"db", "spare", "office"},
		"opens again": {"db", "spare", "office"},
		"had closed":  {"db", "spare", "office"},
	} {
		t.Log(how)
		d.scenario = emptyCluster(t, 1002, "sched")
		d.listClaims("static", 900, append(staticLines(1), far)...)
		s, db := d.client.NewClaimSource("sched"), []api.Claim{claimed(100, 0, "db")}
		s.SharesScope = true
		s.SetLeaseScope(api.LeaseScope{Prefixes: prefixes("10.0.0.0/32", "10.0.0.1/32", "10.0.0.2/32")})
		d.reportClaims(s, nil, db, 900)
		d.Unlock()
		var err error
		switch how {
		case "opens again":
			_, err = s.Open(t.Context())
		case "had closed":
			err = s.Close(t.Context())
			fallthrough
		default:
			s = d.client.NewClaimSource("sched")
			s.Resumes = how == "resumes"
		}
		if d.Lock(); err != nil {
			t.Fatal(err)
		}
		d.scenario = d.startFrom(bytes.NewBuffer(snapshotOf(d.scenario, d.core)), d.now)
		d.reportClaims(s, db, db, d.now)
		d.wantHolders(899, "db", "spare", "office")
		d.wantHolders(950, want...)
		d.wantHolders(d.now, "db", "spare", "office")
		if got, err := d.table.Holder(address.From(address.Shared, far.Address.Addr()), sec(950)); err != nil || got.Workload != "far" {
			t.Errorf("%s: a range beyond its scope has %+v, %v", how, got, err)
		}
		if marked := slices.ContainsFunc(d.Notices, func(n Notice) bool { return n.Code == LeasesUnwatched }); marked != (how == "restarts") {
			t.Errorf("%s: the notices are %v", how, d.Notices)
		}
	}
}
