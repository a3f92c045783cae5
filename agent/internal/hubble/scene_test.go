package hubble

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

const (
	second = int64(time.Second)
	tick   = second / 4
	epoch  = 1_800_000_003 * second
)

// proto encodes pairs of a field's number and its value.
func proto(pairs ...any) (data []byte) {
	for pair := range slices.Chunk(pairs, 2) {
		field := protowire.Number(pair[0].(int))
		if n, ok := pair[1].(int); ok {
			data = protowire.AppendVarint(protowire.AppendTag(data, field, protowire.VarintType), uint64(n))
		} else {
			data = protowire.AppendBytes(protowire.AppendTag(data, field, protowire.BytesType), fmt.Appendf(nil, "%s", pair[1]))
		}
	}
	return data
}

type message struct {
	at   int64
	data []byte
}

func response(node string, at int64, field int, body []byte) message {
	if !strings.Contains(node, "/") {
		node = "default/" + node
	}
	return message{at, proto(field, body, 1000, node, 1001, proto(1, int(at/second), 2, int(at%second)))}
}

func callerOf(connection int) string { return wire.Addr4(10<<24 + uint32(connection)).Netip().String() }

// packetOf returns an event on the connection that has a number.
func packetOf(connection int) []byte {
	return proto(5, proto(1, callerOf(connection), 2, "10.255.0.1"), 6, proto(1, proto(1, 32768+connection%28000, 2, 80, 3, proto(5, 1))), 8, proto(5, "cart"), 26, "")
}

// A simulatedNode keeps its events as Cilium does. It never lets its newest be read.
type simulatedNode struct {
	name    string
	started int64
	ring    []message
	// room is how many events the ring holds, and every is the usual number of ticks between two.
	room, every int
	// next is the place of Relay's reader in the ring, or -1. Missed counts what the reader was too slow for, since missedAt.
	next, missed int
	missedAt     int64
	// The node is stopped, out of Relay's reach or slow until these times.
	downUntil, cutUntil, slowUntil int64
	// forsaken says that Relay takes its stream to have ended well, and so never opens it again.
	forsaken bool
	// racing says that it writes while a reader rewinds, which then reports no loss at the ring's start.
	racing bool
	// skew is how far its clock is ahead.
	skew int64
	// rate, unless 0, is how many events it makes in a second. Made counts those of one.
	rate int
	made map[int64]int
}

type call struct {
	connection int
	window     int64
}

// A scene is some nodes, a Relay and a follower, on a simulated clock. agent/test/cilium plays such scenes on Cilium's own code.
type scene struct {
	testing.TB
	*rand.Rand
	now   int64
	cfg   Config
	f     *follower
	nodes []*simulatedNode
	// Relay or the follower is stopped, or Relay gives no list, until these times.
	relayDownUntil, agentDownUntil, unlistedUntil int64
	streaming                                     bool
	since, lastSorted                             int64
	sorting, reports                              []message
	// A list takes listTicks to come, and takeList is how the follower then gets it.
	listTicks int64
	takeList  func()

	calls       map[call]bool
	connections int
}

func newScene(t testing.TB, seed uint64) *scene {
	s := &scene{TB: t, Rand: rand.New(rand.NewPCG(seed, 0)), now: epoch, calls: map[call]bool{}, connections: 100}
	s.cfg = Config{NewName: "hubble", Dir: t.TempDir(), SpoolBytes: 1 << 30, Patience: 5 * time.Second, Connections: 1 << 20, Log: slog.New(slog.DiscardHandler)}
	for i := range 3 {
		s.addNode(fmt.Sprint("node-", i)).started -= 1000 * second
	}
	return s
}

func (s *scene) addNode(name string) *simulatedNode {
	s.nodes = append(s.nodes, &simulatedNode{name: name, started: s.now, room: 4095, every: 1, next: -1, made: map[int64]int{}})
	return s.nodes[len(s.nodes)-1]
}

func (s *scene) after(seconds int) int64 { return s.now + int64(seconds)*second }

// cut breaks Relay's stream from a node.
func (s *scene) cut(n *simulatedNode, seconds int) {
	if n.next >= 0 {
		s.reports = append(s.reports, response("relay", s.now, 2, proto(1, int(records.NodeError), 2, n.name)))
	}
	n.next, n.missed, n.cutUntil = -1, 0, max(n.cutUntil, s.after(seconds))
}

func (s *scene) restartNode(n *simulatedNode, seconds int) {
	s.cut(n, seconds)
	n.ring, n.downUntil, n.started = nil, s.after(seconds), s.after(seconds)
}

func (s *scene) hangUp(error) {
	s.streaming, s.sorting, s.reports, s.takeList = false, nil, nil, nil
	for _, n := range s.nodes {
		n.next, n.missed, n.forsaken = -1, 0, false
	}
	if s.f != nil {
		s.f.progress.following = false
	}
}

func (s *scene) restartRelay(seconds int) {
	s.hangUp(nil)
	s.relayDownUntil = s.after(seconds)
}

func (s *scene) restartAgent(seconds int) {
	s.hangUp(nil)
	s.f, s.agentDownUntil = nil, s.after(seconds)
}

// call has a node see two events on a connection.
func (s *scene) call(n *simulatedNode, connection int) {
	s.now += 2
	n.made[s.now/second] += 2
	if s.calls[call{connection, s.now / window}] = true; s.now >= n.downUntil && (n.rate == 0 || n.made[s.now/second] <= n.rate) {
		body := packetOf(connection)
		n.ring = append(n.ring, response(n.name, s.now+n.skew-1, 1, body), response(n.name, s.now+n.skew, 1, body))
	}
}

func (s *scene) play(seconds int) {
	for range int64(seconds) * second / tick {
		s.now = (s.now/tick + 1) * tick
		for _, n := range s.nodes {
			if s.IntN(n.every) == 0 {
				s.connections++
				s.call(n, 1+s.IntN(10)) // These last, and every node sees them.
				s.call(n, s.connections)
			}
		}
		if s.f == nil && s.now >= s.agentDownUntil {
			var err error
			s.f, err = open(s.cfg, s.now)
			rig.Check(s, err)
			s.f.hangUp = s.hangUp
		}
		if s.f != nil && s.now >= s.relayDownUntil && !s.f.full() {
			s.relay()
		}
		if s.f != nil && s.now%(2*second) < tick {
			rig.Check(s, s.f.step(s.now, s.now%(4*second) < tick || s.IntN(2) == 0))
		}
	}
}

func (s *scene) deliver(m message) { s.f.take(new(records.RelayMessage), m.data, s.now) }

func (s *scene) relay() {
	if !s.streaming {
		s.streaming, s.since = true, s.f.progress.since(s.now)
		status := proto(1, int(records.NodeConnected))
		for _, n := range s.nodes {
			status = append(status, proto(2, n.name)...)
		}
		s.deliver(response("relay", s.now, 2, status))
	}
	waiting := len(s.sorting)
	var list []records.RelayNode
	for _, n := range s.nodes {
		listed := records.RelayNode{Name: n.name}
		if s.now >= n.cutUntil {
			s.readRing(n)
			listed = records.RelayNode{
				Name: n.name, State: records.NodeConnected, Uptime: time.Duration(s.now - n.started), Seen: uint64(len(n.ring)), Overwriting: len(n.ring) >= n.room,
			}
		}
		list = append(list, listed)
	}
	for ; len(s.reports) > 0 && s.now-s.reports[0].at >= 10*second; s.reports = s.reports[1:] {
		s.sorting = append(s.sorting, s.reports[0])
	}
	if len(s.sorting) > waiting {
		s.lastSorted = s.now
	}
	slices.SortStableFunc(s.sorting, func(a, b message) int { return cmp.Compare(a.at, b.at) })
	for ; len(s.sorting) > relaySorts || len(s.sorting) > 0 && s.now-s.lastSorted >= second; s.sorting = s.sorting[1:] {
		s.deliver(s.sorting[0])
	}
	if s.now < s.unlistedUntil {
		list = nil
	}
	if asked := s.now; asked%second < tick {
		s.takeList = func() { s.f.takeList(slices.Clone(list), asked, s.now) }
	}
	if s.takeList != nil && s.now%second/tick == s.listTicks {
		s.takeList()
	}
	if s.now%(3*second) < tick {
		s.giveNewest()
	}
}

func (s *scene) giveNewest() {
	take := s.f.progress.askingForNewest()
	for _, n := range s.nodes {
		if s.now >= n.cutUntil && len(n.ring) > 1 && !s.f.mesh.isForeign(n.name) {
			var m records.RelayMessage
			rig.Check(s, m.Unmarshal(n.ring[len(n.ring)-2].data))
			take(&m, s.now)
		}
	}
}

func (s *scene) readRing(n *simulatedNode) {
	if n.forsaken || s.now < n.slowUntil {
		return
	}
	oldest := max(len(n.ring)-n.room, 0)
	if n.next < 0 {
		n.next, _ = slices.BinarySearchFunc(n.ring, s.since, func(m message, t int64) int { return cmp.Compare(m.at, t) })
		if n.next = max(n.next, oldest-1); n.racing {
			n.next = max(n.next, oldest)
		}
	}
	if n.missed > 0 && s.now-n.missedAt >= second && n.next < len(n.ring)-1 {
		s.sorting, n.missed = append(s.sorting, response(n.name, s.now, 3, proto(1, 3, 2, n.missed))), 0
	}
	if n.next < oldest {
		n.missed, n.missedAt, n.next = n.missed+oldest-n.next, s.now, oldest
	}
	for ; n.next < len(n.ring)-1; n.next++ {
		s.sorting = append(s.sorting, n.ring[n.next])
	}
}

// An outcome is what a cluster would make of the spool.
type outcome struct {
	counts  map[call]int
	noticed map[int64]bool
	// The windows from first up to end are watched and closed.
	first, end int64
}

func (s *scene) outcome() outcome {
	o := outcome{counts: map[call]int{}, noticed: map[int64]bool{}}
	var stated int64
	for _, b := range s.batches() {
		o.first, stated = cmp.Or(o.first, b.WatchingSince/window), cmp.Or(stated, b.WatchingSince)
		var columns wire.Columns
		if err := columns.Check(&b); err != nil {
			s.Fatal(err)
		}
		for _, f := range columns.AppendFlows(nil) {
			if f.Counts() && f.Time < stated {
				s.Errorf("%+v was sent behind the stated progress", f.API())
			} else if f.Counts() {
				o.counts[call{int(f.Src[3] & 0xffffff), f.Time / window}]++
			}
		}
		for w := min(stated, cmp.Or(b.Earliest, stated)) / window; (b.Lost > 0 || len(b.Blind) > 0) && w <= max(b.Latest, b.CompleteBefore)/window; w++ {
			o.noticed[w] = true
		}
		stated = b.CompleteBefore
	}
	o.end = stated / window
	return o
}

// check lets the scene recover. Nothing may count twice, and a window that lacks a call must have a notice.
// It returns how many calls are lacking, and how many windows have a notice.
func (s *scene) check() (lacking, noticed int) {
	s.Helper()
	for _, n := range s.nodes {
		n.every = 1
	}
	s.play(100)
	o := s.outcome()
	for c, n := range o.counts {
		if n > 1 || !s.calls[c] {
			s.Errorf("%+v counts %d times, and was made: %v", c, n, s.calls[c])
		}
	}
	for c := range s.calls {
		if c.window >= o.first && c.window < o.end && o.counts[c] == 0 {
			if lacking++; !o.noticed[c.window] {
				s.Errorf("connection %d is lacking %d s in, with no notice", c.connection, (c.window*window-epoch)/second)
			}
		}
	}
	if o.end < s.now/window-2 || o.noticed[o.end] {
		s.Errorf("the follower has not recovered: it is %d windows behind, with notices on %v", s.now/window-o.end, o.noticed)
	}
	return lacking, len(o.noticed)
}
