package probe

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// serviceLink is where kube-proxy, in IPVS mode, gives every machine every Service's address.
const serviceLink = "kube-ipvs0"

// surveyEvery is how soon a change of links or routes is read.
const surveyEvery = 100 * time.Millisecond

// rememberLinks is how long a foreign link is known once it is gone. The calls that came by it may still wait in the kernel's queue.
const rememberLinks = time.Hour

// ruleGroups has the changes of routing rules.
const ruleGroups = unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV6_RULE-1)

// A survey reads the machine's links and routes.
type survey struct {
	conn *rtnetlink.Conn
	// changes has a message for each change of them.
	changes *netlink.Conn

	// mu puts the readings in order.
	mu sync.Mutex
	// last is the last reading, and gone has when each of its foreign links was found deleted.
	last *machine
	gone map[uint32]time.Time
}

func openSurvey() (*survey, error) {
	conn, err := rtnetlink.Dial(nil)
	if err != nil {
		return nil, err
	}
	changes, err := netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE | ruleGroups})
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &survey{conn: conn, changes: changes, last: &machine{}, gone: map[uint32]time.Time{}}, nil
}

func (s *survey) close() error { return errors.Join(s.conn.Close(), s.changes.Close()) }

// changed waits for d, and reports whether anything has changed since it last returned.
func (s *survey) changed(d time.Duration) bool {
	if s.changes.SetReadDeadline(time.Now().Add(d)) != nil {
		return true
	}
	for changed := false; ; changed = true {
		if _, err := s.changes.Receive(); err != nil {
			return changed || errors.Is(err, unix.ENOBUFS)
		}
	}
}

// follow calls set with each new state of the machine, until ctx ends.
func (s *survey) follow(ctx context.Context, log *slog.Logger, set func(*machine)) {
	for failing := false; ctx.Err() == nil; {
		if !s.changed(surveyEvery) && !failing {
			continue
		}
		err := s.renew(set)
		if err != nil && !failing {
			log.Warn("can't read this machine's routes; going by the last ones", "reason", err)
		}
		failing = err != nil
	}
}

// renew calls set with a new reading. It is safe for concurrent use.
func (s *survey) renew(set func(*machine)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, err := s.read()
	if err == nil {
		set(m)
	}
	return err
}

// keepDeleted adds the foreign links that have lately gone, since a call is judged some time after it came in.
func (s *survey) keepDeleted(m *machine, links map[uint32]*link) {
	now, gone := time.Now(), map[uint32]time.Time{}
	for index := range s.last.foreignLinks {
		if since := cmp.Or(s.gone[index], now); links[index] == nil && now.Sub(since) < rememberLinks {
			m.foreignLinks[index], gone[index] = true, since
		}
	}
	s.last, s.gone = m, gone
}

type link struct {
	index      uint32
	name, kind string
	ethernet   bool
	data       []byte // The attributes of its kind.
	carrier    bool
	ports      []*link
	master     *link
	// peer is the index of a veth's other end, in whichever namespace that is.
	peer uint32
	// uplink says that a route leads through it to a gateway, and so to other machines.
	uplink bool
	// relays says instead that it leads to containers, one of which is the gateway to some range.
	relays bool
	// tables has the other routing tables whose default route leads through such a link.
	tables []uint32
	ranges []netip.Prefix
}

func (s *survey) read() (*machine, error) {
	links, err := s.links()
	if err != nil {
		return nil, err
	}
	routes, err := s.conn.Route.List()
	if err != nil {
		return nil, err
	}
	m := &machine{
		foreignLinks: map[uint32]bool{}, relayingLinks: map[uint32]bool{}, mixedLinks: map[uint32]bool{}, bridgeOf: map[uint32]uint32{},
	}
	var wayOut *link
	if i := slices.IndexFunc(routes, isMainDefault); i >= 0 {
		wayOut = cmp.Or(links[routes[i].Attributes.OutIface], &link{})
	}
	for _, r := range routes {
		m.addRoute(r, links, wayOut)
	}
	for _, l := range links {
		l.uplink = l.uplink || len(l.tables) > 0 && !s.routesOnlyGuests(l, m)
	}
	for index, l := range links {
		foreign := l.isForeign()
		if l.kind == "bridge" && len(l.ports) == 0 && !l.uplink { // Calls that are still to be judged came by the ports that it had.
			foreign = s.last.foreignLinks[index]
		}
		if foreign {
			m.foreignLinks[index], m.mixedLinks[index] = true, l.kind == "bridge"
		} else if l.relays || l.master != nil && l.master.relays {
			m.relayingLinks[index] = true
		}
		if m.bridgeOf[index] = 0; l.master != nil && l.master.kind == "bridge" {
			m.bridgeOf[index] = l.master.index
			if peer := links[l.peer]; l.kind == "veth" && peer != nil && peer != l && peer.peer == index && peer.master != nil {
				m.chained = true
			}
		}
		m.addLink(l)
	}
	s.keepDeleted(m, links)
	slices.SortFunc(m.own, netip.Prefix.Compare)
	m.own = slices.Compact(m.own)
	slices.SortFunc(m.bridges, func(a, b bridge) int { return cmp.Compare(a.name, b.name) })
	return m, nil
}

func (s *survey) links() (map[uint32]*link, error) {
	messages, err := s.conn.Link.List()
	if err != nil {
		return nil, err
	}
	messages = slices.DeleteFunc(messages, func(m rtnetlink.LinkMessage) bool { return m.Attributes == nil })
	links := map[uint32]*link{}
	for _, m := range messages {
		l := &link{index: m.Index, name: m.Attributes.Name, peer: m.Attributes.Type, ethernet: m.Type == unix.ARPHRD_ETHER, carrier: m.Flags&unix.IFF_LOWER_UP != 0}
		if info := m.Attributes.Info; info != nil {
			l.kind = info.Kind
			if data, ok := info.Data.(*rtnetlink.LinkData); ok {
				l.data = data.Data
			}
		}
		links[m.Index] = l
	}
	for _, m := range messages {
		if master := m.Attributes.Master; master != nil && links[*master] != nil {
			links[*master].ports = append(links[*master].ports, links[m.Index])
			links[m.Index].master = links[*master]
		}
	}
	return links, nil
}

// isMainDefault reports whether r is the main table's default route, which may come as its two halves.
func isMainDefault(r rtnetlink.RouteMessage) bool {
	return r.Table == unix.RT_TABLE_MAIN && r.Type == unix.RTN_UNICAST && r.DstLength <= 1
}

// addRoute takes the link of the main default route too, or nil if there is none.
func (m *machine) addRoute(r rtnetlink.RouteMessage, links map[uint32]*link, wayOut *link) {
	for _, hop := range r.Attributes.Multipath {
		if l := links[hop.Hop.IfIndex]; l != nil {
			l.addGateway(r, wayOut)
		}
	}
	l := links[r.Attributes.OutIface]
	dst, _ := netip.AddrFromSlice(r.Attributes.Dst)
	prefix := netip.PrefixFrom(dst, int(r.DstLength))
	switch {
	case len(r.Attributes.Multipath) > 0:
		m.routed = append(m.routed, prefix)
	case l == nil || l.name == serviceLink:
	case r.Type == unix.RTN_UNICAST && (r.DstLength == 0 || r.Attributes.Gateway != nil || r.Attributes.Via != nil):
		m.routed = append(m.routed, prefix)
		if l.kind == "veth" && prefix.IsSingleIP() {
			m.behindGuests = append(m.behindGuests, prefix)
		}
		l.addGateway(r, wayOut)
	case !dst.IsGlobalUnicast():
	case r.Type == unix.RTN_UNICAST:
		l.ranges = append(l.ranges, prefix)
	case r.Type == unix.RTN_LOCAL && prefix.IsSingleIP():
		if m.own = append(m.own, prefix); !l.ethernet && l.index != loopbackIndex {
			m.tunnelled = append(m.tunnelled, dst)
		}
	case r.Type == unix.RTN_BROADCAST:
		m.broadcasts = append(m.broadcasts, dst)
	}
}

// addGateway takes a route that leads through l to a gateway.
func (l *link) addGateway(r rtnetlink.RouteMessage, wayOut *link) {
	// Another table's default route is only for some packets, unless the main table has none.
	forSome := r.DstLength > 1 || wayOut != nil && !isMainDefault(r)
	// A machine that is itself a container has veths for its cards.
	if forSome && l.hasOnlyVeths() && (l.kind == "bridge" || wayOut != nil && !wayOut.hasOnlyVeths()) {
		if l.relays = true; r.DstLength <= 1 {
			l.tables = append(l.tables, r.Attributes.Table)
		}
	} else {
		l.uplink = true
	}
}

// routesOnlyGuests reports whether the rules pick a bridge's tables only by sources on it that are not this machine's.
// A table for any other packets may be the way out by a second card, and then the bridge is a LAN's.
func (s *survey) routesOnlyGuests(l *link, m *machine) bool {
	rules, err := s.conn.Rule.List()
	if err != nil || l.master != nil { // A VRF's table has no rule of its own.
		return false
	}
	return !slices.ContainsFunc(rules, func(r rtnetlink.RuleMessage) bool {
		if r.Attributes == nil || r.Attributes.Table == nil || !slices.Contains(l.tables, *r.Attributes.Table) {
			return false
		}
		if r.Attributes.Src == nil || r.Flags&unix.FIB_RULE_INVERT != 0 {
			return true
		}
		src, _ := netip.AddrFromSlice(*r.Attributes.Src)
		from := netip.PrefixFrom(src.Unmap(), int(r.SrcLength))
		return !slices.ContainsFunc(l.ranges, from.Overlaps) || slices.ContainsFunc(m.own, from.Overlaps)
	})
}

func (m *machine) addLink(l *link) {
	if l.leadsOnlyToGuests() {
		m.guests = append(m.guests, l.ranges...)
	}
	if l.ethernet {
		m.neighbours = append(m.neighbours, l.ranges...)
	}
	switch l.kind {
	case "vxlan":
		m.tunnelPorts = append(m.tunnelPorts, uint16(number(attribute(l.data, unix.IFLA_VXLAN_PORT))))
	case "geneve":
		m.tunnelPorts = append(m.tunnelPorts, uint16(number(attribute(l.data, unix.IFLA_GENEVE_PORT))))
	case "bridge":
		if len(l.ports) >= 2 {
			m.bridges = append(m.bridges, bridge{
				name:    l.name,
				hooked4: number(attribute(l.data, unix.IFLA_BR_NF_CALL_IPTABLES)) != 0,
				hooked6: number(attribute(l.data, unix.IFLA_BR_NF_CALL_IP6TABLES)) != 0,
				ipv6:    slices.ContainsFunc(l.ranges, func(p netip.Prefix) bool { return p.Addr().Is6() }),
			})
		}
	}
}

// isForeign reports whether the packets that come in on l are other machines'. If a bridge
// has a gateway and only guests' kinds of port, any veth may be the way to it.
func (l *link) isForeign() bool {
	if b := l.master; b != nil && b.uplink && l.kind == "veth" {
		return !slices.ContainsFunc(b.ports, func(port *link) bool { return !port.leadsOnlyToGuests() })
	}
	return !l.leadsOnlyToGuests()
}

func (l *link) hasOnlyVeths() bool {
	return l.kind == "veth" || l.kind == "bridge" && !slices.ContainsFunc(l.ports, func(port *link) bool { return port.kind != "veth" })
}

// isUnusedTap reports whether l is a tap that is down or that no program has open, and so leads nowhere.
func (l *link) isUnusedTap() bool { return l.kind == "tun" && !l.carrier }

func (l *link) leadsOnlyToGuests() bool {
	switch {
	case l.uplink:
		return false
	case l.kind == "bridge":
		return slices.ContainsFunc(l.ports, (*link).leadsOnlyToGuests) &&
			!slices.ContainsFunc(l.ports, func(port *link) bool { return !port.leadsOnlyToGuests() && !port.isUnusedTap() })
	}
	// Hypervisors pass their guests' offloads through a tap, and so have it put a header before each frame. VPNs don't.
	const tunVnetHeader = 5 // IFLA_TUN_VNET_HDR
	return l.kind == "veth" || l.kind == "netkit" || l.kind == "tun" && l.ethernet && number(attribute(l.data, tunVnetHeader)) != 0
}
