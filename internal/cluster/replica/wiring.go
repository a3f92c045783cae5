package replica

import (
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/diskcheck"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// wiring gives each part of a host what it needs of the others: it is the Node of packages
// calls, membership, diskcheck and driver, whose comments describe these methods.
type wiring struct{ h *Host }

func (w wiring) Serve(from *calls.Peer, req calls.Request, respond func([]byte, error)) {
	if req.Service == calls.Greet {
		respond(w.h.serveGreeting(from, req.Body))
		return
	}
	w.h.driver.Serve(from, req, respond)
}

func (w wiring) Receive(from *calls.Peer, m calls.Message) {
	switch h := w.h; {
	case from.Store == h.check.Out():
	case m.Raft != nil && m.Raft.GetTo() != uint64(h.loop.Store.ID): // It is for a store that this node has lost.
	case !h.driver.Receive(from, m) && h.loop.Stage != loop.Removed:
		h.peers.Ping(from) // It may know a newer view.
	}
}

func (w wiring) Claimed(by *calls.Peer) {
	if w.h.member.NoteClaim(by.Addr) {
		w.h.peers.Ping(by)
	}
}

func (w wiring) Knows(cluster uint64, p *calls.Peer) bool {
	return w.h.member.Knows(cluster, p.Store, p.Addr)
}

// Overhear heeds no urgent greeting, since its sender's view may be old.
func (w wiring) Overhear(addr string, body []byte) {
	var g greeting
	if codec.Decode(body, &g) == nil && !g.Urgent && g.Missed == w.h.loop.Name {
		w.h.member.NoteRival(addr)
	}
}

func (w wiring) Dispute() error { return w.h.member.Dispute() }

func (w wiring) Greet(p *calls.Peer) { w.h.greet(p, p.Addr, greeting{}, func(*welcome) {}) }

func (w wiring) Contact(addr string, join *roster.Join, answered func(roster.Member, membership.Origin)) {
	w.h.greet(nil, addr, greeting{Join: join, Ticket: w.h.member.TicketFor(addr)}, func(a *welcome) { answered(a.Member, a.Origin) })
}

// Ask asks only at the member's own address. A namesake elsewhere shows nothing of the member's
// disk, which may be sound and have writes that this node's has lost.
func (w wiring) Ask(to roster.StoreID, q diskcheck.Question, answered func(roster.Member, diskcheck.Answer)) {
	p := w.h.peers.Get(to)
	w.h.greet(p, p.Addr, greeting{Check: &q}, func(a *welcome) { answered(a.Member, a.Check) })
}

func (w wiring) Presence(m roster.Member) diskcheck.Presence {
	switch p, now := w.h.peers.Get(m.Store), w.h.loop.Now; {
	case p.Answers(now):
		return diskcheck.Here
	case p.Gone(now) && m.Silent:
		return diskcheck.Gone
	case p.Suspect(now):
		return diskcheck.Suspect
	}
	return diskcheck.Unknown
}

func (w wiring) Opened(found store.Found, fresh bool) error {
	check, err := diskcheck.New(w.h.loop, w, fresh, found.Fence)
	if err == nil {
		w.h.check = check
		w.h.peers.Recall(found)
		w.h.recallNotes(found.Notes)
		w.h.peers.Health.ForgetWrites()
	}
	return err
}

func (w wiring) Passed() {
	w.h.member.Passed()
	w.h.driver.Place()
}

func (w wiring) Met(v compat.Version) error                 { return w.h.member.Adopt(v) }
func (w wiring) Version() compat.Version                    { return w.h.Version() }
func (w wiring) Admitted()                                  { w.h.check.Tick() }
func (w wiring) ViewChanged()                               { w.h.router.NoteView() }
func (w wiring) Leader(g GroupID) NodeID                    { return w.h.router.Leader(g) }
func (w wiring) Retire(reason error)                        { w.h.member.Retire(reason) }
func (w wiring) Command(c roster.Command, done func(error)) { w.h.command(c, done) }
func (w wiring) Publish()                                   { w.h.publish() }
func (w wiring) Waiting() string                            { return w.h.member.Waiting() }
func (w wiring) IsSlow() bool                               { return w.h.gauge.slow != "" }
func (w wiring) Unwritable() bool                           { return w.h.cfg.Unwritable() != "" }
func (w wiring) Trails() bool                               { return w.h.gauge.trails }
func (w wiring) Floor(g GroupID) store.Position             { return w.h.check.Floor(g) }
func (w wiring) ForgetFloor(g GroupID)                      { w.h.check.ForgetFloor(g) }
func (w wiring) LeaderOf(g GroupID) (roster.StoreID, bool)  { return w.h.driver.LeaderOf(g) }
func (w wiring) Progress() []store.Progress                 { return w.h.driver.Progress() }
func (w wiring) Place()                                     { w.h.driver.Place() }
func (w wiring) CloseReplicas()                             { w.h.driver.CloseAll() }
func (w wiring) Closing() bool                              { return w.h.driver.Closing() }
