package probe

import (
	"cmp"
	"maps"
	"net/netip"
	"time"

	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// rememberStations is how long one is known after its bridge has forgotten it, as for a guest that is quiet or gone.
	rememberStations = 10 * time.Minute
	// rereadStations is how old a reading may be that puts a station behind this machine.
	rereadStations = time.Second
	// watchStations is the longest time between readings, once there has been one. A bridge knows only for a while where a guest has moved.
	watchStations = 5 * time.Second
	// goneFor is how long callers go on sending to a hardware address that no longer answers them.
	goneFor = time.Minute
)

// A station is a hardware address on a bridge.
type station struct {
	bridge  uint32
	address [6]byte
}

type whereabouts struct {
	// port is 0 for the bridge's own addresses, and for one that its VLANs have on several ports.
	port uint32
	// moved is the first reading that had it there, if an earlier one had it elsewhere.
	seen, moved time.Time
}

// stations has where this machine's bridges last knew each hardware address to be.
type stations struct {
	known map[station]whereabouts
	read  time.Time
}

// reread keeps what it had if the kernel does not answer.
func (ss *stations) reread(conn *rtnetlink.Conn, m *machine) {
	if ss.read = time.Now(); ss.known == nil {
		ss.known = map[station]whereabouts{}
	}
	maps.DeleteFunc(ss.known, func(_ station, w whereabouts) bool { return ss.read.Sub(w.seen) > rememberStations })
	messages, _ := conn.Execute(&rtnetlink.NeighMessage{Family: unix.AF_BRIDGE}, unix.RTM_GETNEIGH, netlink.Request|netlink.Dump)
	for _, message := range messages {
		n, ok := message.(*rtnetlink.NeighMessage)
		if !ok || n.Attributes == nil || len(n.Attributes.LLAddress) != len(station{}.address) {
			continue
		}
		at, port := station{m.bridgeOf[n.Index], [6]byte(n.Attributes.LLAddress)}, n.Index
		if at.bridge == 0 { // The link may be a bridge itself.
			at.bridge, port = n.Index, 0
		} else if n.Flags&unix.NTF_SELF != 0 { // That is from the port's own table.
			continue
		}
		w, known := ss.known[at]
		if n.State&unix.NUD_PERMANENT != 0 || w.seen.Equal(ss.read) && w.port != port {
			port = 0
		}
		if known && w.port != port {
			w.moved = ss.read
		}
		ss.known[at] = whereabouts{port, ss.read, w.moved}
	}
}

// watch keeps what is known from going stale between calls.
func (ss *stations) watch(conn *rtnetlink.Conn, m *machine) {
	if (len(ss.known) > 0 || m.chained) && time.Since(ss.read) > watchStations {
		ss.reread(conn, m)
	}
}

// isBridgedOutsider reports whether a frame came to a bridge from a caller with no probe.
func (p *Probe) isBridgedOutsider(link uint32, sentTo [6]byte, opener netip.Addr, m *machine) bool {
	return m.bridgeOf[link] != 0 && sentTo != [6]byte{} && m.isBeyond(link, opener) && !p.Fleet.hasProbe(opener)
}

// lookForStation reads the bridges' tables as a call begins, since its callee may be gone when it is concluded.
func (p *Probe) lookForStation(first *packet, m *machine) {
	if p.isBridgedOutsider(first.link, first.sentTo, first.src.Addr(), m) && !m.hosts(first.dst.Addr()) && time.Since(p.stations.read) > rereadStations {
		p.stations.reread(p.survey.conn, m)
	}
}

// isStray reports whether an outsider's call came only because a switch flooded its frame, or may have.
// The IP hooks see such a frame before the bridge discards it, or floods it on. The call was concluded by a time.
func (p *Probe) isStray(c *call, m *machine, concluded time.Time) bool {
	at, callee := station{m.bridgeOf[c.link], c.sentTo}, c.callee.Addr()
	onward, left := m.bridgeOf[c.calleeLink] // It may have left by no link, or by one that has gone.
	// The last port that it left by may be a further bridge's.
	bridged := c.dialled == c.callee && (!left || onward != 0 && c.calleeLink != c.link)
	// A switch has learnt where the opener is, and so floods no answer. It floods the opener's ACK as it did the SYN.
	answered := !c.confirmed && (c.wasAnswered() || c.protocol == protoTCP && !c.failed)
	if !bridged || answered || !p.isBridgedOutsider(c.link, c.sentTo, c.opener.Addr(), m) || m.hosts(callee) {
		return false
	}
	w, known := p.stations.known[at]
	if age := concluded.Sub(p.stations.read); age > rereadStations || age > 0 && (!known || w.port == c.link) {
		p.stations.reread(p.survey.conn, m)
		w, known = p.stations.known[at]
	}
	gone := w.port != 0 && m.bridgeOf[w.port] == 0 && c.time().Sub(w.seen) > goneFor
	return !known || w.port == c.link || gone
}

// A neighbour is an address on one of this machine's links.
type neighbour struct {
	link    uint32
	address netip.Addr
}

// neighbours has their hardware addresses, as the kernel had them at a time.
type neighbours struct {
	known map[neighbour][6]byte
	read  time.Time
}

func (ns *neighbours) reread(conn *rtnetlink.Conn) {
	ns.read, ns.known = time.Now(), map[neighbour][6]byte{}
	messages, _ := conn.Execute(&rtnetlink.NeighMessage{}, unix.RTM_GETNEIGH, netlink.Request|netlink.Dump)
	for _, message := range messages {
		if n, ok := message.(*rtnetlink.NeighMessage); ok && n.Attributes != nil && len(n.Attributes.LLAddress) == len(station{}.address) {
			address, _ := netip.AddrFromSlice(n.Attributes.Address)
			ns.known[neighbour{n.Index, address.Unmap()}] = [6]byte(n.Attributes.LLAddress)
		}
	}
}

// findFirstHop notes whether a call's frame came from the hardware address of its opener, whose range is another probe's.
func (p *Probe) findFirstHop(c *call, m *machine) {
	opener := c.opener.Addr()
	if c.sentFrom == [6]byte{} || !p.audit.declared.isAnothers(opener) || !m.isNeighbour(opener) {
		return
	}
	at := neighbour{cmp.Or(m.bridgeOf[c.link], c.link), opener}
	if _, known := p.neighbours.known[at]; time.Since(p.neighbours.read) > rereadStations || !known && p.neighbours.read.Before(c.time()) {
		p.neighbours.reread(p.survey.conn)
	}
	c.firstHop = p.neighbours.known[at] == c.sentFrom
}

// findPort names the port by which an outsider's call left, if it was routed to a bridge that leads to
// other machines too. So it does for a call to a guest whose probe has stopped, as its port shows a new tenant. The hooks see only the bridge. The call was concluded by a time.
func (p *Probe) findPort(c *call, m *machine, concluded time.Time) {
	opener, callee := c.opener.Addr(), c.callee.Addr()
	outsiders := m.mixedLinks[c.calleeLink] && m.isBeyond(c.link, opener) && !p.Fleet.hasProbe(opener)
	if !outsiders && !p.audit.nested.isFormer(callee) || !m.isNeighbour(callee) {
		return
	}
	port := func() uint32 {
		w := p.stations.known[station{c.calleeLink, p.neighbours.known[neighbour{c.calleeLink, callee}]}]
		if m.bridgeOf[w.port] == 0 && c.time().After(w.seen) { // The port has gone, and the guest may be on another machine.
			return 0
		}
		return w.port
	}
	if age := concluded.Sub(p.neighbours.read); age > rereadStations || age > 0 && port() == 0 && p.neighbours.read.Sub(c.time()) < rereadStations {
		p.neighbours.reread(p.survey.conn)
		p.stations.reread(p.survey.conn, m)
	}
	if found := port(); found != 0 {
		c.calleeLink = found
	}
}
