package probe

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

const (
	// maxSent is room for 64 sockets that are called in every window, and maxTaken for some 5,000 callers.
	maxSent, maxTaken = 512, 1 << 14
	// sentWithin is how long after a call its own probe has stated it, since it makes no query for that alone.
	sentWithin = probed.MinEvery + stateWithin
	// balancedFor is how long a connection that came through a balancer is known while it is idle.
	balancedFor = 15 * time.Minute

	throughBalancer = "calls to %s come through a load balancer with no probe, and show as ending at that balancer"
)

// balancers finds the calls that a machine with no probe passed on with their opener's address. Their own
// probe reports them as dialled, and the callee's leaves them to it. Only both sightings of one handshake show that.
//
// Each handshake has a stand-in. In each window, the caller's probe states the least of those that it sent to
// each socket in --unprobed. The callee's asks about the least that it took from each opener at each socket, which is the
// same one. Notices are on whole windows, so one backend's is enough. It is safe for concurrent use.
type balancers struct {
	mu          sync.Mutex
	sent, taken map[sampleKey]handshakeSample
	// balanced has the connections that were found, and when each last carried packets.
	balanced map[ends]time.Time
}

type sampleKey struct {
	window hop.Window
	// opener is zero for what was sent.
	opener netip.Addr
	socket netip.AddrPort
}

type handshakeSample struct {
	standIn netip.Addr
	nanos   int64
	port    uint16 // The opener's.
}

func newBalancers() *balancers {
	return &balancers{sent: map[sampleKey]handshakeSample{}, taken: map[sampleKey]handshakeSample{}, balanced: map[ends]time.Time{}}
}

// keepLeast takes the opener's address as it is between the two machines.
func keepLeast(samples map[sampleKey]handshakeSample, limit int, at sampleKey, c *call, opener netip.Addr) {
	at.window = hop.Time(c.nanos).Window()
	s := handshakeSample{standIn(binary.LittleEndian.AppendUint32(opener.AsSlice(), c.mark)), c.nanos, c.opener.Port()}
	if least, found := samples[at]; found && s.standIn.Less(least.standIn) || !found && len(samples) < limit {
		samples[at] = s
	}
}

// send notes a handshake that left for a machine with no probe.
func (b *balancers) send(c *call, leftAs netip.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	keepLeast(b.sent, maxSent, sampleKey{socket: c.callee}, c, leftAs)
}

// take notes a call that was left to its opener's probe. It reports whether its connection is known to have come through a balancer.
func (b *balancers) take(c *call) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.opens {
		delete(b.balanced, c.dialledEnds())
		keepLeast(b.taken, maxTaken, sampleKey{opener: c.opener.Addr(), socket: c.dialled}, c, c.opener.Addr())
		return false
	}
	_, found := b.balanced[c.dialledEnds()]
	if found {
		b.balanced[c.dialledEnds()] = c.time()
	}
	return found
}

// statement returns the stand-ins to state, without those from before a time. It adds those to ask
// about to a list, as far as that has room.
func (b *balancers) statement(before int64, now time.Time, asked map[key]period) (stated []netip.Prefix) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.sent, func(_ sampleKey, s handshakeSample) bool { return s.nanos < before })
	maps.DeleteFunc(b.balanced, func(_ ends, used time.Time) bool { return now.Sub(used) > balancedFor })
	for _, s := range b.taken {
		if len(asked) < maxSighted && s.nanos < now.Add(-sentWithin).UnixNano() {
			asked[keyOf(s.standIn)] = period{}
		}
	}
	for _, s := range b.sent {
		stated = append(stated, api.Range(s.standIn))
	}
	slices.SortFunc(stated, netip.Prefix.Compare)
	return stated
}

// judge returns the time of the calls that an answer shows to have come through a balancer, and says so. It forgets
// the others whose probes have had time to state them.
func (b *balancers) judge(exceptions []api.ProbedAddress, due, now time.Time) (calls period, wrong string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	stated := map[netip.Addr]bool{}
	for _, e := range exceptions {
		stated[e.Address] = true
	}
	maps.DeleteFunc(b.taken, func(at sampleKey, s handshakeSample) bool {
		if !stated[s.standIn] {
			return s.nanos < due.Add(-probed.MinEvery).UnixNano()
		}
		// Its connection may have been busy since.
		calls, wrong = calls.with(period{s.nanos, now.UnixNano()}), fmt.Sprintf(throughBalancer, at.socket)
		if len(b.balanced) < maxTaken {
			b.balanced[ends{protoTCP, netip.AddrPortFrom(at.opener, s.port), at.socket}] = now
		}
		return true
	})
	return calls, wrong
}
