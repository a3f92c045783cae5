package probe

import (
	"net/netip"
	"time"
)

// A guest sends nothing to a neighbour on its bridge until it has that one's hardware address. So once a dead callee's
// has been forgotten, calls to it fail inside their caller, and only ARP or neighbour solicitations reach this machine.
// Those show neither how many calls there were, nor to which port. So they give a failed witness, and no flow. In a range
// that has the outage's first failures those account for the witness, so its window then gets a notice too.

// ICMPv6's types for a neighbour solicitation and its answer.
const icmpv6Solicit, icmpv6Advertise = 135, 136

const deadNeighbour = "calls to %s go on failing, and can't be counted: it does not answer its neighbours on a bridge"

type addressPair struct{ from, to key }

// solicitations follows the guests' questions for a hardware address.
type solicitations struct {
	*findings
	// waiting has the first question of each guest, by the address that it asks about.
	waiting map[key]map[key]*packet
	count   int
	// called has the openers and callees of recent calls, and failed those of the ones that failed.
	called, failed memory[addressPair]
	// unanswered has those that got no answer, as calls.
	unanswered []call
}

func newSolicitations(f *findings) *solicitations {
	return &solicitations{findings: f, waiting: map[key]map[key]*packet{}}
}

// parseSolicitation reads an ARP packet, or IPv6's. Dst is the address that a question is about, and src that for which an answer speaks.
func (p *packet) parseSolicitation(b []byte) bool {
	const arpBytes, arpSender, arpTarget, ndBytes, ndTarget = 28, 14, 24, 24, 8
	var src, dst netip.Addr
	switch protocol, sender, _, rest, _ := parseIP(b); {
	case protocol == protoICMPv6 && len(rest) >= ndBytes:
		if src, dst = sender, netip.AddrFrom16([16]byte(rest[ndTarget:])); p.kind == advertised {
			src = dst
		}
	case !sender.IsValid() && len(b) >= arpBytes:
		src, dst = netip.AddrFrom4([4]byte(b[arpSender:])), netip.AddrFrom4([4]byte(b[arpTarget:]))
	default:
		return false
	}
	p.src, p.dst = netip.AddrPortFrom(src, 0), netip.AddrPortFrom(dst, 0)
	return true
}

// take takes a question or an answer. Either shows that its sender is there.
func (ss *solicitations) take(p *packet, m *machine) {
	from, about := keyOf(p.src.Addr()), keyOf(p.dst.Addr())
	ss.count -= len(ss.waiting[from])
	delete(ss.waiting, from)
	c := callOf(p)
	if p.kind != solicited || from == about || !c.betweenWorkloads() || m.isBeyond(p.link, p.src.Addr()) || m.owns(p.dst.Addr()) || ss.waiting[about][from] != nil {
		return
	}
	if ss.count >= maxWaiting {
		ss.lost++
		return
	}
	if ss.waiting[about] == nil {
		ss.waiting[about] = map[key]*packet{}
	}
	first := *p
	ss.waiting[about][from], ss.count = &first, ss.count+1
}

// noteCall takes any call that has been concluded.
func (ss *solicitations) noteCall(c *call, m *machine) {
	if len(m.bridges) > 0 && c.direction == directed {
		pair := addressPair{keyOf(c.opener.Addr()), keyOf(c.callee.Addr())}
		if ss.called.add(pair); c.failed {
			ss.failed.add(pair)
		}
	}
}

// continuesOutage reports whether an unanswered question follows failed calls between its addresses.
func (ss *solicitations) continuesOutage(c *call) bool {
	return ss.failed.has(addressPair{keyOf(c.opener.Addr()), keyOf(c.callee.Addr())})
}

// expire is as that of handshakes.
func (ss *solicitations) expire(read time.Time) time.Time {
	complete := read
	for about, askers := range ss.waiting {
		for from, p := range askers {
			if read.Sub(p.at) <= handshakeWait {
				complete = earlier(complete, p.at)
				continue
			}
			delete(askers, from)
			ss.count--
			switch c := callOf(p); {
			case ss.called.has(addressPair{about, from}) && !ss.called.has(addressPair{from, about}): // A server looks for its dead client.
			case p.vague || !ss.sawAllSince(p.after):
				ss.lost++
			default:
				c.failed = true
				ss.unanswered = append(ss.unanswered, c)
			}
		}
		if len(askers) == 0 {
			delete(ss.waiting, about)
		}
	}
	ss.called.age(read, exchangeLasts)
	ss.failed.age(read, exchangeLasts)
	return complete
}
