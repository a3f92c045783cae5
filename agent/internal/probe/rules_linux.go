package probe

import (
	"errors"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	// beforeNAT lies after any fragments are put together, and before the raw table and conntrack,
	// which both drop packets. afterNAT lies after the NAT of destinations. From there to that of
	// sources a packet, whichever way it goes, has the real opener and the real callee for its ends.
	beforeNAT = -350
	afterNAT  = -90
	// These lie after every firewall, on either side of the NAT of sources.
	leaving = 99
	left    = 101
	// maxGated bounds each gate: the two ends of 500,000 connections in one sweep, in
	// about 100 MB of the kernel's memory. Packets that find no room count as lost.
	maxGated = 1_000_000
	// tickEvery is how far the time of a repeat may be off, however long its packets wait for the probe.
	tickEvery = 100 * time.Millisecond
	// idleAfter is how long the rules outlast a probe that is killed. One that is paused for longer misses calls.
	idleAfter = time.Hour
	// dynsetDelete is the kernel's NFT_DYNSET_OP_DELETE, from Linux 5.4.
	dynsetDelete = 2
	// ownMark is the user data of a rule that counts: a type that nft ignores, a length and a value.
	// A saved firewall lacks it, so the probe can tell its rules from a copy that was loaded in their place.
	ownMark = "\xf0\x01\x00"
)

// The chains whose only rule has a counter.
const (
	chainOpening  = "opening"
	chainSample   = "sample"
	chainOverflow = "overflow"
	chainTagged   = "tagged"
)

// rules are the probe's nftables tables, one for each family. They only copy packets.
//
// No rule may use conntrack. One that did would turn it on, or keep it on, and conntrack
// drops packets: when its table is full, and fragments that it can't put together.
type rules struct {
	*tables
	sweep time.Duration
	// bridged is false if the kernel has no rules for bridges.
	bridged bool
	// counters are the chains that count.
	counters []*nftables.Chain
	// sets numbers the gates. The library would do so from a variable that all its users share.
	sets uint32
	// running has each table's set of that name. Its element lasts for lifetime from renewed.
	running  []*nftables.Set
	lifetime time.Duration
	renewed  time.Time
}

// install replaces the rules, and so starts their counters again.
func (r *rules) install() error {
	err := r.replace()
	if !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	for _, v := range ipVersions { // Another release has left hooks of these names elsewhere.
		_ = r.change(unix.NFT_MSG_DELTABLE, v.family, 0) // Replacing meets any error.
	}
	return r.replace()
}

func (r *rules) replace() error {
	r.counters, r.running = nil, nil
	for _, v := range ipVersions {
		if err := r.addIP(v); err != nil {
			return err
		}
	}
	if err := r.conn.Flush(); err != nil {
		return err
	}
	needed := len(r.counters)
	r.bridged = r.addBridge() == nil
	if !r.bridged {
		r.counters, r.running = r.counters[:needed], r.running[:len(ipVersions)]
	}
	return r.renew()
}

// addTable returns a family's table, whose hooks do nothing until renew.
func (r *rules) addTable(family nftables.TableFamily) (table, error) {
	t, err := r.newTable(family)
	if err != nil {
		return t, err
	}
	r.sets++
	t.running = &nftables.Set{Table: t.Table, Name: "running", ID: r.sets, KeyType: nftables.TypeMark, HasTimeout: true, Timeout: r.lifetime}
	r.running = append(r.running, t.running)
	return t, r.conn.AddSet(t.running, nil)
}

// renew keeps the rules at work for another lifetime. One transaction replaces the elements, so no packet finds none.
func (r *rules) renew() error {
	var errs []error
	for _, set := range r.running {
		r.conn.FlushSet(set)
		errs = append(errs, r.conn.SetAddElements(set, []nftables.SetElement{{Key: native(0)}}))
	}
	r.renewed = time.Now()
	return errors.Join(append(errs, r.conn.Flush())...)
}

// keepRunning renews the rules 60 times in a lifetime. It returns errRulesIdle if that is too late.
func (r *rules) keepRunning() error {
	switch age := time.Since(r.renewed); {
	case age >= r.lifetime:
		return errRulesIdle
	case age >= r.lifetime/60 && r.renew() != nil:
		return errRulesGone
	}
	return nil
}

func (r *rules) addIP(v ipVersion) error {
	t, err := r.addTable(v.family)
	if err != nil {
		return err
	}
	sampled, errSampled := r.newGate(t, "sampled", v.ends())
	// An address's next tenant may send from the same port, but has another hardware address.
	sampledFrames, errFrames := r.newGate(t, "sampled-frames", append(v.sockets(), hardwareSource))
	seenPassing, errPassing := r.newGate(t, "passed", v.ends())
	unanswered, errUnanswered := r.newGate(t, "unanswered", v.sockets())
	asked, errAsked := r.newGate(t, "asked", v.sender())
	inNAT, errNAT := r.newGateFor(t, "in-nat", v.sender(), overtakeWithin)
	seenRerouted, errRerouted := r.newGateFor(t, "rerouted", v.ends(), overtakeWithin)
	ticked, errTicked := r.newGateFor(t, "ticked", setKey{transport, transport}, tickEvery)
	if err := errors.Join(errSampled, errFrames, errPassing, errUnanswered, errAsked, errNAT, errRerouted, errTicked); err != nil {
		return err
	}
	opens, samples, overflow := r.counted(t, chainOpening, logAs(opening)), r.counted(t, chainSample, logAs(sample)), r.counted(t, chainOverflow)
	segments, datagrams, frames, quiet, passing := t.chain("segments"), t.chain("datagrams"), t.chain("frames"), t.chain("quiet"), t.chain("passing")
	onLoopback, ticks, sampledDatagram, rerouted := t.chain("loopback"), t.chain("ticks"), t.chain("sampled-datagram"), t.chain("rerouted")
	before, after, beforeLeaving, afterLeaving := t.chain("before-nat"), t.chain("after-nat"), t.chain("leaving"), t.chain("left")

	// Only conntrack has fragments put together. The first has the ports, and stands for them all.
	before.add(v.isLaterFragment(), accept())
	// The kernel stamps no packet at the last hook. One that it has received and sampled there follows a recent tick in the queue.
	before.add(protocolIs(protoTCP), wasReceived(), jump(ticks.Name))
	ticks.add(ticked.isShut, leave())
	ticks.add(logAs(tick), ticked.shut)
	before.add(tcpFlags(flagSYN|flagACK, flagSYN), goTo(opens.Name))
	after.add(tcpFlags(flagSYN|flagACK, flagSYN), logAs(translated))
	after.add(refuses(), logAs(answer))
	for _, typ := range v.discarded {
		after.add(icmpType(v.icmp, typ), logAs(answer))
	}
	beforeLeaving.add(accepts(), logAs(answer))
	afterLeaving.add(tcpFlags(flagSYN|flagACK, flagSYN), logAs(exited))

	// Only the opener's ACK shows that a SYN-ACK got back to it, by this way or another.
	beforeLeaving.add(tcpFlags(flagSYN|flagACK, flagSYN), unanswered.shut)
	beforeLeaving.add(tcpFlags(flagSYN|flagRST|flagACK, flagACK), unanswered.isShut, logAs(confirmed), unanswered.open)

	// A segment is sampled only once the firewall has let it through, since both ends of a cut connection go on sending.
	afterLeaving.add(v.isLaterFragment(), accept())
	afterLeaving.add(protocolIs(protoTCP), goTo(segments.Name))
	// An opening or a close shuts the gate with no sample, so that a short connection counts
	// once, and a long one not once more for its last ACK.
	quiet.add(sampled.shut)
	segments.add(tcpFlags(flagRST, flagRST), accept())
	segments.add(tcpFlags(flagSYN, flagSYN), goTo(quiet.Name))
	segments.add(tcpFlags(flagFIN, flagFIN), goTo(quiet.Name))
	segments.add(sampled.isShut, accept())
	segments.add(sampled.shut, goTo(samples.Name))
	segments.add(goTo(overflow.Name))

	datagrams.add(isBroadcast(), accept())
	// Every DNS query and answer is copied, since the one that a gate let through might have another's fate.
	// NAT may send a query to another port, so it is then known by its sender.
	datagrams.add(isQuery(), asked.shut)
	datagrams.add(isQuery(), goTo(sampledDatagram.Name))
	passing.add(isQuery(), v.loopbackSource(), asked.shut) // It may have been sent to another port.
	passing.add(isQuery(), logAs(passed), accept())
	passing.add(protocolIs(protoUDP), asked.isShut, hasQueryHeader(), v.loopbackSource(), logAs(passedQuery), accept())
	passing.add(protocolIs(protoUDP), asked.isShut, hasQueryHeader(), logAs(passed), accept())
	fromDNS := udpPort(sourcePort, expr.CmpOpEq, dnsPort)
	afterLeaving.add(fromDNS, logAs(answer))
	// A query from loopback is first copied after NAT.
	beforeLeaving.add(protocolIs(protoUDP), v.loopbackDestination(), asked.isShutFor(v.receiver()), logAs(answer))
	onLoopback.add(isQuery(), asked.shut)
	for c, next := range map[chain]chain{before: datagrams, beforeLeaving: passing} {
		c.add(fromDNS, udpPort(destinationPort, expr.CmpOpNeq, dnsPort), accept())
		c.add(protocolIs(protoUDP), goTo(next.Name))
		c.add(protocolIs(protoSCTP), goTo(next.Name))
	}
	// A packet that the machine loops back or decrypts may come in on an Ethernet link with no frame.
	datagrams.add(protocolIs(protoUDP), hasHardwareSource(), goTo(frames.Name))
	// Without this in its own rule, nft saves a hardware address in a form that it can't load.
	sampledFrames.isShut, sampledFrames.shut = slices.Concat(fromEthernet(), sampledFrames.isShut), slices.Concat(fromEthernet(), sampledFrames.shut)
	for c, g := range map[chain]gate{datagrams: sampled, frames: sampledFrames} {
		c.add(g.isShut, accept())
		c.add(seenPassing.open)
		c.add(g.shut, goTo(sampledDatagram.Name))
		c.add(goTo(overflow.Name))
		rerouted.add(g.isShut, accept())
	}
	// The firewall may stop a sample before it shows where NAT sent it. Unless NAT has changed its ends, they have shut a gate.
	// These gates only expire. An opened gate's entry stays in its bucket for a second, so opening one for each sample would slow a busy socket's packets.
	sampledDatagram.add(inNAT.shut)
	sampledDatagram.add(goTo(samples.Name))
	after.add(protocolIs(protoUDP), inNAT.isShut, goTo(rerouted.Name))
	rerouted.add(asked.isShut, hasQueryHeader(), logAs(translated), accept())
	rerouted.add(seenRerouted.isShut, accept())
	rerouted.add(seenRerouted.shut, logAs(translated))
	passing.add(seenPassing.isShut, accept())
	passing.add(seenPassing.shut, logAs(passed))

	t.attach(v, before, goTo(onLoopback.Name), beforeNAT, nftables.ChainHookPrerouting, nftables.ChainHookOutput)
	t.attach(v, after, accept(), afterNAT, nftables.ChainHookPrerouting, nftables.ChainHookOutput)
	t.attach(v, beforeLeaving, accept(), leaving, nftables.ChainHookInput, nftables.ChainHookPostrouting)
	t.attach(v, afterLeaving, accept(), left, nftables.ChainHookInput, nftables.ChainHookPostrouting)
	return nil
}

// attach shows body each packet once, at one of two hooks. What stays on loopback gets another verdict.
func (t table) attach(v ipVersion, body chain, onLoopback clause, priority nftables.ChainPriority, in, out *nftables.ChainHook) {
	received := t.hook("in-"+body.Name, in, priority)
	received.add(fromLoopback(), accept()) // It has passed the other hook already.
	received.add(goTo(body.Name))
	sent := t.hook("out-"+body.Name, out, priority)
	sent.add(v.loopbackSource(), v.loopbackDestination(), onLoopback)
	sent.add(goTo(body.Name))
}

// A gate lets one packet from each end of a connection be copied in each sweep. It is a set
// of the ends that have had theirs.
type gate struct {
	isShut, shut, open clause
	// isShutFor is for the ends that another key finds in a packet.
	isShutFor func(setKey) clause
}

func (r *rules) newGate(t table, name string, key setKey) (gate, error) {
	return r.newGateFor(t, name, key, r.sweep)
}

func (r *rules) newGateFor(t table, name string, key setKey, shutFor time.Duration) (gate, error) {
	r.sets++
	set := &nftables.Set{Table: t.Table, Name: name, ID: r.sets, KeyType: key.datatype(), Dynamic: true, HasTimeout: true, Timeout: shutFor, Size: maxGated}
	err := r.conn.AddSet(set, nil)
	change := func(operation uint32) clause {
		return key.with(&expr.Dynset{SrcRegKey: unix.NFT_REG32_00, SetName: set.Name, SetID: set.ID, Operation: operation})
	}
	isShutFor := func(key setKey) clause {
		return key.with(&expr.Lookup{SourceRegister: unix.NFT_REG32_00, SetName: set.Name, SetID: set.ID})
	}
	return gate{
		isShut: isShutFor(key), isShutFor: isShutFor,
		shut: change(unix.NFT_DYNSET_OP_UPDATE), open: change(dynsetDelete),
	}, err
}

// addBridge copies the handshakes on bridges that keep their packets from the IP hooks.
// On other bridges they come twice, which does no harm. It also copies the solicitations on every bridge.
func (r *rules) addBridge() error {
	t, err := r.addTable(nftables.TableFamilyBridge)
	if err != nil {
		return err
	}
	opens := r.counted(t, chainOpening, logAs(opening))
	const beforeFilter, afterFilter = -201, 250
	forwarded := t.hook("forward", nftables.ChainHookForward, beforeFilter)
	tagged := r.counted(t, chainTagged)
	for _, tag := range []uint16{unix.ETH_P_8021Q, unix.ETH_P_8021AD} {
		for _, protocol := range []byte{protoTCP, protoUDP, protoSCTP} {
			forwarded.add(etherTypeIs(tag), isForAnother(), protocolIs(protocol), jump(tagged.Name))
		}
	}
	forwarded.add(tcpFlags(flagSYN|flagACK, flagSYN), goTo(opens.Name))
	forwarded.add(refuses(), logAs(answer))
	t.hook("forwarded", nftables.ChainHookForward, afterFilter).add(accepts(), logAs(answer))

	// A guest that still has a hardware address checks it with its owner alone, and goes on sending meanwhile.
	const arpRequest, arpReply = 1, 2
	received, sent := t.hook("received", nftables.ChainHookPrerouting, beforeFilter), t.hook("sent", nftables.ChainHookOutput, beforeFilter)
	received.add(arpOperation(arpRequest), isForMany(), logAs(solicited))
	received.add(etherTypeIs(unix.ETH_P_IPV6), icmpType(protoICMPv6, icmpv6Solicit), isForMany(), logAs(solicited))
	for _, c := range []chain{received, sent} {
		c.add(arpOperation(arpReply), logAs(advertised))
		c.add(etherTypeIs(unix.ETH_P_IPV6), icmpType(protoICMPv6, icmpv6Advertise), logAs(advertised))
	}
	return r.conn.Flush()
}

func (r *rules) counted(t table, name string, then ...clause) chain {
	c := t.chain(name)
	c.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: slices.Concat(counter(), slices.Concat(then...)), UserData: []byte(ownMark)})
	r.counters = append(r.counters, c.Chain)
	return c
}

// A count is what the rules have counted since they were installed.
type count struct {
	// copied counts the packets of the kinds opening and sample, and overflowed those
	// for which a gate had no room.
	copied, overflowed uint64
	// tagged counts those that crossed a bridge on a VLAN.
	tagged uint64
}

var (
	errRulesGone = errors.New("something removed or replaced the probe's nftables rules")
	errRulesIdle = errors.New("the probe was paused until its nftables rules went idle")
)

func (r *rules) count() (count, error) {
	var total count
	for _, c := range r.counters {
		found, err := r.conn.GetRules(c.Table, c)
		if err != nil {
			return total, err
		}
		if len(found) != 1 || string(found[0].UserData) != ownMark {
			return total, errRulesGone
		}
		counter, ok := found[0].Exprs[0].(*expr.Counter)
		switch {
		case !ok:
			return total, errRulesGone
		case c.Name == chainOverflow:
			total.overflowed += counter.Packets
		case c.Name == chainTagged:
			total.tagged += counter.Packets
		default:
			total.copied += counter.Packets
		}
	}
	return total, nil
}

func (r *rules) remove() error {
	var errs []error
	for _, set := range r.running {
		errs = append(errs, r.empty(set.Table.Family))
	}
	return errors.Join(errs...)
}

// A handshake has succeeded only if its SYN-ACK gets through the firewall. A reset fails it either way.
func accepts() clause { return tcpFlags(flagSYN|flagACK, flagSYN|flagACK) }
func refuses() clause { return tcpFlags(flagRST|flagACK, flagRST|flagACK) }
