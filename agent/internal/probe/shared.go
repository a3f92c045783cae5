package probe

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The fleet's ranges say nothing of what happens to a call once it has left for an address with no probe. A further router may
// count it again, or a load balancer may pass it on to a probed machine. Neither probe can tell alone. So the one that has counted
// the call states a name for it, and one that may be seeing it for a second time asks about that name. A match gets a notice.

const (
	// A router states up to maxPassingPairs pairs of ends, and then openers until it has maxPassing names. It states the blocks of further ones until it has
	// maxPassingBlocks in all, and anyOpener for the rest.
	maxPassingPairs, maxPassing, maxPassingBlocks = 128, 256, 1024
	// maxSent is room for 64 sockets that are called in every window, and maxTaken for some 5,000 callers.
	maxSent, maxTaken = 512, 1 << 14
	// balancedFor is how long a connection that came through a balancer is known while it is idle.
	balancedFor = 15 * time.Minute

	secondRouter    = "the calls of %s may count twice, since another router's probe counts them too"
	throughBalancer = "calls to %s come through a load balancer with no probe, and end at that balancer unless it has a route"
)

var (
	anyOpener = netip.IPv4Unspecified()
	// standIns is the range of RFC 6666, which no machine has.
	standIns = netip.MustParsePrefix("100::/64")
)

// standIn returns a name in the form of an address.
func standIn(what []byte) netip.Addr {
	return key{keyOf(standIns.Addr()).high, xxhash.Sum64(what)}.addr()
}

// namesOf returns the names that a router may have for an opener's calls to an address: the pair, the opener, its /24 or /64, and anyOpener.
func namesOf(opener, to netip.Addr, scope api.Scope) [4]netip.Addr {
	block, network := netip.PrefixFrom(opener, min(opener.BitLen()-8, 64)).Masked(), []byte(scope.NetworkOf(api.Range(opener)))
	return [...]netip.Addr{standIn(slices.Concat(opener.AsSlice(), []byte{0}, to.AsSlice(), network)), opener, standIn(append(block.Addr().AsSlice(), network...)), anyOpener}
}

// destinations returns where a call was going as it came and as it left. The routers on either side see one each.
func (c *call) destinations() []netip.Addr {
	return slices.Compact([]netip.Addr{c.dialled.Addr(), c.callee.Addr()})
}

// passages has the names that this probe states, and what it needs to ask about those of handshakes. It is safe for concurrent use.
//
// A balancer changes the callee, so the name of a call to one is a hash of its opener and its sequence number. The caller's probe states
// the least of each window and socket. The callee's asks about the least that it took from each opener at each socket, so one
// backend asks about the same one. Notices are on whole windows, so that is enough.
type passages struct {
	mu sync.Mutex
	// routed has the names of the calls that this probe counted as a router, and when each last had one.
	routed      map[netip.Addr]time.Time
	sent, taken map[sampleKey]netip.Addr
	// asked has the connection of each name that has been the least.
	asked map[netip.Addr]askedHandshake
	// pairs has the last call of each pair that is asked about.
	pairs map[netip.Addr]askedHandshake
	// balanced has the connections that came through a balancer, and when each last carried packets.
	balanced map[ends]time.Time
}

type sampleKey struct {
	window hop.Window
	// opener is zero for what was sent.
	opener netip.Addr
	socket netip.AddrPort
}

type askedHandshake struct {
	ends
	nanos int64
}

func newPassages() *passages {
	return &passages{
		routed: map[netip.Addr]time.Time{}, balanced: map[ends]time.Time{}, pairs: map[netip.Addr]askedHandshake{},
		sent: map[sampleKey]netip.Addr{}, taken: map[sampleKey]netip.Addr{}, asked: map[netip.Addr]askedHandshake{},
	}
}

// route states the narrowest of a call's names for which there is room, and reports whether that is new.
func (ps *passages) route(names [4]netip.Addr) (isNew bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	name := anyOpener
	for i, room := range [...]int{maxPassingPairs, maxPassing, maxPassingBlocks} {
		if _, found := ps.routed[names[i]]; found || len(ps.routed) < room {
			name = names[i]
			break
		}
	}
	isNew, ps.routed[name] = ps.routed[name].IsZero(), time.Now()
	return isNew
}

// askPair keeps the opener of a pair's name, for its notice.
func (ps *passages) askPair(name netip.Addr, c *call) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.pairs) < maxTaken {
		ps.pairs[name] = askedHandshake{c.dialledEnds(), c.nanos}
	}
}

// keepLeast returns a handshake's name if it is the least so far. Its opener's address is as it is between the two machines.
func keepLeast(samples map[sampleKey]netip.Addr, limit int, at sampleKey, c *call, opener netip.Addr) netip.Addr {
	at.window = hop.Time(c.nanos).Window()
	name := standIn(binary.LittleEndian.AppendUint32(opener.AsSlice(), c.mark))
	if least, found := samples[at]; found && !name.Less(least) || !found && len(samples) >= limit {
		return netip.Addr{}
	}
	samples[at] = name
	return name
}

// send notes a handshake that left for a machine with no probe, and reports whether it has a new name to state.
func (ps *passages) send(c *call) (isNew bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return keepLeast(ps.sent, maxSent, sampleKey{socket: c.callee}, c, c.exit.Addr()).IsValid()
}

// take notes a call that was left to its opener's probe. It returns any name to ask about, and whether its connection is known to be balanced.
func (ps *passages) take(c *call) (name netip.Addr, balanced bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if c.opens {
		delete(ps.balanced, c.dialledEnds())
		if len(ps.asked) < 2*maxTaken {
			name = keepLeast(ps.taken, maxTaken, sampleKey{opener: c.opener.Addr(), socket: c.dialled}, c, c.opener.Addr())
		}
		if name.IsValid() {
			ps.asked[name] = askedHandshake{c.dialledEnds(), c.nanos}
		}
		return name, false
	}
	if _, balanced = ps.balanced[c.dialledEnds()]; balanced {
		ps.balanced[c.dialledEnds()] = c.time()
	}
	return name, balanced
}

// found takes a name that another probe has stated, and returns the reason for its notice.
func (ps *passages) found(name netip.Addr, now time.Time) (reason string, balanced bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if pair, found := ps.pairs[name]; found {
		name = pair.src.Addr()
	}
	if name != anyOpener && !standIns.Contains(name) {
		return fmt.Sprintf(secondRouter, name), false
	}
	if h, found := ps.asked[name]; found {
		if len(ps.balanced) < maxTaken {
			ps.balanced[h.ends] = now
		}
		return fmt.Sprintf(throughBalancer, h.dst), true
	}
	return fmt.Sprintf(secondRouter, "machines with no probe"), false
}

// expire forgets the handshakes that were taken before judged, and the names that all probes have had time to ask about by asked.
func (ps *passages) expire(judged, asked int64, now time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	maps.DeleteFunc(ps.taken, func(at sampleKey, _ netip.Addr) bool { return int64(at.window.End()) <= judged })
	maps.DeleteFunc(ps.asked, func(_ netip.Addr, h askedHandshake) bool { return h.nanos < judged })
	maps.DeleteFunc(ps.pairs, func(_ netip.Addr, h askedHandshake) bool { return h.nanos < judged })
	maps.DeleteFunc(ps.sent, func(at sampleKey, _ netip.Addr) bool { return int64(at.window.End()) <= asked })
	maps.DeleteFunc(ps.routed, func(_ netip.Addr, used time.Time) bool { return used.UnixNano() < asked })
	maps.DeleteFunc(ps.balanced, func(_ ends, used time.Time) bool { return now.Sub(used) > balancedFor })
}

// stated returns the names, those of routed calls first.
func (ps *passages) stated() []netip.Addr {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	names := slices.SortedFunc(maps.Keys(ps.routed), netip.Addr.Compare)
	return append(names, slices.SortedFunc(maps.Values(ps.sent), netip.Addr.Compare)...)
}

// noteRouted takes a call between two machines with no probe, which this one counts. It is the only router to count
// the call if all go by the addresses alone. One that counts it for another reason asks.
func (r *reporter) noteRouted(c *call, byAddresses bool) {
	// No later router sees a masqueraded call as its opener's.
	for _, to := range c.destinations() {
		if !c.isMasqueraded() && !c.wasStoppedHere() && r.audit.passages.route(namesOf(c.opener.Addr(), to, r.audit.Scope)) {
			signal(r.audit.changed)
		}
	}
	if !byAddresses {
		r.askIfRouted(c)
	}
}

// askIfRouted has the audit check that no other probe has counted a call as its router.
func (r *reporter) askIfRouted(c *call) {
	for _, to := range c.destinations() {
		names := namesOf(c.opener.Addr(), to, r.audit.Scope)
		r.audit.passages.askPair(names[0], c)
		for _, name := range names {
			r.audit.assume(isUnshared, name, c.nanos)
		}
	}
}

// checksBalancers is false in a large fleet, which can't store descriptions that change in every window.
func (r *reporter) checksBalancers() bool { return len(r.fleet.Unprobed) > 0 && r.audit.isPrompt() }

// noteSent takes a call that this probe counts, and whose callee may be a load balancer.
func (r *reporter) noteSent(c *call, m *machine) {
	if callee := c.callee.Addr(); c.opens && r.checksBalancers() && r.fleet.isUnprobed(callee) && !m.hosts(callee) && r.audit.passages.send(c) {
		signal(r.audit.awaited)
	}
}

// noteTaken takes a call that its opener's probe counts, perhaps as one to a load balancer.
func (r *reporter) noteTaken(c *call) {
	if !r.checksBalancers() || !r.fleet.hasProbe(c.dialled.Addr()) {
		return
	}
	if name, balanced := r.audit.passages.take(c); balanced {
		r.hidden.say(throughBalancer, c.dialled)
	} else if name.IsValid() {
		r.audit.assume(isUnshared, name, c.nanos)
	}
}
