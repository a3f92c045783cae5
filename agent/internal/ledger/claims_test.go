package ledger

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestPodThatANewListLacksKeepsItsLastSecondsFromRanges(t *testing.T) {
	b := newBench(t)
	pod, _ := onNode(holder("job").started(0), false)
	b.seeEach(90, 100, pod)
	b.relist(105)
	b.want(nobody, 104, 106.9)
	b.wantClaimed(true, 104, 106.9)
	b.wantClaimed(false, 107)
}

// wantClaimed checks whether the one address is kept from wider ranges at some times.
func (b *bench) wantClaimed(want bool, seconds ...float64) {
	b.t.Helper()
	for _, n := range seconds {
		if got := b.Claims("", address, second(n)); len(got) > 0 != want {
			b.t.Errorf("at %v s the claims are %+v", n, got)
		}
	}
}

func TestLineThatCameOrWentUnwatchedKeepsThatTimeFromRanges(t *testing.T) {
	b, line := newBench(t), holder("db").at(address, Heard)
	b.see(10)
	b.see(50, line)
	b.see(60, line)
	b.see(100)
	b.wantClaimed(false, 9, 100)
	b.wantClaimed(true, 10, 49, 60, 99)
	b.want(nobody, 49, 60)
	b.wantNoneLate()
}

func TestClaimKeepsOutOfTheTimesOfTenantsThatTheBookHasForgotten(t *testing.T) {
	b, virtualIP := newBench(t), holder("front").at(address, Heard)
	for n := 0.0; n < 400; n += 20 {
		b.see(n, virtualIP)
		b.see(n+10, virtualIP, holder(fmt.Sprint("job-", n)).started(n+2).finished(n+4))
		b.restart()
	}
	b.seeEach(400, 402, virtualIP)
	for n := 0.0; n < 400; n += 20 {
		b.want(fmt.Sprint("job-", n), n+2, n+4.9)
		b.want("front", n+1.9, n+5)
	}
	for _, ts := range b.source.state.addresses {
		if len(ts) > 1 || len(ts[0].Claims) > 1 {
			t.Errorf("the book keeps %d tenancies, and the claims %+v", len(ts), ts[0].Claims)
		}
	}
	b.wantNoneLate()
}

func TestOnlyWhatChangesIsSent(t *testing.T) {
	b, edge := newBench(t), gateway("edge-1", address, "cart").started(0)
	b.routes = edgeTo("cart")
	b.see(10, edge)
	all := func(api.Claim) bool { return true }
	listed := len(b.Sent(all))
	if b.seeEach(11, 40, edge); len(b.Sent(all)) > listed {
		t.Errorf("it has also sent %+v", b.Sent(all)[listed:])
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

func TestDeadMachineKeepsItsLiveTimeAgainstAFront(t *testing.T) {
	b, virtualIP := newBench(t), holder("front").at(address, Heard)
	live, dead := onNode(holder("n1"), true)
	b.seeEach(50, 100, live, virtualIP)
	b.see(100, dead, virtualIP)
	b.restart()
	b.seeEach(101, 130, dead, virtualIP)
	b.want("n1", 60, 89, 98.9)
	b.want(nobody, 99, 129)
	b.wantNoneLate()
}

// Kubernetes keeps 12,500 finished pods. Work that grows with their cube does not end in hours.
func TestThousandsOfFinishedPodsAtOneAddressAreClaimedAtOnce(t *testing.T) {
	b := newBench(t)
	var jobs []*Holder
	for i := range 3000 {
		jobs = append(jobs, holder(fmt.Sprint("job-", i)).started(float64(-3*i-3)).finished(float64(-3*i-2)))
	}
	b.see(10, append(jobs, holder("cart").started(5))...)
	b.want("job-0", -3, -1.1)
	b.want("job-2999", -9000)
	b.want(nobody, -0.5, -3.5)
	b.want("cart", 5)
}
