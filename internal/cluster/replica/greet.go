package replica

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/diskcheck"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// greetTimeout lets a far peer's answer be measured. No greeting waits for the last one's.
const greetTimeout = 3 * time.Second

// A greeting is the one request that a node always answers, with no leader or quorum,
// and even while it waits for its own check. That is what lets all restart together.
type greeting struct {
	View   uint64              `cbor:"1,keyasint"` // One more than the Index of the sender's view, or 0.
	Urgent bool                `cbor:"2,keyasint,omitempty"`
	Join   *roster.Join        `cbor:"4,keyasint,omitempty"`
	Check  *diskcheck.Question `cbor:"3,keyasint,omitempty"`
	// Missed names the silent member whose address this greeting goes to.
	Missed string `cbor:"5,keyasint,omitempty"`
	// Ticket passes an operator's admin command on to the first founder.
	Ticket membership.Ticket `cbor:"10,keyasint,omitempty"`
}

// A welcome answers a greeting.
type welcome struct {
	Member  roster.Member     `cbor:"1,keyasint"`
	Origin  membership.Origin `cbor:"2,keyasint,omitempty"`
	Clock   int64             `cbor:"3,keyasint"`           // The node's own, in Unix nanoseconds.
	Cluster int64             `cbor:"4,keyasint,omitempty"` // The cluster's clock, if it knows.
	View    *roster.View      `cbor:"5,keyasint,omitempty"` // If it is newer than the greeting's.
	Check   diskcheck.Answer  `cbor:"6,keyasint,omitzero"`
	// Awaited names the silent keepers for whose sake the sender of the greeting is not counted yet.
	Awaited []string `cbor:"7,keyasint,omitempty"`
	// Skew is how far Clock was ahead of the cluster's when the node last knew that.
	Skew time.Duration `cbor:"8,keyasint,omitempty"`
	// Ran is how long the node has run, by its count of ticks.
	Ran time.Duration `cbor:"9,keyasint,omitempty"`
}

// greet sends a greeting, and learns what it can from the welcome. Answered is not called
// if none comes, or if the store was retired meanwhile.
func (h *Host) greet(to *calls.Peer, addr string, g greeting, answered func(*welcome)) {
	l := h.loop
	if l.View != nil {
		g.View = l.View.Index + 1
		if i := slices.IndexFunc(l.View.Members, func(m roster.Member) bool { return m.Silent && m.State != roster.Removed && m.PeerAddr == addr }); i >= 0 && h.speaksForCluster() {
			g.Missed = l.View.Members[i].Name
		}
	}
	g.Urgent = l.Stage != loop.Running || !h.Current(roster.Group)
	opened, sent := l.Store, l.Env.Uptime()
	h.peers.Ask(to, addr, calls.Request{Service: calls.Greet, Body: codec.Append(nil, g)}, greetTimeout, func(body []byte, err error) {
		w := new(welcome)
		if err != nil || codec.Decode(body, w) != nil {
			return
		}
		h.noteClock(w, sent)
		if w.View != nil && l.Store == opened && h.member.MayJoin(w.View, addr) {
			h.member.Learn(w.View)
		}
		if l.Store == opened && l.Stage != loop.Retiring {
			if len(w.Awaited) > 0 {
				h.heldOut = heldOut{w.Awaited, l.Now}
			}
			answered(w)
		}
	})
}

// speaksForCluster reports whether this node is sure that its roster has a leader, which a stray node of a lost cluster
// is not. Only voters notice that a leader has gone.
func (h *Host) speaksForCluster() bool {
	p, _ := h.loop.View.Group(roster.Group)
	return h.driver.InTouch() && slices.Contains(p.Voters, h.loop.Store.ID) && h.member.Dispute() == nil
}

func (h *Host) serveGreeting(from *calls.Peer, body []byte) ([]byte, error) {
	var g greeting
	if err := codec.Decode(body, &g); err != nil {
		return nil, err
	}
	l := h.loop
	h.member.NoteTicket(g.Ticket)
	w := welcome{
		Member: h.member.Me(), Origin: h.member.Origin(), Clock: l.Env.Now().UnixNano(), Skew: h.savedSkew(),
		Ran: h.ran(),
	}
	if g.Check != nil {
		w.Check = h.check.Answer(from.Store, *g.Check)
	}
	if from != nil && from.Store == h.check.Out() {
		w.Awaited = h.check.AwaitedKeepers()
	}
	if now, ok := h.Clock(); ok {
		w.Cluster = now.UnixNano()
	}
	// A running node gets each view from the roster's log, unless it has lost touch.
	if l.View != nil && g.View <= l.View.Index && (g.Urgent || h.member.ViewAge() > loop.Second) {
		w.View = l.View
	}
	if g.Join != nil && l.Stage == loop.Running && l.View.CanJoin(*g.Join) == nil {
		h.command(roster.Command{Join: g.Join}, func(error) {})
	}
	return codec.Append(nil, w), nil
}

// booted returns what this node's own clock says of uptime 0.
func (h *Host) booted() time.Time { return h.loop.Env.Now().Add(-h.loop.Env.Uptime()) }

func (h *Host) rosterVoters() []roster.Member {
	view := h.loop.View
	if view == nil {
		return nil
	}
	p, _ := view.Group(roster.Group)
	members := make([]roster.Member, len(p.Replicas))
	for i, id := range p.Replicas {
		members[i], _ = view.Member(id)
	}
	return members
}

// sampleClocks greets each of the roster's voters every second, or less often in a large
// cluster. That also shows a node that has lost touch the newest view.
func (h *Host) sampleClocks() {
	l := h.loop
	if _, known := h.Clock(); l.Stage == loop.Joining || known && !l.Every(loop.Second*loop.Tick(1+len(l.View.Members)/loop.Crowd)) {
		return
	}
	for _, m := range h.rosterVoters() {
		if m.ID != l.Self {
			h.peers.Ping(h.peers.Get(m.Store))
		}
	}
}
