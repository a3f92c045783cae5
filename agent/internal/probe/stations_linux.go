package probe

import (
	"maps"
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
)

// A station is a hardware address on a bridge.
type station struct {
	bridge  uint32
	address [6]byte
}

type whereabouts struct {
	// port is 0 for the bridge's own addresses, and for one that its VLANs have on several ports.
	port uint32
	seen time.Time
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
		if w := ss.known[at]; n.State&unix.NUD_PERMANENT != 0 || w.seen.Equal(ss.read) && w.port != port {
			port = 0
		}
		ss.known[at] = whereabouts{port, ss.read}
	}
}

// isStray reports whether an outsider's call came only because a switch flooded its frame, or may have.
// The IP hooks see such a frame before the bridge discards it, or floods it on. The call was concluded by a time.
func (p *Probe) isStray(c *call, m *machine, concluded time.Time) bool {
	at, callee := station{m.bridgeOf[c.link], c.sentTo}, c.callee.Addr()
	onward, left := m.bridgeOf[c.calleeLink] // It may have left by no link, or by one that has gone.
	bridged := at.bridge != 0 && c.sentTo != [6]byte{} && c.dialled == c.callee && (!left || onward == at.bridge && c.calleeLink != c.link)
	if !bridged || !m.isBeyond(c.link, c.opener.Addr()) || p.Fleet.hasProbe(c.opener.Addr()) || m.hosts(callee) {
		return false
	}
	w, known := p.stations.known[at]
	if age := concluded.Sub(p.stations.read); age > rereadStations || age > 0 && (!known || w.port == c.link) {
		p.stations.reread(p.survey.conn, m)
		w, known = p.stations.known[at]
	}
	switch {
	case known:
		return w.port == c.link
	case p.audit.isStated(callee):
		return false
	case p.Fleet.hasProbe(callee): // The audit gives a notice unless some machine has it.
		p.audit.leave(callee, c.nanos)
	default:
		p.found.doubt.say("a bridge flooded calls to %s to all its ports, so they are missed if that is a guest", c.callee)
	}
	return true
}
