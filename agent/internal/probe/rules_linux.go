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
	// maxGated bounds each gate: the two ends of 500,000 connections in one sweep, in
	// about 100 MB of the kernel's memory. Packets that find no room count as lost.
	maxGated = 1_000_000
)

// The chains whose first rule has a counter.
const (
	chainOpening  = "opening"
	chainRepeat   = "repeat"
	chainOverflow = "overflow"
)

// rules are the probe's nftables tables, one for each family. They only copy packets.
type rules struct {
	*tables
	sweep time.Duration
	// tracking is false while the rules make no use of conntrack, and see only TCP's openings.
	tracking bool
	// bridged is false if the kernel has no rules for bridges.
	bridged bool
	// counters are the chains that count.
	counters []*nftables.Chain
}

// install replaces the tables, and so starts their counters again.
func (r *rules) install(tracking bool) error {
	r.tracking, r.counters = tracking, nil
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
	translation, repeats := t.chain("translation"), t.chain("repeats")
	opens := r.counted(t, chainOpening, logAs(opening))
	before, after := t.chain("before-nat"), t.chain("after-nat")

	before.add(tcpFlags(flagSYN|flagACK, flagSYN), jump(opens.Name))
	after.add(tcpFlags(flagSYN|flagACK, flagSYN), goTo(translation.Name))
	after.addAnswers()
	after.add(v.icmpUnreachable(), logAs(answer))
	if r.tracking {
		before.add(protocolIs(protoTCP), goTo(repeats.Name))
		for _, protocol := range []byte{protoUDP, protoSCTP} {
			first := slices.Concat(protocolIs(protocol), ctStatus(statusConfirmed, 0))
			before.add(first, jump(opens.Name))
			before.add(protocolIs(protocol), ctDirection(false), goTo(repeats.Name))
			after.add(first, goTo(translation.Name))
		}
		translation.add(ctStatus(statusDNAT, statusDNAT), logAs(translated))
		if err := r.addRepeats(t, v, repeats); err != nil {
			return err
		}
	}
	for priority, body := range map[nftables.ChainPriority]chain{beforeNAT: before, afterNAT: after} {
		// What a machine sends to itself has passed the output hook already.
		received := t.hook("prerouting-"+body.Name, nftables.ChainHookPrerouting, priority)
		received.add(fromLoopback(), accept())
		received.add(goTo(body.Name))
		sent := t.hook("output-"+body.Name, nftables.ChainHookOutput, priority)
		sent.add(v.loopbackSource(), accept())
		sent.add(goTo(body.Name))
	}
	return nil
}

// addRepeats copies one packet from each end of a connection in each sweep. The gate is a
// set of the ends that have had theirs. An opening or a close shuts it with no copy, so
// that a short connection counts once, and a long one not once more for its last ACK.
func (r *rules) addRepeats(t table, v ipVersion, c chain) error {
	gate := &nftables.Set{
		Table: t.Table, Name: "gate", ID: uint32(v.family), KeyType: v.endsType(), Concatenation: true,
		Dynamic: true, HasTimeout: true, Timeout: r.sweep, Size: maxGated,
	}
	if err := r.conn.AddSet(gate, nil); err != nil {
		return err
	}
	shut := v.withEnds(&expr.Dynset{SrcRegKey: unix.NFT_REG32_00, SetName: gate.Name, SetID: gate.ID, Operation: unix.NFT_DYNSET_OP_UPDATE})
	isShut := v.withEnds(&expr.Lookup{SourceRegister: unix.NFT_REG32_00, SetName: gate.Name, SetID: gate.ID})
	repeat, overflow := r.counted(t, chainRepeat, logAs(fromOpener)), r.counted(t, chainOverflow)
	quiet := t.chain("quiet")
	quiet.add(shut)

	c.add(tcpFlags(flagRST, flagRST), accept())
	c.add(tcpFlags(flagSYN, flagSYN), goTo(quiet.Name))
	c.add(tcpFlags(flagFIN, flagFIN), goTo(quiet.Name))
	c.add(isShut, accept())
	c.add(ctStatus(statusConfirmed, 0), goTo(quiet.Name))
	c.add(ctDirection(true), shut, logAs(fromCallee), accept())
	c.add(ctDirection(false), shut, goTo(repeat.Name))
	c.add(ctDirection(false), goTo(overflow.Name))
	return nil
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
	// copied counts the packets of the kinds opening and fromOpener, and overflowed those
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
