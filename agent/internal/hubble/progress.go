package hubble

import (
	"cmp"
	"log/slog"
	"math"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// These are in nanoseconds, as are all the times in this file.
const (
	window = int64(10 * time.Second)
	// reportDelay is above the 10 s for which Relay holds back its report of a node's broken stream. It also lets a handshake fail.
	reportDelay = int64(12 * time.Second)
	// maxPause is the most that one wait for Relay counts towards reportDelay, since this process may have been paused.
	maxPause = int64(2 * time.Second)
	// A node that is maxLag behind the furthest is not waited for. An event that is maxLag ahead of the clock is not taken.
	maxLag = int64(30 * time.Second)
	// maxHold is how long windows stay open for what the nodes' buffers may yet bring. A cluster finds a source stuck after 2.5 minutes.
	maxHold = int64(2 * time.Minute)
	// maxBackdating bounds how far back a notice reaches.
	maxBackdating = int64(time.Hour)
	// briefestNode is the least time for which a node is taken to have events. Relay has no word of one that it no longer lists.
	briefestNode = int64(20 * time.Second)
	// replayStart is how soon after a replay begins a node reports that it read past its buffer's oldest event.
	replayStart = int64(5 * time.Second)
)

// relaySorts is how many events Relay holds back to sort them. It lets them go sooner only after a second with none.
const relaySorts = 100

// A mark is a place in a node's events, which come in the order of their times.
type mark struct {
	Time int64 `json:"time"`
	// Record is the newest event up to there that is on a connection.
	Record wire.Flow `json:"record,omitzero"`
}

// A node is how far one node's events have come. The exported fields outlast a restart.
type node struct {
	// Newest is the furthest that its events have reached. Whatever is no later comes from a replay.
	Newest mark `json:"newest"`
	// Proven is how far they are known to have no gap that lacks a notice.
	Proven mark `json:"proven"`
	// Alive is a time at which its Cilium agent was running.
	Alive int64 `json:"alive"`
	// GapEnd is the time up to which windows get a notice.
	GapEnd int64 `json:"gap_end,omitempty"`
	nodeClock
	nodeCounts

	// through is the time before which it seems to have nothing more to send, and heard is when it last showed that it is followed.
	through, heard int64
	// met is when this run first heard of it, if no earlier run had.
	met int64
	// started is when its Cilium agent did, by the last list, or 0.
	started int64
	// latest is the time of the event that came last, and replayed is when a replay last began.
	latest, replayed int64
	// resuming says that its stream may have broken, and unproven that it then went on from past Proven.
	resuming, unproven bool

	// gone and connected are from Relay's last list.
	gone, connected bool
	// seen is its count of events, or nil, in the list that was asked for at seenAsked. Only a list that was asked for after
	// deliveredAt counts all the events that have come. If it has owed more since, owedAt is when that showed.
	seen                           *uint64
	seenAsked, deliveredAt, owedAt int64
}

// progress works out how far Relay's stream is complete. The stream has no cursor, no heartbeat and no word of a node's return.
//
// Invariant: each event before closed has been taken, or its time has had a notice. A node's events have no gap if its stream
// went on for reportDelay with no report of one, or if after a break it replays one from no later than Proven.
type progress struct {
	nodes map[string]*node
	// closed is 0 until a first stream has opened.
	closed   int64
	patience int64
	log      *slog.Logger

	// These are from Cilium's settings, which last hid nothing at clearAt. Unread says that they have never been read.
	limit            limit
	hidden           hidingSpan
	clearAt          int64
	atSocket, unread bool
	// addresses has the nodes' names by their addresses. It is replaced, never changed.
	addresses map[wire.Addr]string

	started, opened int64
	following       bool
	// listened is the time for which streams have been known to work, and contact is when one last was.
	listened, contact int64
	// lead is the newest event's time, and total the sum of the nodes' counts of events.
	lead  int64
	total uint64
	// pending waits for reportDelay, oldest first.
	pending []snapshot

	// These are for the next verdict. Unlisted says that a node may have come and gone unseen.
	lost, unlisted bool
	earliest       wire.Flow
}

// A snapshot is how far the events had come at some moment of a stream.
type snapshot struct {
	listened, complete int64
	marks              map[*node]mark
}

// A verdict is what may be sent.
type verdict struct {
	// The events before complete seem to have come. Those before closed are proven to, or else are Missed.
	complete, closed int64
	records.Missed
	// unsure is the end of the nodes' gaps and wrong clocks, and sound has the nodes with none since the last verdict.
	unsure int64
	sound  map[string]bool
	// dating, unless it is zero, is a record in no total. It is sent to make the notice reach back to its time.
	dating wire.Flow
	// stalled says that only a new stream may bring some node's events.
	stalled bool
	// atSocket says that a call to a Service with no backend may leave no event.
	atSocket bool
}

// node finds a node by either of its names. In the cluster called default, only its events have the cluster's name in front.
func (p *progress) node(name string, now int64) (string, *node) {
	if name = strings.TrimPrefix(name, "default/"); p.nodes[name] == nil {
		p.nodes[name] = &node{through: p.closed, heard: now, met: now, resuming: true}
	}
	return name, p.nodes[name]
}

// since returns the time from which a new stream must replay.
func (p *progress) since(now int64) int64 {
	if p.closed == 0 {
		return now
	}
	since := min(p.closed, now)
	for _, n := range p.nodes {
		if n.Proven.Time > 0 {
			since = min(since, n.Proven.Time)
		}
	}
	return since
}

// nextWindow returns where a run that knows nothing of earlier ones begins. One of those may have sent flows in the present window.
func nextWindow(now int64) int64 { return (now/window + 1) * window }

// open takes the start of a stream, with the nodes that its first message names.
func (p *progress) open(names []string, now int64) {
	heard := p.contact
	p.following, p.opened, p.contact, p.pending = true, now, now, nil
	for _, n := range p.nodes {
		n.through, n.resuming, n.seen, heard = p.closed, true, nil, max(heard, n.Alive)
	}
	p.unlisted = p.unlisted || p.closed != 0 && now-cmp.Or(heard, p.closed) > briefestNode
	if p.closed == 0 {
		p.closed = nextWindow(now)
		for _, name := range names {
			_, n := p.node(name, now)
			n.Newest.Time, n.Proven.Time, n.resuming = p.closed, p.closed, false
		}
	}
}

func (p *progress) hear(now int64) {
	p.listened, p.contact = p.listened+min(max(now-p.contact, 0), maxPause), now
}

// take reports whether a message has an event to count. The reducer ignores those that it has had.
func (p *progress) take(m *records.RelayMessage, now int64) bool {
	p.hear(now)
	switch {
	case m.State == records.NodeError:
		for _, name := range m.Nodes {
			name, n := p.node(name, now)
			p.gap(name, n.Proven.Record, "Relay lost its stream", now)
			n.resuming = true
		}
	case m.State != 0:
	case m.Lost > 0:
		p.takeLoss(m, now)
	default:
		return p.takeEvent(m, now)
	}
	return false
}

func (p *progress) takeLoss(m *records.RelayMessage, now int64) {
	switch name, n := p.node(m.Node, now); {
	case m.Overwritten && m.Lost == 1 && now-n.replayed < replayStart: // A replay of a whole buffer always reports one.
		n.replayed = 0
	case !m.Overwritten && m.Time < n.Proven.Time: // The report is itself replayed.
	default:
		p.lose(name, n.Proven.Record, "Hubble lost some", now)
	}
}

func (p *progress) takeEvent(m *records.RelayMessage, now int64) bool {
	name, n := p.node(m.Node, now)
	if n.heard, n.deliveredAt = now, now; m.Time > now+maxLag {
		p.lose(name, wire.Flow{}, "its clock is ahead", now)
		return false
	}
	p.checkClock(name, m.Time, 0, now)
	if n.resuming && m.Time > n.Proven.Time {
		n.unproven = true
	} else if n.resuming || m.Time < n.latest {
		n.replayed = now
	}
	n.resuming, n.latest, n.through, p.lead = false, m.Time, max(n.through, m.Time), max(p.lead, min(m.Time, now))
	if m.Time > n.Newest.Time {
		if n.Newest.Time = m.Time; m.Record.Time != 0 {
			// A node holds its newest event back until it has another, so a quiet one's last comes late.
			if m.Time < p.closed && !sameFlow(m.Record, n.Newest.Record) {
				p.lose(name, m.Record, "one came too late to count", now)
			}
			n.Newest.Record = m.Record
		} else if m.Refusal && m.Time < p.closed {
			p.lose(name, n.Newest.Record, "one came too late to count", now)
		}
	}
	return (m.Record.Time != 0 || m.Refusal) && m.Time >= p.closed
}

// sameFlow reports whether two events are of one connection and window.
func sameFlow(a, b wire.Flow) bool {
	if a.Src != b.Src || a.SrcPort != b.SrcPort {
		b.Src, b.SrcPort, b.Dst, b.DstPort = b.Dst, b.DstPort, b.Src, b.SrcPort
	}
	return a.Time/window == b.Time/window && a.Src == b.Src && a.SrcPort == b.SrcPort && a.Dst == b.Dst && a.DstPort == b.DstPort
}

// gap puts a notice on the time from closed, or from a record if that is earlier, until now.
func (p *progress) gap(name string, from wire.Flow, cause string, now int64) {
	_, n := p.node(name, now)
	if n.GapEnd <= p.closed && now-n.GapEnd > window {
		p.log.Warn("some of a node's events are missing, and their windows get a notice", "node", name, "reason", cause)
	}
	n.GapEnd = max(now, p.closed+1)
	if from.Time > now-maxBackdating && from.Time < p.closed && (p.earliest.Time == 0 || from.Time < p.earliest.Time) {
		p.earliest = from
	}
}

// lose is gap for events that are known to have existed.
func (p *progress) lose(name string, from wire.Flow, cause string, now int64) {
	p.lost = true
	p.gap(name, from, cause, now)
}

// takeList takes Relay's list of nodes, which was asked for at some time. It is nil if Relay gave none.
// Started says that it has a node's start that is new to this run.
func (p *progress) takeList(list []records.RelayNode, asked, now int64) (started bool) {
	var total uint64
	for _, listed := range list {
		total += listed.Seen
	}
	if list != nil {
		p.hear(now)
		p.addresses = make(map[wire.Addr]string, len(list))
	}
	for name, n := range p.nodes {
		if n.gone, n.connected = list != nil, false; list == nil && n.Limit != 0 {
			p.gap(name, wire.Flow{}, "Relay does not say whether they have reached Cilium's rate limit", now)
		}
	}
	for _, listed := range list {
		name, n := p.node(listed.Name, now)
		p.addresses[listed.Address] = name
		if n.gone, n.connected = false, listed.State == records.NodeConnected; !n.connected {
			continue
		}
		if n.Alive != 0 && now-int64(listed.Uptime) > n.Alive {
			p.gap(name, n.Proven.Record, "its Cilium agent restarted", now)
			n.seen, n.Limit, n.Hiding, n.started = nil, 0, hiding{}, 0
		}
		if n.started == 0 {
			n.started, started = now-int64(listed.Uptime), true
		}
		if n.started <= p.hidden.until {
			n.Hiding = n.Hiding.worse(p.hidden.of(n.started))
		}
		// A buffer that has yet to fill has replayed all that it ever had.
		n.Alive, n.unproven = max(asked, now-int64(listed.Uptime)), n.unproven && listed.Overwriting
		p.takeCount(n, listed.Seen, total != p.total, asked, now)
		n.takeCount(listed.Seen, asked)
		p.checkCount(name, n, sample{listed.Seen, asked}, now)
	}
	p.total = total
	for name, n := range p.nodes {
		if n.unproven && (!n.gone || n.met <= asked) { // A new node's events may overtake the list.
			n.unproven = false
			p.gap(name, n.Proven.Record, "its buffer does not reach back to where its stream broke", now)
		}
	}
	return started
}

// takeCount tells a quiet node from one whose events don't come. Busy says that some node has had an event since the last list.
func (p *progress) takeCount(n *node, seen uint64, busy bool, asked, now int64) {
	switch {
	case n.seen == nil:
		n.seen, n.seenAsked, n.owedAt = &seen, asked, 0
	case n.deliveredAt > n.seenAsked:
		n.seen, n.seenAsked, n.owedAt, n.heard = &seen, asked, 0, max(n.heard, asked)
	case seen <= 1 || seen-*n.seen <= 1 && !n.resuming: // It holds its newest back, and owes no replay.
		n.through, n.heard = max(n.through, asked), now
	case n.owedAt == 0:
		n.owedAt = now
	case busy && seen-*n.seen <= relaySorts && p.lead < n.owedAt: // Relay may still be sorting them.
		n.heard = now
	}
}

// judge moves closed on, if it is closing. Its verdict must be spooled before the next is asked for.
func (p *progress) judge(now int64, closing bool) verdict {
	v := verdict{sound: map[string]bool{}}
	v.complete, v.stalled = p.await(now)
	var lacking, skewed []string
	for name, n := range p.nodes {
		switch v.unsure = max(v.unsure, n.GapEnd, n.SkewEnd); {
		case n.GapEnd > p.closed:
			lacking = append(lacking, name)
		case n.SkewEnd > p.closed:
			skewed = append(skewed, name)
		case n.Hiding.worse(p.hidden.of(n.started)).Answers:
			v.unsure = max(v.unsure, now)
		default:
			v.sound[name] = true
		}
	}
	if len(lacking) > 0 {
		v.Blind = "Hubble's events are missing from " + records.NamingNodes(lacking)
	} else if len(skewed) > 0 {
		v.Blind = "calls may count twice or for the wrong service, since the agent's clock is over a second from that of " + records.NamingNodes(skewed)
	}
	if p.snapshot(v.complete); closing {
		p.closed = max(p.closed, min(p.prove(), v.complete-reportDelay))
	}
	if closing && now-max(p.closed, p.started) > maxHold {
		if p.closed = now - maxHold; v.Blind == "" {
			v.Blind = "Hubble Relay's stream does not advance"
		}
	}
	if now-max(p.contact, p.started) > p.patience {
		v.Blind = "Hubble Relay does not answer"
	}
	if p.unlisted {
		v.Blind = cmp.Or(v.Blind, "Hubble was not followed for so long that a node may have come and gone")
	}
	if v.Blind, v.atSocket = cmp.Or(v.Blind, p.settingsNotice()), p.atSocket; p.lost {
		v.Lost = 1 // Events are no count of flows.
	}
	v.complete, v.closed, v.dating = max(v.complete, p.closed), p.closed, p.earliest
	p.lost, p.unlisted, p.earliest = false, false, wire.Flow{}
	return v
}

// await returns how far the slowest node has got that is still waited for. The others have a gap.
func (p *progress) await(now int64) (complete int64, stalled bool) {
	complete = math.MaxInt64
	settled := p.following && now-p.opened > maxLag
	for name, n := range p.nodes {
		silent := now - max(n.heard, p.started)
		if silent <= p.patience && (!settled || p.lead-n.through <= max(maxLag, p.patience)) {
			complete = min(complete, n.through)
			continue
		}
		from := n.Proven.Record
		if n.GapEnd > p.closed {
			from = wire.Flow{} // The gap only goes on.
		}
		if p.gap(name, from, "it is silent or far behind", now); silent > p.patience {
			n.resuming, stalled = true, stalled || settled && n.connected
		}
		if settled && n.gone && silent > max(maxLag, p.patience) {
			delete(p.nodes, name)
		}
	}
	if complete == math.MaxInt64 {
		complete = p.closed
	}
	return min(complete, now), stalled || settled && now-p.contact > maxLag
}

func (p *progress) snapshot(complete int64) {
	if last := len(p.pending) - 1; p.following && (last < 0 || p.pending[last].listened < p.listened) {
		s := snapshot{p.listened, complete, make(map[*node]mark, len(p.nodes))}
		for _, n := range p.nodes {
			if !n.resuming && n.latest == n.Newest.Time {
				s.marks[n] = n.Newest
			}
		}
		p.pending = append(p.pending, s)
	}
}

// prove returns what was complete reportDelay ago in this stream, or 0.
func (p *progress) prove() (proven int64) {
	for ; len(p.pending) > 0 && p.listened-p.pending[0].listened >= reportDelay; p.pending = p.pending[1:] {
		proven = p.pending[0].complete
		for n, at := range p.pending[0].marks {
			n.Proven = at
		}
	}
	return proven
}
