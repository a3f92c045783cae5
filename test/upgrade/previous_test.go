package upgrade

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Two regions roll from the program that $LEASEMAP_OLD names to today's, and back. East finishes while west still runs the old one.
func TestRollingFromTheLastRelease(t *testing.T) {
	old := os.Getenv("LEASEMAP_OLD")
	if old == "" {
		t.Skip("it needs $LEASEMAP_OLD")
	}
	regions := startRolling(t, func() releases { return releases{old, today(), todaysVersion - 1} }, rollingPort+1600, "east", "west")
	load := startTraffic(t.Context(), regions)
	for i, r := range regions {
		r.betweenNodes = func() { r.leaseAndRetire(i) }
		r.rollThereAndBack(load)
		r.finalize()
		r.leaseAndRetire(i)
		r.checkPreviousIsRefused()
	}
	checkTraffic(t, load)
}

// crowdSize is over twice the size at which today's program divides its lease table.
const crowdSize = 17000

// leaseAndRetire has a new source claim many addresses and be retired. Every node must then have ended them.
func (r *rolled) leaseAndRetire(region int) {
	r.t.Helper()
	source, from := fmt.Sprint("crowd-", len(r.Leases)), time.Now()
	address := func(i int) netip.Addr { return liveAddress(region, 128, i) }
	request := api.LeaseRequest{
		Source: source, Run: "run", Open: true, Clock: from, Events: []api.Event{}, Services: []api.ServiceLabels{{Service: "crowd", Labels: api.Labels{Team: source}}},
		LeaseScope: api.LeaseScope{Prefixes: []netip.Prefix{netip.PrefixFrom(address(0), 17)}},
	}
	for i := range crowdSize {
		request.Claims = append(request.Claims, api.Claim{Address: api.Range(address(i)), Workload: fmt.Sprint(source, "-", i), Service: "crowd", Sure: api.Period{From: from}})
		if len(request.Claims) == crowdSize/4 {
			request.Epoch, request.Open, request.Clock, request.Claims = r.sendLeases(request).Epoch, false, time.Time{}, nil
		}
	}
	request.CompleteBefore = time.Now()
	r.sendLeases(request)
	r.check(r.post("/v1/sources", api.SourceChange{Name: source, Kind: api.LeaseSource, Action: api.Retire}, nil))
	for _, addr := range r.Addrs() {
		node := r.connect(addr)
		r.eventually(func() error {
			held, err := node.Whois(r.ctx(), address(crowdSize-1), from)
			if err == nil && held.Service != "crowd" {
				return fmt.Errorf("%s lacks a claim: %+v", addr, held)
			}
			if held, err = node.Whois(r.ctx(), address(crowdSize-1), time.Now()); err == nil && held.Service == "crowd" {
				return fmt.Errorf("at %s a retired source's claim holds", addr)
			}
			return err
		})
	}
}
