package probe

import (
	"cmp"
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
	"github.com/leasemap/leasemap/wire"
)

// The fleet's ranges say nothing of what happens to a call once it has left for an address with no probe. A further router may
// count it again, or a load balancer may pass it on to a probed machine. Neither probe can tell alone. So the one that has counted
// the call states a name for it, and one that may be seeing it for a second time asks about that name. A match gets a notice,
// unless the cluster says that the balancer had a route then, which leads the call to its backend.

const (
	// A router states up to maxPassingPairs pairs of ends, and then openers until it has maxPassing names. It states the blocks of further ones until it has
	// maxPassingBlocks in all, and anyOpener for the rest.
	maxPassingPairs, maxPassing, maxPassingBlocks = 128, 256, 1024
	// maxSent is room for 64 sockets that are called in every window, and maxTaken for some 5,000 callers.
	maxSent, maxTaken = 512, 1 << 14
	// Up to maxAskedInFull calls that wait to be judged are all asked about, in 128 KB.
	maxAskedInFull = maxTaken / 2
	// balancedFor is how long a connection that came through a balancer is known while it is idle. No
	// handshake shows that a UDP port has a new socket, so an exchange is known for exchangeIdle.
	balancedFor, exchangeIdle = 15 * time.Minute, time.Minute

	secondRouter    = "the calls of %s may count twice, since another router's probe counts them too"
	throughBalancer = "calls to %s come through a load balancer with no probe, and end there unless it has a role and a route"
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
// A balancer changes the callee, so the name of a call to one is a hash of its opener and its mark. The caller's probe states the least
// of each window and socket. Notices are on whole windows, so that is enough. The callee's asks about every call that it took, since a
// direct one may have a lesser name. In a crowd it asks only about the least from each opener at each socket.
type passages struct {
	mu sync.Mutex
	// routed has the names of the calls that this probe counted as a router, and when each last had one.
	routed      map[netip.Addr]time.Time
	sent, taken map[sampleKey]netip.Addr
	// sentRepeats has room of its own, so that busy connections crowd out no other call.
	sentRepeats map[sampleKey]netip.Addr
	// asked has the connection of each name that is asked about.
	asked map[netip.Addr]askedHandshake
	// pairs has the last call of each pair that is asked about.
	pairs map[netip.Addr]askedHandshake
	// balanced has the connections that came through a balancer.
	balanced map[ends]balancedConnection
}

type balancedConnection struct {
	// balancer is zero if it is in a network that this probe can't name.
	balancer netip.AddrPort
	used     time.Time
}

type sampleKey struct {
	window hop.Window
	// opener is zero for what was sent.
	opener netip.Addr
	socket netip.AddrPort
	// repeat keeps apart the names that may differ between two probes.
	repeat bool
}

type askedHandshake struct {
	ends
	nanos int64
}

func newPassages() *passages {
	return &passages{
		routed: map[netip.Addr]time.Time{}, balanced: map[ends]balancedConnection{}, pairs: map[netip.Addr]askedHandshake{},
		sent: map[sampleKey]netip.Addr{}, sentRepeats: map[sampleKey]netip.Addr{}, taken: map[sampleKey]netip.Addr{}, asked: map[netip.Addr]askedHandshake{},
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

// hasName reports whether two machines can know a call by its packet: a SYN, a datagram that is like no other, or a sample of a busy connection.
func (c *call) hasName() bool { return c.opens || c.mark != 0 }

func (c *call) isRepeat() bool { return c.protocol == protoTCP && !c.opens }

// nameFrom returns that name, given the opener as it is between them.
func (c *call) nameFrom(opener netip.AddrPort) netip.Addr {
	name := binary.LittleEndian.AppendUint32(opener.Addr().AsSlice(), c.mark)
	if !c.opens { // Samples, and datagrams with the same bytes, have only 65,536 marks.
		name = binary.LittleEndian.AppendUint16(name, opener.Port())
	}
	return standIn(name)
}

// keepLeast reports whether a call's name is the least so far.
func keepLeast(samples map[sampleKey]netip.Addr, limit int, at sampleKey, c *call, name netip.Addr) bool {
	at.window, at.repeat = hop.Time(c.nanos).Window(), c.isRepeat()
	if least, found := samples[at]; found && !name.Less(least) || !found && len(samples) >= limit {
		return false
	}
	samples[at] = name
	return true
}

// send notes a call that left for a machine with no probe, and reports whether it has a new name to state.
func (ps *passages) send(c *call) (isNew bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	samples, room := ps.sent, maxSent
	if c.isRepeat() {
		samples, room = ps.sentRepeats, maxSent/2
	}
	return keepLeast(samples, room, sampleKey{socket: c.callee}, c, c.nameFrom(c.exit))
}

// take notes a call that was left to its opener's probe, and returns any name to ask about.
func (ps *passages) take(c *call) netip.Addr {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !c.hasName() || len(ps.asked) >= 2*maxTaken || c.isRepeat() && len(ps.asked) >= maxAskedInFull/2 {
		return netip.Addr{}
	}
	name := c.nameFrom(c.opener)
	if !keepLeast(ps.taken, maxTaken, sampleKey{opener: c.opener.Addr(), socket: c.dialled}, c, name) && len(ps.asked) >= maxAskedInFull {
		return netip.Addr{}
	}
	ps.asked[name] = askedHandshake{c.dialledEnds(), c.nanos}
	return name
}

// balancerOf reports whether a call's connection is known to come through a balancer.
func (ps *passages) balancerOf(c *call) (balancer netip.AddrPort, balanced bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	known, balanced := ps.balanced[c.dialledEnds()]
	if !balanced || c.opens || c.protocol != protoTCP && c.time().Sub(known.used) > exchangeIdle {
		delete(ps.balanced, c.dialledEnds())
		return netip.AddrPort{}, false
	}
	ps.balanced[c.dialledEnds()] = balancedConnection{known.balancer, c.time()}
	return known.balancer, true
}

// found takes a name that another probe has stated. It returns the socket that took the call if that came
// through a balancer, and otherwise the reason for its notice.
func (ps *passages) found(e api.ProbedAddress, now time.Time) (backend netip.AddrPort, reason string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	name := e.Address
	if pair, found := ps.pairs[name]; found {
		name = pair.src.Addr()
	}
	if name != anyOpener && !standIns.Contains(name) {
		return backend, fmt.Sprintf(secondRouter, name)
	}
	if h, found := ps.asked[name]; found {
		if len(ps.balanced) < maxTaken {
			ps.balanced[h.ends] = balancedConnection{e.Balancer, now}
		}
		return h.dst, ""
	}
	return backend, fmt.Sprintf(secondRouter, "machines with no probe")
}

// expire forgets the handshakes that were taken before judged but for those that were read late, and the names that all probes have had time to ask about by asked.
func (ps *passages) expire(judged int64, late periods, asked int64, now time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	maps.DeleteFunc(ps.taken, func(at sampleKey, _ netip.Addr) bool { return int64(at.window.End()) <= judged })
	isJudged := func(name netip.Addr, h askedHandshake) bool { return h.nanos < judged && late[keyOf(name)] == period{} }
	maps.DeleteFunc(ps.asked, isJudged)
	maps.DeleteFunc(ps.pairs, isJudged)
	wasAsked := func(at sampleKey, _ netip.Addr) bool { return int64(at.window.End()) <= asked }
	maps.DeleteFunc(ps.sent, wasAsked)
	maps.DeleteFunc(ps.sentRepeats, wasAsked)
	maps.DeleteFunc(ps.routed, func(_ netip.Addr, used time.Time) bool { return used.UnixNano() < asked })
	maps.DeleteFunc(ps.balanced, func(_ ends, b balancedConnection) bool { return now.Sub(b.used) > balancedFor })
}

func passingEntry(name netip.Addr, port uint16) wire.MachineRange {
	return wire.MachineRange{Prefix: api.Range(name), Routed: true, Passing: true, Port: port}
}

// stated returns the names, those of routed calls first. The others follow their socket.
func (ps *passages) stated() (list []wire.MachineRange) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, name := range slices.SortedFunc(maps.Keys(ps.routed), netip.Addr.Compare) {
		list = append(list, passingEntry(name, 0))
	}
	var socket netip.AddrPort
	sent := maps.Clone(ps.sent)
	maps.Copy(sent, ps.sentRepeats)
	for _, at := range slices.SortedFunc(maps.Keys(sent), func(a, b sampleKey) int {
		return cmp.Or(a.socket.Compare(b.socket), cmp.Compare(a.window, b.window))
	}) {
		if at.socket != socket {
			socket = at.socket
			list = append(list, passingEntry(socket.Addr(), socket.Port()))
		}
		list = append(list, passingEntry(sent[at], 0))
	}
	return list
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
	if callee := c.callee.Addr(); c.hasName() && c.callee.Port() != 0 && r.checksBalancers() && r.fleet.isUnprobed(callee) && !m.hosts(callee) && r.audit.passages.send(c) {
		signal(r.audit.awaited)
	}
}

// noteTaken takes a call that its opener's probe counts, perhaps as one to a load balancer.
func (r *reporter) noteTaken(c *call) {
	if !r.checksBalancers() || !r.fleet.hasProbe(c.dialled.Addr()) {
		return
	}
	balancer, balanced := r.audit.passages.balancerOf(c)
	if balanced && !r.audit.assumeRoute(balancer, c.dialled, period{c.nanos, c.nanos}) {
		r.hidden.say(throughBalancer, c.dialled)
	}
	if balanced && c.isRepeat() {
		return
	}
	if name := r.audit.passages.take(c); name.IsValid() {
		r.audit.assume(isUnshared, name, c.nanos)
	}
}
