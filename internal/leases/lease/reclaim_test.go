package lease

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

const anHour = 3600

// age moves the horizon to a second, and reclaims what is past the retention from there.
func (s *scenario) age(now, retention int) {
	expired := max(s.expired, sec(now-retention))
	s.Expire(expired)
	s.archive(now)
	if s.ReclaimIsDue(expired) {
		s.Reclaim(expired)
	}
	s.chore()
}

func (s *scenario) id(name string) hop.ServiceID {
	s.Helper()
	id, ok := s.Service(name)
	if !ok || s.Name(id) != name {
		s.Fatalf("%s has id %d, which is named %q", name, id, s.Name(id))
	}
	return id
}

func (s *scenario) wantNames(want ...string) {
	s.Helper()
	var got []string
	for id := 1; id < s.Names().Len(); id++ {
		got = append(got, s.Name(hop.ServiceID(id)))
	}
	if !slices.Equal(got, want) {
		s.Fatalf("in epoch %d the names are %q, want %q", s.Names().Epoch(), got, want)
	}
}

func TestAnIDIsNamelessForAnEpochAndThenGivenAgain(t *testing.T) {
	s := newScenario(t)
	proxy := acquired(10, pod, "old-1")
	proxy.Role = api.RoleProxy
	s.from("gone").send(proxy, released(20, pod, "old-1"))
	s.from("agent").send(acquired(10, "10.0.0.8", "db-1"))
	s.age(anHour/2, anHour)
	s.age(3*anHour, anHour)
	s.wantNames("old", "db")
	before := s.Names()
	if s.Routes(sec(9*anHour).Window()).Role(1) != hop.Proxy {
		t.Error("the proxy is none")
	}

	s.age(4*anHour, anHour)
	s.send(acquired(4*anHour, "10.0.0.9", "early-1"))
	s.wantNames("", "db", "early")
	s.age(5*anHour, anHour)
	s.send(acquired(5*anHour, pod, "new-1"))
	s.wantNames("new", "db", "early")
	s.wantHistory(pod, "0 older than all history", "7200 never leased", "18000 new-1")
	if _, ok := s.Service("old"); ok || before.Name(1) != "old" || before.Epoch().Near(s.Names().Epoch()) {
		t.Errorf("epoch %d has %q, and epoch %d knows it: %t", before.Epoch(), before.Name(1), s.Names().Epoch(), ok)
	}
	if role := s.Routes(sec(9 * anHour).Window()).Role(1); role != hop.Plain || len(s.sources.list) != 1 {
		t.Errorf("the new service has role %d, and the sources are %v", role, s.sources.list)
	}
}

func TestRoutesAndReadinessKeepNamesOnlyWhileTheyMatter(t *testing.T) {
	s := newScenario(t)
	unready := func(service string) api.Event {
		return api.Event{Kind: api.Unready, Time: sec(10).UTC(), Service: service}
	}
	s.send(routed(10, "gw", 80, "web"), routed(10, "tunnel", 80, "preview"), routed(20, "tunnel", 80, ""), unready("web"), unready("job"))
	s.age(2*anHour, anHour)
	s.wantNames("gw", "web", "tunnel", "preview", "job")
	s.age(5*anHour, anHour)
	s.wantNames("gw", "web", "", "", "")
	if _, ok := s.UnreadySince(2, sec(5*anHour)); !ok || len(s.routes.ports) != 1 || len(s.readiness.all) != 1 {
		t.Errorf("unready: %t; %d ports and %d statements are kept", ok, len(s.routes.ports), len(s.readiness.all))
	}
}

// A job held an address over [from, until), and its rows have id.
type job struct {
	name, addr  string
	from, until int
	id          hop.ServiceID
}

func (s *scenario) wantNamed(j job, inWhois bool) {
	s.Helper()
	if name := s.Name(j.id); sec(j.until) > s.Names().Since().Add(-forgetGrace) && name != j.name {
		s.Fatalf("the rows of %+v would be named %q", j, name)
	}
	if !inWhois {
		return
	}
	h, err := s.Holder(shared(j.addr), sec(j.until)-1)
	if err != nil || h.Service != j.name && (h.Reason != Forgotten || sec(j.until) > s.expired) {
		s.Fatalf("the address of %+v was held by %+v: %v", j, h, err)
	}
}

// Jobs come and go for a week, under a cap that holds a day of them. Retention changes,
// and the table restarts. A twin that never restarts must stay the same, byte for byte.
func TestNoTimeWithinRetentionEverGetsAnotherName(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(6) {
		var jobs []job
		r, s, twin := rand.New(rand.NewPCG(seed, 0)), newScenario(t), newScenario(t)
		busyUntil, retention := [12]int{}, anHour
		for now := 0; now < 7*24*anHour; {
			s.maxServices, twin.maxServices = 150, 150
			next := now + 1 + r.IntN(anHour)
			if a := r.IntN(len(busyUntil)); busyUntil[a] < now {
				// Some names come back, before or after they are freed.
				j := job{fmt.Sprint("job", len(jobs)-r.IntN(2)*r.IntN(30)+30), fmt.Sprint("10.0.0.", a), now, now + 1 + r.IntN(9*anHour), 0}
				workload := fmt.Sprint(j.name, "-", now)
				for _, table := range []*scenario{s, twin} {
					table.from(fmt.Sprint("import-", now/anHour)).send(acquired(j.from, j.addr, workload), released(j.until, j.addr, workload))
				}
				j.id, busyUntil[a] = s.id(j.name), j.until
				jobs = append(jobs, j)
			}
			if now = next; r.IntN(20) == 0 {
				retention = 60 + r.IntN(12*anHour)
			}
			s.age(now, retention)
			twin.age(now, retention)
			if r.IntN(5) == 0 {
				s.restart()
			}
			for _, j := range jobs[max(0, len(jobs)-60):] {
				s.wantNamed(j, r.IntN(10) == 0)
			}
		}
		if !bytes.Equal(s.snapshot(), twin.snapshot()) {
			t.Errorf("seed %d: restarts have changed the table", seed)
		}
		if s.Names().Len() > len(jobs)/3 || len(s.sources.list) > 30 || s.segments[0].Horizon < s.forgotten.Add(-widestFile) {
			t.Errorf("seed %d: after %d jobs there are %d ids, %d sources and files from %v", seed, len(jobs), s.Names().Len(), len(s.sources.list), s.segments[0].Horizon)
		}
	}
}

func TestAFastReplayLeavesNoFileThatOutlastsRetention(t *testing.T) {
	s := newScenario(t)
	for now := 5 * anHour; now < 30*24*anHour; now += 5 * anHour {
		s.send(acquired(now-1, pod, fmt.Sprint("job-", now)))
		s.age(now, 48*anHour)
	}
	if files := s.disk.Files(); len(files) > (48+2+12)/5+1 {
		t.Errorf("%d files are kept: %v", len(files), files)
	}
}

func TestATableThatAnEarlierReleaseFilledRecovers(t *testing.T) {
	s := newScenario(t)
	s.maxServices = 49
	for h := range 48 {
		s.send(acquired(h*anHour, pod, fmt.Sprint("job", h, "-1")))
	}
	s.Expire(sec(42 * anHour))
	s.archive(48 * anHour) // One file has them all.
	s.Upgrade()
	s.restart()
	s.maxServices = 49
	wantRefusal := func(code api.Code) {
		t.Helper()
		if _, refusal := s.try(acquired(48*anHour, pod, "new-1")); refusal == nil || refusal.Code != code {
			t.Fatalf("got %v, want %s", refusal, code)
		}
	}
	if wantRefusal(api.CodeOverloaded); s.Reclaim(s.expired) {
		t.Fatal("names were freed before the survey")
	}
	survey, err := s.Survey()()
	s.must(err)
	s.must(s.TakeSurvey(survey))
	for range 2 { // No time passes, since no lease is taken.
		wantRefusal(api.CodeOverloaded)
		s.age(48*anHour, 6*anHour)
	}
	s.send(acquired(48*anHour, pod, "new-1"))
	if h, err := s.Holder(shared(pod), sec(40*anHour)); s.id("new") != 1 || s.NameCount() != 10 || h.Service != "job40" {
		t.Errorf("%d names are left, and the oldest holder is %+v: %v", s.NameCount(), h, err)
	}
}

func TestLoweringRetentionMakesRoomWhileNothingBecomesFinal(t *testing.T) {
	s := newScenario(t)
	s.maxServices = 25
	for h := range 24 {
		s.send(acquired(h*anHour, pod, fmt.Sprint("job", h, "-1")))
		s.age(h*anHour+1, 100*anHour)
	}
	if _, refusal := s.try(acquired(24*anHour, pod, "new-1")); refusal == nil || refusal.Code != api.CodeInvalid {
		t.Fatalf("got %v", refusal)
	}
	s.age(23*anHour+1, 6*anHour)
	s.age(23*anHour+1, 6*anHour)
	s.send(acquired(24*anHour, pod, "new-1"))
}

func TestAYoungTableForgetsNothing(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(100*anHour, pod, "a-1"), acquired(101*anHour, pod, "b-1"))
	s.age(102*anHour, 50*anHour)
	s.wantHistory(pod, "0 never leased", "360000 a-1", "363600 b-1")
}
