package finality

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// leaseIdle leases so many addresses that make no calls.
func (e *replay) leaseIdle(addresses int) {
	for i := 0; i < addresses; {
		req := api.LeaseRequest{Source: "idle", EventsOnly: true}
		for ; i < addresses && len(req.Events) < 10_000; i++ {
			ip := netip.AddrFrom4([4]byte{11, byte(i >> 16), byte(i >> 8), byte(i)})
			req.Events = append(req.Events, api.Event{Kind: api.Acquire, Time: e.began, Address: ip, Workload: fmt.Sprint(i), Service: "idle"})
		}
		e.must(func(node int, done func(*api.Error)) {
			e.nodes[node].SubmitLeases(req, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal) })
		})
	}
}

// The fleet is large enough for new leaders to copy their nodes' templates. Each fault comes amid the late leases of some flows.
func TestALargeFleetIsExactThoughLeadsMoveBeforeLateLeases(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := start(t).replay(3*time.Hour, time.Minute, 300)
	e.leaseIdle(flowlog.ManyAddresses)
	for turn := range 18 {
		r := e.nextBatch()
		e.send(r)
		e.sent = append(e.sent, r)
		e.wait(2 * time.Second)
		e.tell(e.sites[0], e.until) // The old leader has no time for these corrections.
		switch node := turn % len(e.nodes); turn {
		case 6, 7:
			e.empty(node)
		case 11, 12:
			e.hosts[node].Crash()
			e.wait(5 * time.Second)
			e.nodes[node], e.endpoints[node] = e.bootOne(e.hosts[node])
		default:
			e.hosts[node].Pause()
			e.After(5*time.Second, e.hosts[node].Resume)
			e.wait(e.Between(0, 8*time.Second))
		}
		e.tellAll()
		e.wait(6 * time.Second)
	}
	e.finish()
	e.wantExact()
}
