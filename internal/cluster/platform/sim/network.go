package sim

import (
	"bytes"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
)

// A Link says how the network treats each frame.
type Link struct {
	// A frame takes Delay, plus up to Jitter.
	Delay, Jitter time.Duration
	// Loss, Duplicate and Reorder are probabilities. Frames of one class to one
	// node arrive in order, except for duplicates and reordered ones, which are
	// held for up to Hold longer (50ms if it is 0).
	Loss, Duplicate, Reorder float64
	Hold                     time.Duration
}

const defaultHold = 50 * time.Millisecond

type route struct{ from, to string }

// SetLink changes the network between all nodes.
func (w *World) SetLink(l Link) { w.link = l }

// Cut loses the frames from one node to another, but not those that go back.
func (w *World) Cut(from, to string) { w.cuts[route{from, to}] = true }

// Mend ends one cut.
func (w *World) Mend(from, to string) { delete(w.cuts, route{from, to}) }

// Partition cuts both ways between nodes on different sides, on top of earlier cuts.
func (w *World) Partition(sides ...[]string) {
	for i, side := range sides {
		for _, others := range sides[:i] {
			for _, a := range side {
				for _, b := range others {
					w.Cut(a, b)
					w.Cut(b, a)
				}
			}
		}
	}
}

// Heal ends all cuts.
func (w *World) Heal() { clear(w.cuts) }

// A network is a process's mesh.Network.
type network struct {
	process  *process
	closed   bool
	arrivals map[stream]time.Duration // of the last frame in order
}

type stream struct {
	to    string
	class mesh.Class
}

func (n *network) Addr() string            { return n.process.node.Addr }
func (n *network) Receive(r mesh.Receiver) { n.process.receiver = r }

// Recycle spoils the frame, so that any later use of it shows.
func (n *network) Recycle(frame []byte) {
	for i := range frame {
		frame[i] = 0xff
	}
}

func (n *network) Close() error {
	n.closed, n.process.receiver = true, nil
	return nil
}

func (n *network) Send(to string, class mesh.Class, parts ...[]byte) bool {
	frame := bytes.Join(parts, nil)
	if n.closed || n.process.dead || len(frame) > mesh.MaxFrameBytes {
		return false
	}
	w, s := n.process.world, stream{to, class}
	link := w.link
	if w.cuts[route{n.Addr(), to}] || w.Chance(link.Loss) || w.Chance(n.process.node.loss) {
		return true
	}
	if link.Hold == 0 {
		link.Hold = defaultHold
	}
	arrival := w.now + w.stall + n.process.node.delay + w.Between(link.Delay, link.Delay+link.Jitter)
	if w.Chance(link.Duplicate) {
		n.deliver(s, arrival+w.Between(0, link.Hold), bytes.Clone(frame))
	}
	if w.Chance(link.Reorder) {
		arrival += w.Between(0, link.Hold)
	} else {
		arrival = max(arrival, n.arrivals[s])
		n.arrivals[s] = arrival
	}
	n.deliver(s, arrival, frame)
	return true
}

// deliver gives a frame to whichever process is there when it arrives, which may be
// a later boot than the sender meant.
func (n *network) deliver(s stream, arrival time.Duration, frame []byte) {
	w, from := n.process.world, n.Addr()
	w.at(arrival, func() {
		node := w.nodes[s.to]
		if node == nil || !node.Up() || w.cuts[route{from, s.to}] {
			return
		}
		p := node.process
		p.at(w.now, func() {
			if p.receiver != nil {
				p.receiver(from, s.class, frame)
			}
		})
	})
}
