package control

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/address"
)

// A desk serves a scenario to the Go client. The test holds its lock, except during a call.
type desk struct {
	sync.Mutex
	*scenario
	client *client.Client
	// cut, if set, is asked before and after each request is applied whether it is to fail there.
	cut func() bool
}

func newDesk(t *testing.T) *desk {
	d := &desk{scenario: newScenario(t)}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	var err error
	if d.client, err = client.New(client.Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.client.Close() })
	d.Lock()
	return d
}

func (d *desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var req api.LeaseRequest
	if r.URL.Path != "/v1/leases" || json.NewDecoder(r.Body).Decode(&req) != nil {
		http.NotFound(w, r)
		return
	}
	d.Lock()
	defer d.Unlock()
	id := fmt.Sprint(d.StartedAt)
	req.Relist, req.Clock = req.Relist || req.ClusterID != "" && req.ClusterID != id, at(d.now)
	if req.ClusterID == id && req.Relist { // As a node does.
		req.ClusterID = ""
	}
	if d.cut == nil || !d.cut() {
		if answer, refusal := d.tryAsIs(req); refusal == nil && (d.cut == nil || !d.cut()) {
			answer.ClusterID = id
			_ = json.NewEncoder(w).Encode(answer)
			return
		}
	}
	w.WriteHeader(http.StatusBadRequest) // The client gives up at once.
	_ = json.NewEncoder(w).Encode(map[string]any{"error": api.Errorf(api.CodeInvalid, "cut")})
}

// call makes a call of the client, and reports whether it succeeded.
func (d *desk) call(f func() ([]client.TooLate, error)) bool {
	d.Unlock()
	defer d.Lock()
	_, err := f()
	return err == nil
}

// report does as the manual says: it sends some news, and lists what holds if it must.
func (d *desk) report(s *client.LeaseSource, news, holding []api.Event, progress int) {
	d.call(func() ([]client.TooLate, error) { return s.Send(d.Context(), news, at(progress)) })
	if s.MustList() {
		d.call(func() ([]client.TooLate, error) { return s.List(d.Context(), holding, at(progress)) })
	}
}

func (d *desk) closes(s *client.LeaseSource) bool {
	return d.call(func() ([]client.TooLate, error) { return s.Close(d.Context()) })
}

func (d *desk) program() *client.LeaseSource { return d.client.NewLeaseSource("sched") }

func TestARestartedProgramVouchesForNoLeaseUntilItHasListed(t *testing.T) {
	held := []api.Event{leased(100, 0, "db"), leased(100, 1, "cart")}
	for _, how := range []string{"killed", "closed", "retired", "declared"} {
		t.Run(how, func(t *testing.T) {
			d := newDesk(t)
			first := d.program()
			if d.report(first, held, nil, 500); how == "closed" || how == "declared" {
				d.closes(first)
			}
			if action, ok := map[string]api.SourceAction{"retired": api.Retire, "declared": api.Declare}[how]; ok {
				d.change(action, "sched")
			}
			d.report(d.program(), held[:1], held[:1], 900)
			d.wantHolders(499, "db", "cart")
			d.wantHolders(500, "db", "")
			d.want(900, unset)
		})
	}
}

func TestAProgramThatOwesNothingNeedNotList(t *testing.T) {
	for _, c := range []struct{ closed, resumes bool }{{true, false}, {false, true}, {false, false}} {
		d := newDesk(t)
		first, next := d.program(), d.program()
		if d.report(first, []api.Event{leased(100, 0, "db")}, nil, 500); c.closed {
			d.closes(first)
		}
		next.Resumes = c.resumes
		d.call(func() ([]client.TooLate, error) {
			return next.Send(t.Context(), []api.Event{leased(600, 1, "cart")}, at(900))
		})
		if ended := d.closes(next); ended != (c.closed || c.resumes) || ended != d.source("sched").Stopped() {
			t.Errorf("%+v: Close succeeds: %v, and the source is %s", c, ended, d.source("sched").State)
		} else if ended {
			d.want(900, unset)
		}
		d.wantHolders(800, "db", "cart")
	}
}

func TestAListHasNothingOfACallThatFailed(t *testing.T) {
	held := []api.Event{leased(100, 0, "db"), leased(100, 1, "cart")}
	for _, failed := range []string{"Send", "List"} {
		for cutAt := range map[string]int{"Send": 2, "List": 4}[failed] {
			d, steps := newDesk(t), 0
			d.report(d.program(), held, nil, 500)
			s := d.program()
			d.cut = func() bool { steps++; return steps == cutAt+1 }
			try := s.Send
			if failed == "List" {
				try = s.List
			}
			if d.call(func() ([]client.TooLate, error) { return try(t.Context(), held, at(600)) }) ||
				!d.call(func() ([]client.TooLate, error) { return s.List(t.Context(), held[:1], at(700)) }) {
				t.Fatalf("a %s that is cut at step %d succeeds, or the List after it fails", failed, cutAt)
			}
			d.wantHolders(650, "db", "")
		}
	}
}

func TestAListBringsBackWhatBeganAfterTheProgressAtARetirement(t *testing.T) {
	d, route := newDesk(t), endpointRoute(1, "db")
	route.Time = at(550)
	held := []api.Event{endpoint(), leased(500, 1, "db"), leased(550, 2, "cart"), route}
	for i := range held {
		held[i].UntilReleased = true
	}
	held = append(held, api.Event{Kind: api.Unready, Time: at(560), Service: "db"})
	s := d.program()
	d.report(s, held, nil, 500)
	for range 2 {
		d.change(api.Retire, "sched")
		d.wantHolders(600, "", "", "")
		d.report(s, nil, held, 500)
	}
	later := leased(600, 3, "later")
	later.UntilReleased = true
	d.report(s, []api.Event{later}, nil, 900)
	d.want(900, unset)
	d.report(d.program(), nil, append(held, later), 950) // A later resync repeats the renewals.
	for _, second := range []int{610, 960} {
		d.wantHolders(second, "door", "db", "cart", "later")
		d.wantBackends(second, "db")
	}
	db, _ := d.table.Service("db")
	if _, unready := d.table.UnreadySince(db, sec(960)); !unready {
		t.Error("db is not unready")
	}
	d.wantNotices()
}

// turnOver releases an address's tenant, or else gives it one, and returns that event.
func turnOver(tenant *api.Event, n byte, now int, promised bool) api.Event {
	if gone := *tenant; gone.Workload != "" {
		*tenant = api.Event{}
		return releaseOf(gone, now)
	}
	*tenant = leased(now, n, fmt.Sprint("w", now))
	tenant.UntilReleased = promised
	return *tenant
}

// A program that does as the manual says is killed, cut off and restored under, while its tenants come and go.
func TestAProgramsAddressesHaveTheirTrueOwnersOrNone(t *testing.T) {
	const addresses, start, faultsEnd, end = 4, 1002, 1100, 1110
	d, named, all := newDesk(t), 0, 0
	for seed := range uint64(16) {
		d.scenario, d.cut = newScenario(t), nil
		rng, s := rand.New(rand.NewPCG(seed, 2)), d.program()
		d.report(s, nil, nil, 990)
		backup := d.backUp(0)
		d.cut = func() bool { return d.now < faultsEnd && rng.IntN(6) == 0 }
		var tenants [addresses]api.Event
		truth := map[int][addresses]api.Event{}
		for d.now < end {
			var news []api.Event
			if d.run(1); d.now < faultsEnd && rng.IntN(2) == 0 {
				n := rng.IntN(addresses)
				news = []api.Event{turnOver(&tenants[n], byte(n), d.now, seed%2 == 0)}
			}
			truth[d.now] = tenants
			holding := slices.DeleteFunc(slices.Clone(tenants[:]), func(e api.Event) bool { return e.Workload == "" })
			switch fault := rng.IntN(50); {
			case d.now >= faultsEnd:
			case fault < 4:
				s, news = d.program(), holding
			case fault == 4 && backup != nil:
				d.scenario, backup = d.startFrom(backup, d.now).endPause(), nil
				d.sendTick()
			}
			d.report(s, news, holding, d.now-3)
		}
		for second := start; second < end; second++ {
			for n, tenant := range truth[second] {
				got, err := d.table.Holder(address.From(address.Shared, host(byte(n))), sec(second).Add(time.Millisecond))
				if err != nil || got.Workload != tenant.Workload && (got.Workload != "" || second >= faultsEnd) {
					t.Fatalf("seed %d: at %d s address %d has %+v, %v, and truly %q", seed, second, n, got, err, tenant.Workload)
				}
				if all++; got.Workload == tenant.Workload {
					named++
				}
			}
		}
	}
	if t.Logf("%d of %d seconds are exact", named, all); named < all*3/4 {
		t.Error("too many are left to nobody")
	}
}

func TestAListBringsBackThePromisesThatRetiringAStaleSourceEnded(t *testing.T) {
	d, held := newDesk(t), []api.Event{endpoint(), leased(100, 1, "db"), leased(1020, 2, "cart"), endpointRoute(1, "db")}
	for i := range held {
		held[i].UntilReleased = true
	}
	s := d.program()
	d.report(s, held, nil, 900)
	d.scenario = d.restoreAt(800, 2000)
	d.change(api.Retire, "sched")
	d.wantHolders(1500, "", "", "")
	for _, sender := range []*client.LeaseSource{s, d.program()} {
		d.report(sender, nil, held, 1900)
		d.wantHolders(1950, "door", "db", "cart")
		d.wantBackends(1950, "db")
	}
}

func TestAListBringsBackThePlainEventsThatRetiringAStaleSourceEnded(t *testing.T) {
	for _, cursor := range []int{950, 1900} {
		d, early := newDesk(t), leased(100, 4, "early")
		held := []api.Event{leased(100, 3, "ousted"), endpoint(), leased(100, 1, "db"), leased(1020, 2, "cart"), endpointRoute(1, "db"), endpointRoute(2, "ousted")}
		s := d.program()
		d.report(s, append(held, early), nil, 900)
		theirs := []api.Event{leased(910, 3, "theirs"), routed(910, 2, "theirs")}
		d.send(api.LeaseRequest{Source: "other", CompleteBefore: at(920), Events: theirs})
		d.scenario = d.restoreAt(800, 2000)
		d.list("other", theirs...)
		d.change(api.Retire, "sched")
		d.wantHolders(1500, "", "", "", "theirs", "")
		if cursor < 960 {
			d.report(s, nil, append(held, early), cursor)
		}
		for _, sender := range []*client.LeaseSource{s, d.program()} {
			d.report(sender, []api.Event{releaseOf(early, 960)}, held, 1910)
			d.wantHolders(1950, "door", "db", "cart", "theirs", "")
			d.wantBackends(1950, "db", "theirs")
		}
	}
}

func TestARenewalWaitsForWhatOtherSourcesHaveYetToSend(t *testing.T) {
	d, held := newDesk(t), []api.Event{leased(100, 0, "db"), leased(100, 1, "ousted")}
	s := d.program()
	d.states("other", 900)
	d.report(s, held, nil, 900)
	d.scenario = d.restoreAt(800, 2000)
	d.change(api.Retire, "sched")
	d.report(s, nil, held, 1900)
	d.list("other", leased(910, 1, "theirs"))
	d.report(s, nil, held, 1910)
	d.wantHolders(1950, "db", "theirs")
}

func TestAListWithNoTimeKeepsTheRenewalsOfAnEarlierRun(t *testing.T) {
	d, held := newDesk(t), []api.Event{leased(100, 0, "db")}
	s := d.program()
	d.report(s, held, nil, 900)
	d.scenario = d.restoreAt(800, 2000)
	d.change(api.Retire, "sched")
	d.report(s, nil, held, 1900)
	d.closes(s)
	s = d.program()
	d.call(func() ([]client.TooLate, error) { return s.List(t.Context(), held, time.Time{}) })
	d.report(s, nil, held, 1950)
	d.wantHolders(1990, "db")
}

func TestARenewalThatIsTurnedDownMovesNoVerdict(t *testing.T) {
	s := newScenario(t)
	s.sendOnly("other", leased(200, 0, "theirs"))
	s.send(api.LeaseRequest{Source: "sched", CompleteBefore: at(900), Events: []api.Event{leased(100, 0, "ousted")}})
	s = s.restoreAt(800, 2000)
	s.change(api.Retire, "sched")
	renewal := leased(100, 0, "ousted")
	renewal.Time = s.source("sched").RetiredAt.UTC()
	if answer, _ := s.try(api.LeaseRequest{Source: "sched", Events: []api.Event{renewal, leased(300, 1, "late")}}); len(answer.TooLate) != 1 || answer.TooLate[0].Index != 1 {
		t.Errorf("the verdicts are %+v", answer.TooLate)
	}
}

func (d *desk) sends(s *client.LeaseSource, completeBefore time.Time, events ...api.Event) {
	d.call(func() ([]client.TooLate, error) { return s.Send(d.Context(), events, completeBefore) })
}

// restarted returns the successor of a program that has sent some events, and has died.
func restarted(t *testing.T, held ...api.Event) (*desk, *client.LeaseSource) {
	d := newDesk(t)
	d.sends(d.program(), at(500), held...)
	return d, d.program()
}

func TestAfterARestartNoSendIsPartOfTheList(t *testing.T) {
	held := []api.Event{leased(100, 0, "db"), leased(100, 1, "cart")}
	d, s := restarted(t, held...)
	d.report(s, held, held[:1], 900)
	d.wantHolders(950, "db", "")
}

func TestAfterARestartARetirementLeavesPlainLeases(t *testing.T) {
	d, s := restarted(t, leased(100, 0, "db"))
	d.sends(s, at(600))
	d.change(api.Retire, "sched")
	d.wantHolders(950, "db")
}

func TestAfterARestartAListingLastsUntilATimeIsStated(t *testing.T) {
	d, s := restarted(t, leased(100, 0, "db"), leased(100, 1, "cart"))
	d.call(func() ([]client.TooLate, error) { return s.List(t.Context(), nil, time.Time{}) })
	d.sends(s, at(900), leased(100, 0, "db"))
	d.wantHolders(950, "db", "")
	d.want(900, unset)
}

func TestAfterARestartAProgramThatResumesHearsOfARetirement(t *testing.T) {
	db := leased(100, 0, "db")
	db.UntilReleased = true
	for _, live := range []bool{false, true} {
		d, s := restarted(t, db)
		if s.Resumes = true; live {
			d.sends(s, at(600))
		}
		d.change(api.Retire, "sched")
		d.report(s, nil, []api.Event{db}, 900)
		d.wantHolders(950, "db")
	}
}

func (d *desk) lists(s *client.LeaseSource, progress int, events ...api.Event) {
	d.call(func() ([]client.TooLate, error) { return s.List(d.Context(), events, at(progress)) })
}

func TestAfterARestartNoRangeOwnsTheUnsentTime(t *testing.T) {
	ranged := func(prefix, service string) api.Event {
		return api.Event{Kind: api.Acquire, Time: at(100), Prefix: netip.MustParsePrefix(prefix), Workload: service, Service: service}
	}
	held := []api.Event{leased(100, 0, "db"), ranged("10.0.0.0/31", "pool"), ranged("10.0.0.2/31", "outside"), officeRange(100)}
	all, none := []string{"db", "pool", "outside", "outside", "office"}, []string{"db", "", "", "", ""}
	for how, want := range map[string][]string{"sends": none, "lists": none, "resumes": all, "closed": none, "goes on": all} {
		t.Run(how, func(t *testing.T) {
			d := newDesk(t)
			s := d.program()
			if d.sends(s, at(500), held...); how == "closed" {
				d.closes(s)
			}
			if how != "goes on" {
				s = d.program()
			}
			if s.Resumes = how == "resumes"; how == "sends" {
				d.sends(s, at(900))
			}
			d.lists(s, 900, held...)
			d.wantHolders(499, all...)
			d.wantHolders(950, want...)
			d.wantHolders(d.now, all...)
			if (len(d.Notices) > 0) != (want[1] == "") {
				t.Errorf("the notices are %v", d.Notices)
			}
		})
	}
}

func TestAProgramThatResumesAnswersEachRetirementOnce(t *testing.T) {
	db := leased(100, 0, "db")
	db.UntilReleased = true
	d, _ := restarted(t, db)
	for start := range 4 {
		if start%2 == 0 {
			d.change(api.Retire, "sched")
		}
		s := d.program()
		s.Resumes = true
		if d.sends(s, at(600+10*start)); s.MustList() != (start%2 == 0) {
			t.Errorf("at start %d it must list: %v", start, s.MustList())
		}
		d.report(s, nil, []api.Event{db}, 605+10*start)
		d.wantHolders(950, "db")
	}
}

func TestAListOnlyRepeatsWhatFirstCameAfterARetirement(t *testing.T) {
	d, held := newDesk(t), []api.Event{endpoint(), leased(580, 1, "db"), leased(550, 2, "late"), routed(550, 1, "late")}
	for i := range held {
		held[i].UntilReleased = true
	}
	s := d.program()
	d.report(s, held[:2], nil, 500)
	d.change(api.Retire, "sched")
	d.report(s, nil, held[:2], 500)
	d.report(s, held[2:], nil, 900)
	d.want(900, unset)
	d.report(d.program(), nil, held, 950)
	d.wantHolders(960, "door", "db", "late")
	d.wantBackends(960, "late")
	d.wantNotices()
}

func TestAfterAListARangeOwnsWhatNoTermCanHaveHeld(t *testing.T) {
	d, s := restarted(t, officeRange(100), termed(100, 600, 0, "cart"))
	s.Resumes = true
	d.lists(s, 900, officeRange(100))
	d.wantHolders(550, "")
	d.wantHolders(600, "office")
}

func TestAfterARestartAJobThatClosesStandsBehindItsLeases(t *testing.T) {
	d, db := newDesk(t), leased(100, 0, "db")
	d.send(api.LeaseRequest{Source: "other", CompleteBefore: at(400), Events: []api.Event{db}})
	for run := range 2 {
		s := d.program()
		d.sends(s, at(500+run), db)
		d.closes(s)
	}
	d.send(api.LeaseRequest{Source: "other", Relist: true})
	d.list("other")
	d.wantHolders(950, "db")
}

func TestAProgramPromisesNoReplayByAnUnchangedTime(t *testing.T) {
	for _, overtaken := range []api.Event{leased(600, 0, "job"), termed(600, 9000, 0, "job")} {
		d := newDesk(t)
		s := d.program()
		d.sends(s, at(500))
		d.scenario = d.restoreAt(400, 2000).endPause()
		d.report(s, nil, nil, 500)
		d.run(40)
		d.report(s, []api.Event{overtaken}, nil, 2030)
		d.wantHolders(700, "")
	}
}

func TestAfterARestartAListDecidesNothingFromAfterItsTime(t *testing.T) {
	held := []api.Event{endpoint(), leased(550, 1, "cart"), routed(550, 1, "cart")}
	for _, cursor := range []int{490, 510} {
		d, s := restarted(t, append(held, leased(540, 2, "gone"), routed(560, 2, "gone"))...)
		d.report(s, nil, held[:1], cursor)
		d.report(s, nil, held[:1], 545)
		d.want(540, unset)
		d.report(s, held[1:], held, 900)
		d.wantHolders(600, "door", "cart", "")
		d.wantBackends(600, "cart")
		d.want(900, unset)
	}
}

func TestAfterARestartASourceThatWasRetiredAsItCameBackMustList(t *testing.T) {
	db := leased(100, 0, "db")
	db.UntilReleased = true
	for _, relist := range []bool{false, true} {
		d := newDesk(t)
		d.send(api.LeaseRequest{Source: "sched", Run: "1", CompleteBefore: at(500), Last: true, Events: []api.Event{db}})
		d.send(api.LeaseRequest{Source: "sched", Run: "2", Fresh: true, Relist: relist, CompleteBefore: at(510)})
		d.change(api.Retire, "sched")
		d.report(d.program(), nil, []api.Event{db}, 900)
		d.wantHolders(950, "db")
	}
}

func TestAfterARestartAListEndsOnlyTheReadinessThatItSpeaksFor(t *testing.T) {
	other := []api.Event{{Kind: api.Ready, Time: at(100), Service: "cart"}}
	for _, c := range []struct {
		since  int
		listed []api.Event
		stands bool
	}{{400, nil, false}, {950, other, true}, {400, other, false}} {
		d, s := restarted(t, api.Event{Kind: api.Unready, Time: at(c.since), Service: "db"}, leased(600, 0, "unconfirmed"))
		d.report(s, nil, c.listed, 510)
		d.report(s, nil, c.listed, 900)
		db, _ := d.table.Service("db")
		if _, unready := d.table.UnreadySince(db, sec(990)); unready != c.stands {
			t.Errorf("since %d s, with %d listed: it is unready: %v", c.since, len(c.listed), unready)
		}
	}
}
