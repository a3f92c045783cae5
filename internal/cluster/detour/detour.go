// Package detour sends frames through a third node while the link between two is broken.
// The layers above see one network, and need no rule for half-connected nodes.
//
// A link counts as broken if either direction is. The owner says when a peer seems silent,
// and probes then race to it: one directly, and others through possible relays. The direct
// one wins if its echo is at most a tick behind. A dead peer echoes none, so nothing changes.
//
// A peer whose frames arrive is not silent, though this node's may be lost. So a race also
// starts when the peer takes a detour, and when the relay in use stops echoing. Only a race
// starts a detour, so two nodes can't keep each other on one.
package detour

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
)

// These count calls of Tick, which come ten times a second.
const (
	// A link with a detour is probed every probeTicks, and counts as working for
	// echoTicks after an echo.
	probeTicks = 5
	echoTicks  = 3 * probeTicks
	// mendedTicks is how long it must work before it is used again. A change of path loses
	// and reorders frames, so a link that comes and goes had better stay out of use.
	mendedTicks = 300
	// relaysTried is how many relays each race tries. They take turns.
	relaysTried = 2
)

// A Network is a mesh.Network that can take detours.
type Network struct {
	mesh.Network

	mu      sync.Mutex
	now     int64
	turn    int
	members []string
	links   map[string]*link
}

// A link is what is known of the way to one peer. Its times are 0 for never.
type link struct {
	via string // The relay in use, or "".
	// rerouted says that the way before it failed, and Tick has yet to tell.
	rerouted bool
	// echoedAt is when the direct way last worked, as it has since workingSince.
	echoedAt, workingSince int64
	// relayedAt is when the way through via last worked.
	relayedAt int64
	// hinted says that the peer has sent through a relay, while this node sends directly.
	hinted bool
	// racingSince is when the peer fell silent. Offer is the first relay that has reached it since.
	racingSince, offeredAt int64
	offer                  string
}

// New wraps a network. Every node of a cluster must do so.
func New(direct mesh.Network) *Network {
	return &Network{Network: direct, now: 1, links: map[string]*link{}}
}

// Send implements mesh.Network.
func (n *Network) Send(to string, class mesh.Class, parts ...[]byte) bool {
	var via string
	n.mu.Lock()
	if l := n.links[to]; l != nil {
		via = l.via
	}
	n.mu.Unlock()
	return n.send(to, via, class, data, parts...)
}

func (n *Network) send(to, via string, class mesh.Class, k kind, parts ...[]byte) bool {
	h := header{relayHop: direct, kind: k}
	if via != "" {
		h.relayHop, h.addr, to = toRelay, to, via
	}
	return n.Network.Send(to, class, append([][]byte{h.encode()}, parts...)...)
}

// Receive implements mesh.Network. A relayed frame comes with its first sender's address.
func (n *Network) Receive(receiver mesh.Receiver) {
	n.Network.Receive(func(from string, class mesh.Class, frame []byte) {
		h, body, ok := parse(frame)
		var via string
		switch {
		case !ok:
			return
		case h.relayHop == toRelay:
			if n.isMember(h.addr) {
				n.Network.Send(h.addr, class, header{fromRelay, h.kind, from}.encode(), body)
			}
			return
		case h.relayHop == fromRelay:
			from, via = h.addr, from
		}
		if h.kind == probe {
			n.send(from, via, class, echo, body)
		} else if h.kind == echo || via != "" {
			n.heard(from, via, h.kind, body)
		}
		if h.kind == data {
			receiver(from, class, body)
		}
	})
}

func (n *Network) isMember(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.members, addr)
}

func (n *Network) link(addr string) *link {
	if n.links[addr] == nil {
		n.links[addr] = &link{}
	}
	return n.links[addr]
}

func (n *Network) heard(from, via string, k kind, body []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.link(from)
	switch {
	case via == "":
		if !l.works(n.now) {
			l.workingSince = n.now
		}
		l.echoedAt = n.now
	case k == data:
		l.hinted = l.hinted || l.via == "" && !l.works(n.now)
	case via == l.via:
		l.relayedAt = n.now
	}
	// An echo of an earlier race shows only that the peer is slow to reach either way.
	if sentAt, _ := binary.Varint(body); k == echo && via != "" && l.offer == "" && l.racingSince != 0 && sentAt >= l.racingSince {
		l.offer, l.offeredAt = via, n.now
	}
}

// doubted reports whether what this node sends may be getting lost.
func (l *link) doubted(now int64) bool { return l.hinted || l.via != "" && now-l.relayedAt > echoTicks }

func (l *link) reroute(via string) { l.via, l.rerouted = via, l.rerouted || via != l.via }

func (l *link) works(now int64) bool { return l.echoedAt != 0 && now-l.echoedAt <= echoTicks }

// Tick is given the members' addresses, those of them that are fit to relay, and those
// that owe an answer. It returns the peers whose way has failed and been replaced: what was
// sent to them of late is lost.
func (n *Network) Tick(members, relays, silent []string) (rerouted []string) {
	type path struct{ to, via string }
	var probes []path
	n.mu.Lock()
	n.now, n.members = n.now+1, members
	for addr, l := range n.links {
		if l.doubted(n.now) {
			silent = append(silent, addr)
		}
	}
	silent = slices.Compact(slices.Sorted(slices.Values(silent)))
	for _, addr := range silent {
		l := n.link(addr)
		if l.racingSince == 0 {
			l.racingSince, l.offer = n.now, ""
		}
		if l.via == "" && l.echoedAt < l.racingSince {
			l.echoedAt = 0
		}
		others := slices.DeleteFunc(slices.Clone(relays), func(relay string) bool { return relay == addr })
		for range min(relaysTried, len(others)) {
			n.turn++
			probes = append(probes, path{addr, others[n.turn%len(others)]})
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(n.links)) {
		l := n.links[addr]
		l.finishRace(n.now, slices.Contains(silent, addr))
		if l.rerouted {
			rerouted, l.rerouted = append(rerouted, addr), false
		}
		switch {
		case !slices.Contains(members, addr) || l.via == "" && l.racingSince == 0 && !l.works(n.now):
			delete(n.links, addr)
		case l.racingSince != 0:
			probes = append(probes, path{to: addr})
		case l.works(n.now) && n.now-l.workingSince >= mendedTicks:
			l.via = ""
		case l.via != "" && n.now%probeTicks == 0:
			probes = append(probes, path{to: addr}, path{addr, l.via})
		}
	}
	sentAt := binary.AppendVarint(nil, n.now)
	n.mu.Unlock()
	for _, p := range probes {
		n.send(p.to, p.via, mesh.Control, probe, sentAt)
	}
	return rerouted
}

// finishRace takes the way that has won, if one has.
func (l *link) finishRace(now int64, silent bool) {
	switch {
	case l.racingSince == 0 || !silent:
	case l.echoedAt >= l.racingSince:
		l.reroute("")
	case l.offer != "" && now > l.offeredAt+1:
		l.reroute(l.offer)
		l.relayedAt = now
	default:
		return
	}
	l.racingSince, l.hinted = 0, false
}

// Relays reports whether a detour to a peer is in use, and works.
func (n *Network) Relays(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.links[addr]
	return l != nil && l.via != "" && n.now-l.relayedAt <= echoTicks
}

// Detours returns the peers that are reached through another, in order.
func (n *Network) Detours() (addrs []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for addr, l := range n.links {
		if l.via != "" {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}
