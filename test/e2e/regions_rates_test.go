package e2e

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

var rateLeases = flag.Int("lease-rates", 0, "measure a copy of so many leases at the fleet's rates of events")

// A copyTrial is two regions 80 ms apart, of which west copies east's leases.
type copyTrial struct {
	east, west *region
	// since has when each address's tenant began.
	since   []time.Time
	loops   sync.WaitGroup
	stopped atomic.Bool

	mu sync.Mutex
	// waited is the longest that a small source has waited for an acknowledgement, and lag the furthest that the copy has been behind.
	waited, lag time.Duration
}

// A claimer is one source of claims, for one goroutine.
type claimer struct {
	cluster
	next api.LeaseRequest
}

func (r *region) claimer(name string, node int) *claimer {
	c := &claimer{cluster: *r.cluster, next: api.LeaseRequest{Source: name, Run: "a"}}
	c.turn = node
	c.next.Epoch = ok[api.LeaseResponse](&c.cluster, "/v1/leases", api.LeaseRequest{Source: name, Run: "a", Open: true, Clock: time.Now(), CompleteBefore: time.Now()}).Epoch
	return c
}

func (c *claimer) send(claims []api.Claim, completeBefore time.Time) {
	c.next.Revision++
	c.next.Claims, c.next.CompleteBefore = claims, completeBefore
	ok[api.LeaseResponse](&c.cluster, "/v1/leases", c.next)
}

func tenantClaim(i int, sure api.Period) api.Claim {
	service := fmt.Sprint("prod/svc-", (i+int(sure.From.UnixMilli()))%20_000)
	return api.Claim{
		Address: api.Range(netip.AddrFrom4([4]byte{20, byte(i >> 16), byte(i >> 8), byte(i)})), Workload: fmt.Sprintf("%018x%018x", i, sure.From.UnixNano()),
		Service: service, Name: fmt.Sprintf("%s-%09x-00000", service, i), Node: fmt.Sprint("node-", i/18), Sure: sure,
	}
}

// every calls step four times a second until stop is called.
func (c *copyTrial) every(step func()) {
	c.loops.Go(func() {
		for ; !c.stopped.Load(); time.Sleep(time.Second / 4) {
			step()
		}
	})
}

// stop must come before the test ends, which cancels its requests.
func (c *copyTrial) stop() {
	c.stopped.Store(true)
	c.loops.Wait()
}

func startCopyTrial(t *testing.T, leases int) *copyTrial {
	all := startRegions(t, "east", "west")
	c := &copyTrial{east: all[0], west: all[1], since: make([]time.Time, leases)}
	run(t, "regions", "set", "east", "--region-ranges", "20.0.0.0/8", "--to", c.east.Addr(0))
	join(all, 80*time.Millisecond)
	for _, r := range all {
		small, probe, seq := r.claimer("small", 1), *r.cluster, uint64(0)
		c.every(func() {
			began := time.Now()
			small.send(nil, began)
			c.note(&c.waited, time.Since(began))
		})
		c.every(func() {
			seq++
			ok[api.FlowResponse](&probe, "/v1/flows", api.FlowRequest{Source: "probe", Run: "a", Seq: seq, CompleteBefore: time.Now()})
		})
	}
	asker := *c.west.cluster
	c.catchUp()
	c.every(func() { c.note(&c.lag, lagOf(&asker)) })
	return c
}

func (c *copyTrial) note(worst *time.Duration, d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*worst = max(*worst, d)
}

// worst describes the time since it was last called.
func (c *copyTrial) worst() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer func() { c.waited, c.lag = 0, 0 }()
	return fmt.Sprintf("another source waited up to %.2f s, and the copy was up to %.1f s behind", c.waited.Seconds(), c.lag.Seconds())
}

func lagOf(west *cluster) time.Duration {
	for _, r := range ok[api.RegionsAnswer](west, "/v1/regions", nil).Regions {
		if r.Name == "east" && r.LagSeconds != nil {
			return time.Duration(*r.LagSeconds * float64(time.Second))
		}
	}
	return time.Hour
}

// catchUp returns how long the copy takes to be within 2 s.
func (c *copyTrial) catchUp() time.Duration {
	began := time.Now()
	for ; lagOf(c.west.cluster) > 2*time.Second; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			c.west.t.Fatal("the copy does not catch up")
		}
	}
	return time.Since(began).Round(100 * time.Millisecond)
}

// churn has some sources hand over their shares of the addresses in turn, each in a request of up to size events, until it has sent so many at a rate.
// The first tenants take one event each, and the others two. It returns how long that took. The sources go on stating progress until stop is called.
func (c *copyTrial) churn(sources []*claimer, events, rate, size int) (took time.Duration, stop func()) {
	var sent, stopped sync.WaitGroup
	began, share, done := time.Now(), len(c.since)/len(sources), make(chan struct{})
	for k, source := range sources {
		sent.Add(1)
		stopped.Go(func() {
			for n, i := 0, 0; n < events/len(sources); {
				time.Sleep(time.Until(began.Add(time.Duration(n*len(sources)) * time.Second / time.Duration(rate))))
				var claims []api.Claim
				now := time.Now()
				for first := i; len(claims) < min(size, events/len(sources)-n) && i < first+share; i++ {
					at := k*share + i%share
					if !c.since[at].IsZero() {
						claims = append(claims, tenantClaim(at, api.Period{From: c.since[at], Until: now}))
					}
					claims, c.since[at] = append(claims, tenantClaim(at, api.Period{From: now})), now
				}
				source.send(claims, now)
				n += len(claims)
			}
			for sent.Done(); ; source.send(nil, time.Now()) {
				select {
				case <-done:
					return
				case <-time.After(time.Second / 4):
				}
			}
		})
	}
	sent.Wait()
	return time.Since(began).Round(100 * time.Millisecond), sync.OnceFunc(func() { close(done); stopped.Wait() })
}

// cpu returns the seconds that a region's nodes have used. It needs Linux.
func (r *region) cpu() (seconds float64) {
	for node := range r.Nodes() {
		pid, _ := r.PID(node)
		var user, system float64
		must(fmt.Sscan(strings.Join(strings.Fields(string(must(os.ReadFile(fmt.Sprint("/proc/", pid, "/stat")))))[13:15], " "), &user, &system))
		seconds += (user + system) / 100
	}
	return seconds
}

// Times depend on the machine, so it only reports them. It fails if a copy does not catch up.
func TestLeaseRates(t *testing.T) {
	if *rateLeases == 0 {
		t.Skip("it takes minutes and many cores; add -lease-rates 1750000")
	}
	filled := func(t *testing.T, count int) (*copyTrial, []*claimer) {
		c, sources := startCopyTrial(t, *rateLeases), make([]*claimer, count)
		for i := range sources {
			sources[i] = c.east.claimer(fmt.Sprint("big-", i), i)
		}
		took, stop := c.churn(sources, *rateLeases, 100_000, 5000)
		t.Logf("listed in %v, and copied %v later; %s", took, c.catchUp(), c.worst())
		stop()
		return c, sources
	}
	t.Run("busy", func(t *testing.T) {
		c := startCopyTrial(t, 300)
		defer c.stop()
		sources := []*claimer{c.east.claimer("jobs", 0)}
		for range 5 {
			const events = 30 * 1800
			own, copied := c.east.cpu(), c.west.cpu()
			_, stop := c.churn(sources, events, 1800, 600)
			stop()
			t.Logf("an event took %.0f µs in its region, and %.0f µs in the other; %s", (c.east.cpu()-own)/events*1e6, (c.west.cpu()-copied)/events*1e6, c.worst())
		}
	})
	t.Run("burst", func(t *testing.T) {
		c, sources := filled(t, 6)
		defer c.stop()
		own, copied := c.east.cpu(), c.west.cpu()
		took, stop := c.churn(sources, 3_000_000, 100_000, 5000)
		defer stop()
		t.Logf("sent in %v, and copied %v later, for %.0f and %.0f CPU-seconds; %s", took, c.catchUp(), c.east.cpu()-own, c.west.cpu()-copied, c.worst())
	})
	t.Run("cut", func(t *testing.T) {
		c, sources := filled(t, 6)
		defer c.stop()
		c.west.cutOff(true)
		_, stop := c.churn(sources, 200*15_000, 15_000, 1000)
		defer stop()
		own, copied := c.east.cpu(), c.west.cpu()
		c.west.cutOff(false)
		t.Logf("current %v after the cut, for %.0f and %.0f CPU-seconds; %s", c.catchUp(), c.east.cpu()-own, c.west.cpu()-copied, c.worst())
	})
	t.Run("retire", func(t *testing.T) {
		c, _ := filled(t, 1)
		defer c.stop()
		began := time.Now()
		run(t, "sources", "retire", "big-0", "--kind", "leases", "--to", c.east.Addr(0))
		t.Logf("retired in %v, and copied %v later; %s", time.Since(began).Round(time.Millisecond), c.catchUp(), c.worst())
	})
}
