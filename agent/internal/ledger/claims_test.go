package ledger

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

var office = netip.MustParsePrefix("10.2.0.0/16")

// hear has the map give an answer whenever it is asked about any address.
func (b *bench) hear(m *aMap, vacant []api.Vacancy, rivals ...api.Event) {
	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		answer, refusal := m.take(r)
		if len(r.AskVacant)+len(r.AskRanges) > 0 {
			answer.Vacant, answer.Rivals = vacant, rivals
		}
		return answer, refusal
	})
}

func successor(at float64) api.Event {
	return api.Event{Kind: api.Acquire, Time: second(at), Address: netip.MustParseAddr(address), Workload: "db@1", Service: "db"}
}

func (b *bench) wantAcquires(from float64, want ...float64) {
	b.t.Helper()
	got := b.acquiresFrom(from)
	if !slices.EqualFunc(got, want, func(e api.Event, at float64) bool { return e.Time.Equal(second(at)) }) {
		b.t.Errorf("it acquires %+v, want that at %v s", got, want)
	}
}

// newLine returns a static source that has listed a holder since 80 s, until 90 s.
func newLine(t *testing.T, line *Holder) (*bench, *aMap) {
	b, m := newBench(t), newMap("map")
	b.Renew, b.Delay = true, 0
	b.restart()
	b.Answer(m.take)
	b.seeEach(80, 90, line)
	return b, m
}

func onNode(h *Holder, machine bool) (live, dead *Holder) {
	if h.Node, h.Machine = "n1", machine; machine {
		dead = h.at(address, Heard)
	} else {
		dead = h.at(address, Assigned)
	}
	dead.Unreachable = true
	return h, dead
}

func TestLineWaitsUntilAVacancyIsSure(t *testing.T) {
	line := holder("db").at(address, Heard)
	b, m := newLine(t, line)
	b.tell(m, api.Vacancy{Since: second(89), Unsure: true})
	b.seeEach(90, 102, line)
	b.wantAcquires(81)
	b.tell(m, api.Vacancy{Since: second(89)})
	b.see(102, line)
	b.wantAcquires(81, 89)
}

func TestLineThatHasTakenItsAddressBackGivesWay(t *testing.T) {
	line := holder("db").at(address, Heard)
	b, m := newLine(t, line)
	b.tell(m, api.Vacancy{Since: second(89)})
	b.seeEach(90, 100, line)
	b.tell(m, api.Vacancy{Since: second(89), Contested: true})
	b.seeEach(100, 110, line)
	b.want(nobody, 89, 109)
	b.tell(m, api.Vacancy{Since: second(89)}) // The rival was another that took it back, and gave way too.
	b.seeEach(110, 130, line)
	if b.want("db", 89.1, 129); len(b.acquiresFrom(81)) != 2 {
		t.Errorf("it acquires %+v", b.acquiresFrom(81))
	}
}

func TestRangeIsTakenBack(t *testing.T) {
	line := holder("office")
	line.Addresses = []Address{{office, Heard}}
	b, m := newLine(t, line)
	b.hear(m, []api.Vacancy{{Prefix: office, Since: second(89)}})
	b.seeEach(90, 105, line)
	b.wantAcquires(81, 89)
}

func TestLineSecondsAnotherSourceThatSaysTheSame(t *testing.T) {
	for service, copies := range map[string][]float64{"e/office": {85}, "office": nil} {
		line := holder("office")
		line.Addresses = []Address{{office, Heard}}
		b, m := newBench(t), newMap("map")
		b.Renew, b.Delay, b.ServicePrefix = true, 0, "e/"
		b.restart()
		b.Answer(m.take)
		b.seeEach(80, 90, line)
		b.hear(m, nil, api.Event{Kind: api.Acquire, Time: second(85), Prefix: office, Workload: "office", Service: service, Role: api.RoleService})
		b.seeEach(90, 105, line)
		b.wantAcquires(81, copies...)
	}
}

func TestDeadHolderNeverEndsItsSuccessorsLease(t *testing.T) {
	relist := func(b *bench, dead *Holder) {
		b.restart()
		b.source.look = func() (Snapshot, error) {
			return Snapshot{Known: second(130), Taken: second(130), Holders: []*Holder{dead}, Relisted: true, Missed: true}, nil
		}
		if err := b.source.step(b.t.Context()); err != nil {
			b.t.Fatal(err)
		}
	}
	for name, upset := range map[string]func(*bench, *aMap, *Holder){
		"a new list": func(b *bench, _ *aMap, dead *Holder) { relist(b, dead) },
		"a retirement": func(b *bench, m *aMap, _ *Holder) {
			b.restart()
			m.RetiredAt = second(110)
		},
		"a front": func(b *bench, m *aMap, dead *Holder) {
			b.Answer(m.take) // Its lease ends the successor's.
			if dead.Machine {
				b.seeEach(120, 125, dead, holder("front").at(address, Heard))
			}
		},
	} {
		for _, machine := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				b, m := newBench(t), newMap("map")
				live, dead := onNode(holder("old").started(0), machine)
				b.Answer(m.take)
				b.seeEach(70, 80, live)
				b.seeEach(80, 100, dead)
				b.hear(m, nil, successor(99))
				b.seeEach(100, 120, dead)
				upset(b, m, dead)
				b.seeEach(131, 140, dead)
				if got := slices.DeleteFunc(b.acquiresFrom(99), func(e api.Event) bool { return e.Workload == "front" }); len(got) > 0 {
					t.Errorf("machine %v: it acquires %+v", machine, got)
				}
				b.see(140, live)
				b.want("old", 140)
			})
		}
	}
	t.Run("the successor came unwatched", func(t *testing.T) {
		b, m := newBench(t), newMap("map")
		_, dead := onNode(holder("old").started(0), false)
		b.Answer(m.take)
		b.seeEach(90, 100, dead)
		b.hear(m, nil, successor(120))
		relist(b, dead)
		b.seeEach(131, 140, dead)
		b.wantAcquires(120)
		b.want(nobody, 100, 119)
	})
}

func TestHolderThatIsDeadWhenFirstSeenEndsNoLease(t *testing.T) {
	for _, machine := range []bool{false, true} {
		for rival, owner := range map[string]string{"db@1": nobody, "old": "old"} {
			b, m, e := newBench(t), newMap("map"), successor(50)
			live, dead := onNode(holder("old").started(0), machine)
			m.SettledBefore, e.Workload = second(90), rival
			b.hear(m, nil, e)
			b.seeEach(100, 120, dead)
			if b.want(owner, 100, 119); owner == nobody {
				b.wantAcquires(0)
			}
			b.see(120, live)
			b.want("old", 120)
		}
	}
}

func TestPodThatGoesAtAnUnknownTimeEndsNoRivalsLease(t *testing.T) {
	b, m := newBench(t), newMap("map")
	pod, _ := onNode(holder("job").started(0), false)
	b.hear(m, nil, successor(95))
	b.seeEach(90, 100, pod)
	gone := *pod
	gone.Deleted, gone.Unseen = true, Span{mark(0), mark(102)}
	b.see(100, &gone)
	b.seeEach(101, 105)
	b.wantAcquires(95)
	b.want("job", 101.9) // Beside the rival's claim, so there is no owner.
	b.want(nobody, 102)
}

func TestPodThatANewListLacksKeepsItsLastSecondsFromRanges(t *testing.T) {
	b := newBench(t)
	pod, _ := onNode(holder("job").started(0), false)
	b.seeEach(90, 100, pod)
	b.source.look = func() (Snapshot, error) { return Snapshot{Known: second(105), Taken: second(105), Relisted: true}, nil }
	if err := b.source.step(t.Context()); err != nil {
		t.Fatal(err)
	}
	for at, want := range map[float64]int{104: 2, 106.9: 2, 107: 0} {
		if got := b.Claims("", address, second(at)); len(got) != want {
			t.Errorf("at %v s the claims are %+v", at, got)
		}
	}
}

func TestRouteThatWasEditedAndPutBackUnseenIsNotKnownForThatTime(t *testing.T) {
	for written, between := range map[float64]string{5: "db", 30: ""} {
		b, edge := newBench(t), holder("edge").started(0)
		edge.Role, edge.Member, edge.Routes = api.RoleGateway, true, map[uint16]Backend{443: {"db", 80}}
		b.routes = map[Listener]Backend{{"edge", 443}: {"db", 80}}
		b.see(10, edge)
		b.see(11, edge)
		edge.RoutesEdited = mark(written)
		b.seeEach(40, 42, edge)
		for at, want := range map[float64]string{10.5: "db", 12: between, 39: between, 40: "db", 41: "db"} {
			if got := b.Route("edge", 443, second(at)); got.Backend != want {
				t.Errorf("written at %v s, the route at %v s is %+v", written, at, got)
			}
		}
		b.wantNoneLate()
	}
}

func TestRestartedLineEndsNoLeaseOfItsSuccessor(t *testing.T) {
	for name, upset := range map[string]func(*bench){
		"a restart":  func(*bench) {},
		"an upgrade": func(b *bench) { b.source.book.ClusterID = "" },
		"an outage":  func(b *bench) { b.source.keepWatch() },
	} {
		t.Run(name, func(t *testing.T) {
			line := holder("old").at(address, Heard)
			b, m := newLine(t, line)
			b.hear(m, nil, successor(85))
			look := b.source.look
			b.restart()
			b.source.look = look
			upset(b)
			b.seeEach(90, 100, line)
			b.wantAcquires(81)
			b.tell(m, api.Vacancy{Since: second(99)})
			b.seeEach(100, 110, line)
			b.wantAcquires(81, 99)
		})
	}
}

func TestFrontThatChangesItsOwnerEndsNoLeaseOfItsSuccessor(t *testing.T) {
	for _, left := range []float64{92, 110} { // The first is before the change, but is heard of after it.
		b, m, front := newBench(t), newMap("map"), holder("shop").at(address, Heard)
		b.Answer(m.take)
		b.seeEach(70, 85, front)
		b.hear(m, nil, successor(85))
		b.seeEach(85, 95, front)
		front.Service = "canary"
		b.seeEach(95, 100, front)
		b.restart()
		b.seeEach(100, 102, front)
		b.wantAcquires(71)
		b.tell(m, api.Vacancy{Since: second(left)})
		b.seeEach(102, 125, front)
		if b.want("canary", max(left, 100), 124); len(b.acquiresFrom(71)) != 1 {
			t.Errorf("it acquires %+v", b.acquiresFrom(71))
		}
		b.wantNoneLate()
	}
}
