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
	// beforeNAT lies just after conntrack, and so before every firewall. afterNAT lies
	// after the NAT of destinations and before that of sources. There a packet, whichever
	// way it goes, has the real opener and the real callee for its ends.
	beforeNAT = -199
	afterNAT  = -90
	// These lie after every firewall, on either side of the NAT of sources.
	leaving = 99
	left    = 101
	// maxGated bounds each gate: the two ends of 500,000 connections in one sweep, in
	// about 100 MB of the kernel's memory. Packets that find no room count as lost.
	maxGated = 1_000_000
	// dynsetDelete is the kernel's NFT_DYNSET_OP_DELETE, from Linux 5.4.
	dynsetDelete = 2
)

// The chains whose first rule has a counter.
const (
	chainOpening  = "opening"
	chainSample   = "sample"
	chainOverflow = "overflow"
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
}

// install replaces the tables, and so starts their counters again.
func (r *rules) install() error {
	r.counters = nil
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
		r.counters = r.counters[:needed]
		_ = r.deleteTable(nftables.TableFamilyBridge) // There may be no such family.
	}
	return nil
}

func (r *rules) addIP(v ipVersion) error {
	t, err := r.newTable(v.family)
	if err != nil {
		return err
	}
	sampled, errSampled := r.newGate(t, v, "sampled")
	seenPassing, errPassing := r.newGate(t, v, "passed")
	if err := errors.Join(errSampled, errPassing); err != nil {
		return err
	}
	opens, samples, overflow := r.counted(t, chainOpening, logAs(opening)), r.counted(t, chainSample, logAs(sample)), r.counted(t, chainOverflow)
	segments, datagrams, quiet, passing := t.chain("segments"), t.chain("datagrams"), t.chain("quiet"), t.chain("passing")
	before, after, beforeLeaving, afterLeaving := t.chain("before-nat"), t.chain("after-nat"), t.chain("leaving"), t.chain("left")

	before.add(protocolIs(protoTCP), goTo(segments.Name))
	after.add(tcpFlags(flagSYN|flagACK, flagSYN), logAs(translated))
	after.addAnswers()
	after.add(v.icmpUnreachable(), logAs(answer))

	// An opening or a close shuts the gate with no sample, so that a short connection counts
	// once, and a long one not once more for its last ACK.
	quiet.add(sampled.shut)
	segments.add(tcpFlags(flagSYN|flagACK, flagSYN), jump(opens.Name))
	segments.add(tcpFlags(flagRST, flagRST), accept())
	segments.add(tcpFlags(flagSYN, flagSYN), goTo(quiet.Name))
	segments.add(tcpFlags(flagFIN, flagFIN), goTo(quiet.Name))
	segments.add(sampled.isShut, accept())
	segments.add(sampled.shut, goTo(samples.Name))
	segments.add(goTo(overflow.Name))

	// Every DNS answer is copied, since the one that a gate let through might be another query's.
	const sourcePort, destinationPort = 0, 2
	fromDNS := udpPort(sourcePort, expr.CmpOpEq, dnsPort)
	afterLeaving.add(fromDNS, logAs(answer))
	for c, next := range map[chain]chain{before: datagrams, beforeLeaving: passing} {
		c.add(fromDNS, udpPort(destinationPort, expr.CmpOpNeq, dnsPort), accept())
		c.add(protocolIs(protoUDP), goTo(next.Name))
		c.add(protocolIs(protoSCTP), goTo(next.Name))
	}
	datagrams.add(sampled.isShut, accept())
	datagrams.add(seenPassing.open)
	datagrams.add(sampled.shut, goTo(samples.Name))
	datagrams.add(goTo(overflow.Name))
	passing.add(seenPassing.isShut, accept())
	passing.add(seenPassing.shut, logAs(passed))

	t.attach(v, before, beforeNAT, nftables.ChainHookPrerouting, nftables.ChainHookOutput)
	t.attach(v, after, afterNAT, nftables.ChainHookPrerouting, nftables.ChainHookOutput)
	t.attach(v, beforeLeaving, leaving, nftables.ChainHookInput, nftables.ChainHookPostrouting)
	t.attach(v, afterLeaving, left, nftables.ChainHookInput, nftables.ChainHookPostrouting)
	return nil
}

// attach shows body each packet once, at one of two hooks.
func (t table) attach(v ipVersion, body chain, priority nftables.ChainPriority, in, out *nftables.ChainHook) {
	received := t.hook("in-"+body.Name, in, priority)
	received.add(fromLoopback(), accept()) // It has passed the other hook already.
	received.add(goTo(body.Name))
	sent := t.hook("out-"+body.Name, out, priority)
	sent.add(v.loopbackSource(), v.loopbackDestination(), accept())
	sent.add(goTo(body.Name))
}

// A gate lets one packet from each end of a connection be copied in each sweep. It is a set
// of the ends that have had theirs.
type gate struct{ isShut, shut, open clause }

func (r *rules) newGate(t table, v ipVersion, name string) (gate, error) {
	r.sets++
	set := &nftables.Set{Table: t.Table, Name: name, ID: r.sets, KeyType: v.endsType(), Dynamic: true, HasTimeout: true, Timeout: r.sweep, Size: maxGated}
	err := r.conn.AddSet(set, nil)
	change := func(operation uint32) clause {
		return v.withEnds(&expr.Dynset{SrcRegKey: unix.NFT_REG32_00, SetName: set.Name, SetID: set.ID, Operation: operation})
	}
	return gate{
		isShut: v.withEnds(&expr.Lookup{SourceRegister: unix.NFT_REG32_00, SetName: set.Name, SetID: set.ID}),
		shut:   change(unix.NFT_DYNSET_OP_UPDATE), open: change(dynsetDelete),
	}, err
}

// addBridge copies the handshakes on bridges that keep their packets from the IP hooks.
// On other bridges they come twice, which does no harm.
func (r *rules) addBridge() error {
	t, err := r.newTable(nftables.TableFamilyBridge)
	if err != nil {
		return err
	}
	opens := r.counted(t, chainOpening, logAs(opening))
	const beforeFilter = -201
	forwarded := t.hook("forward", nftables.ChainHookForward, beforeFilter)
	forwarded.add(tcpFlags(flagSYN|flagACK, flagSYN), goTo(opens.Name))
	forwarded.addAnswers()
	return r.conn.Flush()
}

func (r *rules) counted(t table, name string, then ...clause) chain {
	c := t.chain(name)
	c.add(counter(), slices.Concat(then...))
	r.counters = append(r.counters, c.Chain)
	return c
}

// A count is what the rules have counted since they were installed.
type count struct {
	// copied counts the packets of the kinds opening and sample, and overflowed those
	// for which a gate had no room.
	copied, overflowed uint64
}

var errRulesGone = errors.New("something removed the probe's nftables rules")

func (r *rules) count() (count, error) {
	var total count
	for _, c := range r.counters {
		found, err := r.conn.GetRules(c.Table, c)
		if err != nil {
			return total, err
		}
		if len(found) == 0 || len(found[0].Exprs) == 0 {
			return total, errRulesGone
		}
		counter, ok := found[0].Exprs[0].(*expr.Counter)
		switch {
		case !ok:
			return total, errRulesGone
		case c.Name == chainOverflow:
			total.overflowed += counter.Packets
		default:
			total.copied += counter.Packets
		}
	}
	return total, nil
}

func (r *rules) remove() error {
	var errs []error
	for _, v := range ipVersions {
		errs = append(errs, r.deleteTable(v.family))
	}
	if r.bridged {
		errs = append(errs, r.deleteTable(nftables.TableFamilyBridge))
	}
	return errors.Join(errs...)
}

func (c chain) addAnswers() {
	c.add(tcpFlags(flagSYN|flagACK, flagSYN|flagACK), logAs(answer))
	c.add(tcpFlags(flagRST|flagACK, flagRST|flagACK), logAs(answer))
}
