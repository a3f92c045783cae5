package ledger

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

// tell has the map say v of each address that it is asked about.
func (b *bench) tell(m *aMap, v api.Vacancy) {
	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		answer, refusal := m.take(r)
		for _, v.Address = range r.AskVacant {
			answer.Vacant = append(answer.Vacant, v)
		}
		return answer, refusal
	})
}

func (b *bench) seeEach(from, until int, holders ...*Holder) {
	b.t.Helper()
	for at := from; at < until; at++ {
		b.see(float64(at), holders...)
	}
}

func (b *bench) acquiresFrom(n float64) []api.Event {
	return b.Events(func(e api.Event) bool { return isAcquire(e) && !e.Time.Before(second(n)) })
}

func TestPodOnADeadMachineEndsNoLeaseOfItsSuccessor(t *testing.T) {
	for rival, blanks := range map[bool]int{false: 2, true: 0} {
		b, cart, m := newBench(t), holder("cart").started(0), newMap("map")
		b.Answer(m.take)
		cart.Node = "n1"
		b.seeEach(90, 100, cart)
		cart.Unreachable = true
		if b.seeEach(100, 110, cart); rival {
			b.tell(m, api.Vacancy{Since: second(109), Contested: true})
		}
		b.seeEach(110, 112, cart)
		b.see(112)
		b.restart()
		b.source.book.renewAll = true
		b.source.book.withdraw(mark(110)) // Its last seconds are worked out again.
		b.see(113)
		got := b.Events(func(e api.Event) bool { return isAcquire(e) && e.Workload != "cart" })
		if min(len(got), 2) != blanks {
			t.Errorf("with a rival: %v, it acquires %+v", rival, got)
		}
		for _, e := range got {
			if e.UntilReleased {
				t.Errorf("%+v would conflict with the next tenant of another source", e)
			}
		}
	}
}

func TestDeadMachineEndsNoLeaseOfItsSuccessor(t *testing.T) {
	for _, known := range []bool{false, true} {
		b, live, m := newBench(t), holder("n1"), newMap("map")
		b.Answer(m.take)
		live.Node, live.Machine = "n1", true
		dead := live.at(address, Heard)
		dead.Unreachable = true
		if b.seeEach(50, 70, live); known {
			b.tell(m, api.Vacancy{Since: second(70), Contested: true})
		}
		b.seeEach(70, 100, live)
		b.seeEach(100, 130, dead)
		if got := b.acquiresFrom(51); known {
			b.want(nobody, 89, 129)
		} else if len(got) != 1 || got[0].UntilReleased || !got[0].Time.Equal(second(89)) {
			t.Errorf("it acquires %+v, want one that any lease since the stated progress ends", got)
		}
		b.Answer(m.take)
		b.see(130, live)
		if e := b.Owner(address, second(130)); e.Service != "n1" || !e.UntilReleased {
			t.Errorf("when the machine is back the owner is %+v", e)
		}
		b.wantNoneLate()
	}
}

func TestLineHasItsAddressBackFromWhenItWasLeft(t *testing.T) {
	b, line, m := newBench(t), holder("db").at(address, Heard), newMap("map")
	b.Renew, b.Delay = true, 0
	b.restart()
	b.Answer(m.take)
	b.seeEach(80, 90, line)
	b.restart()
	b.tell(m, api.Vacancy{Since: second(90), Contested: true})
	b.seeEach(90, 103, line)
	b.want("db", 102)
	b.tell(m, api.Vacancy{Since: second(100)})
	b.seeEach(103, 115, line)
	if got := b.acquiresFrom(91); len(got) != 1 || !got[0].Time.Equal(second(100)) {
		t.Errorf("it acquires %+v", got)
	}
}

func TestRewrittenLineKeepsItsAddressOnlyForTheSameService(t *testing.T) {
	for service, between := range map[string]string{"db": "db", "mail": nobody} {
		b, next := newBench(t), holder(service).at(address, Heard)
		next.Workload = "rewritten"
		b.see(10, holder("db").at(address, Heard))
		b.see(20, holder("db").at(address, Heard))
		b.see(40, next)
		b.want("db", 19.9)
		b.want(between, 20, 39.9)
		b.want(service, 40)
		b.wantNoneLate()
	}
}

func TestNewRecordOfARunningContainerIsNotLate(t *testing.T) {
	b, web := newBench(t), holder("web").started(0)
	web.Node = "n1"
	mirror := *web
	mirror.Workload = "mirror"
	b.see(1, web)
	b.see(100, web)
	b.see(101)
	b.see(102, &mirror)
	b.want("web", 0, 89, 91, 100.5, 101.5, 200)
	b.wantNoneLate()
}

func TestOnlyAMapThatKnowsTheFieldIsAskedToReleaseOnRetiring(t *testing.T) {
	for _, id := range []string{"", "map"} {
		b := newBench(t)
		b.answer(api.LeaseResponse{ClusterID: id})
		b.see(10, holder("db").at(address, Heard))
		if r := b.Requests()[len(b.Requests())-1]; !hasEvents(r) || r.ReleaseOnRetire != (id != "") {
			t.Errorf("the map %q was sent %+v", id, r)
		}
	}
}

func TestDeadMachineKeepsItsLiveTimeAgainstAFront(t *testing.T) {
	b, front := newBench(t), holder("front").at(address, Heard)
	live, dead := onNode(holder("n1"), true)
	b.Answer(newMap("map").take)
	b.seeEach(50, 100, live, front)
	b.see(100, dead, front)
	b.restart()
	b.seeEach(101, 130, dead, front)
	b.want("n1", 60, 89, 98.9)
	b.want(nobody, 99, 129)
	b.wantNoneLate()
}
