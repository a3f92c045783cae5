package records

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// statusDelay is how late Hubble Relay may report that it has lost a node.
	statusDelay = int64(10 * time.Second)
	// socketBlindness is why no capture with Cilium's socket events shows that a Service is down.
	socketBlindness = "Cilium balances Services at the socket, where it refuses a call to one with no backend and leaves no event"
)

// coverage says when a capture watched each node. Hubble Relay applies its limits to each node apart, so
// a node is watched only from its own first event to its own last, and not while Relay has lost it.
// Coverages may be merged in any order.
type coverage struct {
	nodes map[string]*nodeCoverage
	// losses counts the lost events that Hubble dates, by their first and last windows.
	losses map[[2]int64]uint64
	// undated counts the others, but for a ring buffer's.
	undated uint64
	// atSocket says that some event shows a Service being balanced at the socket.
	atSocket bool
}

type nodeCoverage struct {
	// windows holds those in which it has an event, and down the times at which Relay said that it had lost the node.
	windows, down map[int64]bool
	// overwritten counts the events that its ring buffer lost. Those are dated when they are missed, which may be much later.
	overwritten uint64
}

func (c *coverage) node(name string) *nodeCoverage {
	if c.nodes == nil {
		c.nodes = map[string]*nodeCoverage{}
	}
	if c.nodes[name] == nil {
		c.nodes[name] = &nodeCoverage{windows: map[int64]bool{}, down: map[int64]bool{}}
	}
	return c.nodes[name]
}

func (c *coverage) lose(windows [2]int64, events uint64) {
	if c.losses == nil {
		c.losses = map[[2]int64]uint64{}
	}
	c.losses[windows] += events
}

func (c *coverage) merge(other *coverage) {
	for name, from := range other.nodes {
		n := c.node(name)
		maps.Copy(n.windows, from.windows)
		maps.Copy(n.down, from.down)
		n.overwritten += from.overwritten
	}
	for windows, events := range other.losses {
		c.lose(windows, events)
	}
	c.undated, c.atSocket = c.undated+other.undated, c.atSocket || other.atSocket
}

// undatedLosses counts the events that may have been lost at any time. Reading
// a full ring buffer always loses one, which is older than the node's first.
func (c *coverage) undatedLosses() uint64 {
	events := c.undated
	for _, n := range c.nodes {
		if n.overwritten > 1 {
			events += n.overwritten
		}
	}
	return events
}

func (c *coverage) lacksANode() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.nodes)), func(n *nodeCoverage) bool { return len(n.down) > 0 })
}

// gaps returns the dated times in which the capture may lack calls, as whole windows. Nodes are those of all the captures given with it.
func (c *coverage) gaps(nodes []string) (gaps []Gap) {
	first, last := int64(math.MaxInt64), int64(0)
	for _, n := range c.nodes {
		for w := range n.windows {
			first, last = min(first, w), max(last, w)
		}
	}
	if first > last {
		return nil
	}
	var unwatched, lost []windowInterval
	for _, name := range nodes {
		unwatched = append(unwatched, cmp.Or(c.nodes[name], new(nodeCoverage)).unwatched(name, first, last)...)
	}
	for windows, events := range c.losses {
		lost = append(lost, windowInterval{first: windows[0], last: windows[1], events: events})
	}
	for _, s := range joinStretches(unwatched) {
		gaps = append(gaps, s.gap(Missed{Blind: "the capture does not cover " + NamingNodes(s.nodes)}))
	}
	for _, s := range joinStretches(lost) {
		gaps = append(gaps, s.gap(Missed{Lost: s.events}))
	}
	if c.atSocket {
		gaps = append(gaps, windowInterval{first: first, last: last}.gap(Missed{Blind: socketBlindness}))
	}
	return gaps
}

// unwatched returns the node's stretches without events that are at either end of the capture, or in which Relay lost it.
func (n *nodeCoverage) unwatched(name string, first, last int64) (found []windowInterval) {
	if len(n.down) == 0 && name == "" {
		return nil
	}
	add := func(from, to int64) {
		found = append(found, windowInterval{first: from, last: to, nodes: []string{name}})
	}
	seen := slices.Sorted(maps.Keys(n.windows))
	if len(seen) == 0 {
		add(first, last)
		return found
	}
	if seen[0] > first {
		add(first, seen[0])
	}
	if end := seen[len(seen)-1]; end < last {
		add(end, last)
	}
	for at := range n.down {
		before, _ := slices.BinarySearch(seen, (at-statusDelay)/reportEvery+1)
		after, _ := slices.BinarySearch(seen, at/reportEvery+1)
		add(seen[max(before-1, 0)], seen[min(after, len(seen)-1)])
	}
	return found
}

// A windowInterval is the windows from first to last, both included, with the nodes that were not watched or the events that were lost.
type windowInterval struct {
	first, last int64
	nodes       []string
	events      uint64
}

func (s windowInterval) gap(missed Missed) Gap {
	return Gap{s.first * reportEvery, (s.last+1)*reportEvery - 1, missed}
}

// joinStretches makes one of those that share a window, and sorts them.
func joinStretches(all []windowInterval) (joined []windowInterval) {
	slices.SortFunc(all, func(a, b windowInterval) int { return cmp.Compare(a.first, b.first) })
	for _, s := range all {
		if len(joined) == 0 || joined[len(joined)-1].last < s.first {
			joined = append(joined, s)
			continue
		}
		into := &joined[len(joined)-1]
		into.last, into.nodes, into.events = max(into.last, s.last), append(into.nodes, s.nodes...), into.events+s.events
	}
	return joined
}

// NamingNodes fits a notice, however many the nodes are and whatever their names.
func NamingNodes(names []string) string {
	const named, nameBytes = 3, 60
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	text := "the node"
	if len(names) > 1 {
		text += "s"
	}
	for i, name := range names[:min(named, len(names))] {
		if i > 0 {
			text += ","
		}
		text += fmt.Sprintf(" %.*s", nameBytes, fmt.Sprintf("%+q", name))
	}
	if len(names) > named {
		text += fmt.Sprintf(" and %d more", len(names)-named)
	}
	return text
}
