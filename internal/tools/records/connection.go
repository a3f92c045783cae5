package records

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/wire"
)

const (
	// reportEvery is how often a busy connection makes a flow: once in each window.
	reportEvery = int64(10 * time.Second)
	// handshakePatience is how long a handshake may go unanswered before it has failed.
	handshakePatience = int64(3 * time.Second)
	// firstRetry is above the longest until a capture shows a first SYN again. By default Cilium
	// reports a connection once in 5 s, and the next SYN after that is the one at 7 s.
	firstRetry = int64(8 * time.Second)
)

// A packet is one of Hubble's events on a connection. Its flow runs the way that it went.
type packet struct {
	wire.Flow
	protocol uint8
	evidence evidence
	reply    bool
	signs    signs
	// atService says that one end is a Service's address, and not a backend's.
	atService bool
	// unserved says that it was dropped on its way to that address.
	unserved bool
	// onHost says of its source and its destination whether that is the reporting node itself.
	onHost [2]bool
	// abroad says of each whether it is a pod in another cluster of a mesh. Only a stream's events say so.
	abroad [2]bool
	// mask is what its source was translated to, or zero.
	mask wire.Addr
	// ends are its source and its destination.
	ends       [2]endKind
	identities [2]identity
	pods       [2]uint32
	reporter   unique.Handle[string]
}

// An endKind is what Hubble says is at an address. A later one is the surer.
type endKind uint8

const (
	otherEnd endKind = iota
	nodeEnd
	podEnd
)

// evidence is how surely an event shows which end opened its connection.
type evidence uint8

const (
	noEvidence evidence = iota
	// byTracking is Hubble's is_reply. Tracking that began in mid-connection takes
	// whichever end spoke next for the opener.
	byTracking
	// byRequest is a request in a layer 7 proxy's log.
	byRequest
	byHandshake
)

// signs say how a connection was going.
type signs uint32

const (
	sawSYN         signs = 1 << iota
	sawRefusal           // A reset, or a dropped SYN.
	sawAnswer            // A SYN-ACK left the callee, which does not show that it arrived.
	sawLostAnswer        // One was dropped.
	sawTraffic           // Anything else, so the connection was open. Without TCP, only a reply shows that.
	sawDrop              // A datagram from the caller was dropped.
	sawProxy             // It went into Cilium's layer 7 proxy.
	sawAllowed           // The proxy passed a request on.
	sawDenied            // The proxy's policy turned one down.
	sawDelivery          // It reached a pod with the addresses that it has here.
	sawClose             // A FIN.
	sawLostSegment       // A segment with no SYN was dropped.
	sawLostClose         // It was a FIN.
	sawLostData          // It was more than a FIN or a reset.
	sawTwoPods           // An end's address changed pods.
	sawLostSYN           // A SYN was dropped.
	sentGood             // A Reducer has returned the window's flow.
	sentFailed           // That one had failed.
	sawUntiedError       // An ICMP error may have refused this call, or another.
)

// A connectionKey is a flow with no time, from the lesser end to the greater.
type connectionKey struct {
	wire.Flow
	protocol uint8
}

// A connection sums up the events between two ports, which may come in any order.
type connection struct {
	evidence evidence
	// forward and backward say that the best evidence has it opened that way.
	forward, backward bool
	answered          bool // An event was a reply.
	atService         bool
	served            bool // Some event was not unserved.
	onHost, abroad    [2]bool
	// ends are the lesser and the greater, and reporters the nodes that saw it.
	ends      [2]endKind
	reporters []unique.Handle[string]
	// masks has what the lesser and the greater end were translated to, or zero. Plain says that some event was not translated.
	masks   [2]wire.Addr
	plain   bool
	windows []activity
	// masqueraded says that a node's connection was folded into this one.
	masqueraded bool
	// identities are those of the lesser and the greater end.
	identities [2]identity
	// doubtful says that it may be another view of a pod's connection, so that its records are only witnesses.
	// forwarded says that the other view may be a call to a node port or a Service.
	doubtful, forwarded bool
	// former is how earlier captures of the command left it, or how a Reducer last forgot it.
	former standing
}

// activity is a connection's events in one window.
type activity struct {
	first, lastSYN, firstTraffic int64
	signs                        signs
	// sent has the signs of the lesser and the greater end's own packets, and pods says whose each was.
	// Folding mixes up the ends, so they are read before it.
	sent [2]signs
	pods [2]namedPod
	// seenBy has the reporterBit of each node that had an event.
	seenBy uint16
}

// A namedPod is a hash of a pod's name, below a rank. Of a window's, the greatest is the connection's own: that
// of its last SYN, or else of its first event. It is 0 if there is none.
type namedPod uint64

func (p *packet) namedPod(end int) namedPod {
	rank := p.Time % reportEvery / 8
	if p.signs&sawSYN == 0 {
		rank = -1 - rank
	}
	return namedPod(packed.Bit(p.pods[end] != 0)*uint64(1<<31+rank)<<32 | uint64(p.pods[end]))
}

func (n namedPod) hash() uint32 { return uint32(n) }

func (n namedPod) differsFrom(hash uint32) bool { return n != 0 && hash != 0 && n.hash() != hash }

// turnedDown reports whether all of a window's datagrams or requests were.
func (a activity) turnedDown() bool {
	return a.signs&(sawDrop|sawTraffic) == sawDrop || a.signs&(sawDenied|sawAllowed) == sawDenied
}

// opens reports whether a window has the end of a handshake, and only then traffic.
func (a activity) opens() bool {
	return a.signs&(sawSYN|sawTraffic|sawRefusal) == sawSYN|sawTraffic && a.lastSYN < a.firstTraffic
}

// add takes an event that went from the lesser end if sender is 0, and from the greater if it is 1.
func (c *connection) add(p *packet, sender int) {
	forward, known := p.reply == (sender == 1), p.evidence != noEvidence
	seen := [1]activity{{first: p.Time, firstTraffic: math.MaxInt64, signs: p.signs, seenBy: reporterBit(0)}}
	seen[0].sent[sender], seen[0].pods[sender], seen[0].pods[1-sender] = p.signs, p.namedPod(0), p.namedPod(1)
	if p.signs&sawLostSegment != 0 {
		seen[0].sent[sender] &= sawLostSegment | sawLostClose | sawLostData
	}
	if p.signs&sawSYN != 0 {
		seen[0].lastSYN = p.Time
	}
	if p.signs&sawTraffic != 0 {
		seen[0].firstTraffic = p.Time
	}
	one := connection{
		evidence: p.evidence, forward: known && forward, backward: known && !forward,
		answered: p.reply, atService: p.atService, served: !p.unserved, plain: p.mask == wire.Addr{},
		reporters: []unique.Handle[string]{p.reporter}, windows: seen[:],
	}
	one.masks[sender], one.ends[sender], one.ends[1-sender] = p.mask, p.ends[0], p.ends[1]
	one.identities[sender], one.identities[1-sender] = p.identities[0], p.identities[1]
	one.onHost[sender], one.onHost[1-sender] = p.onHost[0], p.onHost[1]
	one.abroad[sender], one.abroad[1-sender] = p.abroad[0], p.abroad[1]
	c.merge(&one)
}

// merge takes the events that other sums up, between the same two ports.
func (c *connection) merge(other *connection) {
	if other.evidence > c.evidence {
		c.evidence, c.forward, c.backward = other.evidence, false, false
	}
	if other.evidence == c.evidence {
		c.forward, c.backward = c.forward || other.forward, c.backward || other.backward
	}
	c.answered, c.atService = c.answered || other.answered, c.atService || other.atService
	c.served, c.plain = c.served || other.served, c.plain || other.plain
	c.former = cmp.Or(c.former, other.former)
	for i := range c.ends {
		c.onHost[i], c.abroad[i] = c.onHost[i] || other.onHost[i], c.abroad[i] || other.abroad[i]
		c.identities[i] = c.identities[i].merge(other.identities[i])
		if c.ends[i] = max(c.ends[i], other.ends[i]); slices.Compare(other.masks[i][:], c.masks[i][:]) > 0 {
			c.masks[i] = other.masks[i]
		}
	}
	for _, reporter := range other.reporters {
		if !slices.Contains(c.reporters, reporter) {
			c.reporters = append(c.reporters, reporter)
		}
	}
	for _, seen := range other.windows {
		seen.seenBy = c.bitsOf(other.reporters, seen.seenBy)
		i, found := slices.BinarySearchFunc(c.windows, seen.first/reportEvery, compareWindow)
		if !found {
			c.windows = slices.Insert(c.windows, i, seen)
		}
		a := &c.windows[i]
		a.first, a.lastSYN, a.signs = min(a.first, seen.first), max(a.lastSYN, seen.lastSYN), a.signs|seen.signs
		a.firstTraffic, a.seenBy = min(a.firstTraffic, seen.firstTraffic), a.seenBy|seen.seenBy
		for end := range a.sent {
			if a.pods[end].differsFrom(seen.pods[end].hash()) {
				a.signs |= sawTwoPods
			}
			a.sent[end], a.pods[end] = a.sent[end]|seen.sent[end], max(a.pods[end], seen.pods[end])
		}
	}
}

// reporterBit stands for a place among a connection's reporters. No path has 16 nodes, so further ones share a bit.
func reporterBit(place int) uint16 { return 1 << min(place, 15) }

// bitsOf returns c's bits for the chosen of another connection's reporters, which must be c's too.
func (c *connection) bitsOf(reporters []unique.Handle[string], chosen uint16) (bits uint16) {
	for i, reporter := range reporters {
		if chosen&reporterBit(i) != 0 {
			bits |= reporterBit(slices.Index(c.reporters, reporter))
		}
	}
	return bits
}

// An end is one side of a connection.
type end struct {
	address  wire.Addr
	port     uint16
	protocol uint8
}

func (k connectionKey) src() end { return end{k.Src, k.SrcPort, k.protocol} }
func (k connectionKey) dst() end { return end{k.Dst, k.DstPort, k.protocol} }

// opened returns the key in the direction that the evidence gives, if it gives just one.
func (c *connection) opened(key connectionKey) (connectionKey, bool) {
	if c.backward {
		key.Flow = reversed(key.Flow)
	}
	return key, c.forward != c.backward
}

// borneOut reports whether the direction that opened gave can be trusted. Tracking
// alone needs support: a callee that took a handshake elsewhere in the capture, or
// ports that look the part. Where those tell nothing, TCP needs a tracked reply.
func (c *connection) borneOut(call connectionKey, listening map[end]bool) bool {
	switch {
	case c.evidence > byTracking:
		return true
	case listening[call.dst()] != listening[call.src()]:
		return listening[call.dst()]
	case portClass(call.SrcPort) != portClass(call.DstPort):
		return portClass(call.SrcPort) > portClass(call.DstPort)
	}
	return c.answered || call.protocol == udp
}

// portClass is 0 for a system port, 2 for one that Linux gives to callers, and otherwise 1.
func portClass(port uint16) int {
	switch {
	case port < 1024:
		return 0
	case port < 32768:
		return 1
	}
	return 2
}

// appendFlows appends a flow for each window with events, except that a failed
// attempt makes one flow however long it goes on.
func (c *connection) appendFlows(dst []wire.Flow, call wire.Flow, answeredBy int64) []wire.Flow {
	call.Witness = c.doubtful
	hung := false // The last attempt ends in the next window, and has been judged.
	for rest := c.shown(); len(rest) > 0; {
		n, failed := 1, rest[0].turnedDown()
		switch a := rest[0]; {
		case a.signs&(sawSYN|sawTraffic) == sawSYN:
			n, failed, hung = handshake(rest, answeredBy)
		case a.opens() && !hung && a.lastSYN-a.first >= handshakePatience:
			call.Time, call.Failed = a.first, true
			dst = append(dst, call)
			call.Time, call.Failed = a.firstTraffic, false
			dst, rest = append(dst, call), rest[1:]
			continue
		default:
			hung = false
		}
		for _, a := range rest[:n] {
			call.Time, call.Failed = a.first, failed
			dst = append(dst, call)
			if failed {
				break
			}
			if doubt := call; a.signs&sawUntiedError != 0 {
				doubt.Witness, doubt.Failed = true, true
				dst = append(dst, doubt)
			}
		}
		rest = rest[n:]
	}
	return dst
}

// handshake returns how many windows belong to the attempt that starts in the first,
// whether it failed, and whether it opens in the window after those. A SYN that is repeated was not answered.
// One with nothing after it proves that only if the capture has every answer until its patience is up.
func handshake(windows []activity, answeredBy int64) (n int, failed, opens bool) {
	began, last, seen := windows[0].first, windows[0].first, signs(0)
	alone := began+handshakePatience <= answeredBy
	for _, a := range windows {
		// The wait before each repeat at most doubles.
		if a.first-last > last-began+firstRetry {
			break
		}
		if a.signs&sawTraffic != 0 {
			if seen, opens, alone = 0, a.opens(), false; opens {
				last = a.lastSYN
			}
			break
		}
		n, last, seen = n+1, max(last, a.lastSYN), seen|a.signs
	}
	refused := seen&(sawRefusal|sawAnswer) == sawRefusal // After an answer, a reset ends a good call.
	return n, refused || alone && seen&(sawAnswer|sawProxy) == 0 || seen&sawLostAnswer != 0 || last-began >= handshakePatience, opens
}

func reversed(f wire.Flow) wire.Flow {
	return wire.Flow{Time: f.Time, Src: f.Dst, Dst: f.Src, SrcPort: f.DstPort, DstPort: f.SrcPort}
}

func compareFlows(a, b wire.Flow) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Or(slices.Compare(a.Src[:], b.Src[:]), cmp.Compare(a.SrcPort, b.SrcPort),
		slices.Compare(a.Dst[:], b.Dst[:]), cmp.Compare(a.DstPort, b.DstPort), compareBools(a.Failed, b.Failed),
		compareBools(a.Witness, b.Witness), compareBools(a.Undirected, b.Undirected))
}

// compareBools puts false first.
func compareBools(a, b bool) int { return cmp.Compare(packed.Bit(a), packed.Bit(b)) }
