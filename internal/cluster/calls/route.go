package calls

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

const (
	// searchMax is how long a request looks for a leader or a replica. It covers a
	// handover, but not an election: then the caller had better know at once.
	searchMax   = 400 * time.Millisecond
	searchPause = 25 * time.Millisecond
	// hedgeAfter is how long a call to any replica waits for one before it also asks another.
	// One with a timeout of longCall is slow on any replica, and does so only when a third of that is over.
	hedgeAfter = 500 * time.Millisecond
	longCall   = 12 * time.Second
)

// Local is what a Router needs to know of its own node.
type Local interface {
	// LeaderOf returns whom this node's replica of a group follows, or false if it has none.
	LeaderOf(roster.GroupID) (roster.StoreID, bool)
	// IsSlow reports whether this node is much slower than its peers.
	IsSlow() bool
	// Waiting says why the node is not running, to follow "this node is".
	Waiting() string
}

// A Router takes requests to the replicas that can serve them.
type Router struct {
	*Peers
	local Local
	// hints are the leaders of groups held elsewhere, where the view is behind.
	hints map[roster.GroupID]roster.NodeID
}

// NewRouter returns a router over peers.
func NewRouter(peers *Peers, local Local) *Router {
	return &Router{peers, local, map[roster.GroupID]roster.NodeID{}}
}

// NoteView follows a change of the loop's view.
func (rt *Router) NoteView() {
	for _, m := range rt.View.Members {
		// A peer's own frames say where it is sooner than the roster does, but it may never write here.
		p := rt.Get(m.Store)
		if moved := p.listed != "" && p.listed != m.PeerAddr; m.State != roster.Removed && (p.HeardAt == 0 || moved) {
			p.Addr = m.PeerAddr
		}
		p.listed = m.PeerAddr
	}
	clear(rt.hints)
}

// Leader returns the best guess at a group's leader, or zero.
func (rt *Router) Leader(g roster.GroupID) roster.NodeID {
	if rt.View == nil {
		return 0
	}
	if leader, held := rt.local.LeaderOf(g); held {
		m, _ := rt.View.Holder(leader)
		return m.ID
	}
	if id, ok := rt.hints[g]; ok {
		return id
	}
	p, _ := rt.View.Group(g)
	if m, ok := rt.View.Member(p.Leader); ok && !m.Silent {
		return m.ID
	}
	return 0
}

func (rt *Router) isSlow(id roster.NodeID) bool {
	if id == rt.Self {
		return rt.local.IsSlow()
	}
	m, _ := rt.View.Member(id)
	return m.Trouble.Slow != "" || rt.Get(m.Store).WasSlow(rt.Now)
}

// Route is safe from any goroutine. Done is called once, on any executor, and must not block.
func (rt *Router) Route(req Request, timeout time.Duration, done func([]byte, error)) {
	if len(req.Body) > store.MaxEntryBytes {
		done(nil, TooLarge(req.Body))
		return
	}
	now := rt.Env.Uptime()
	s := &search{router: rt, req: req, deadline: now + timeout, giveUp: now + min(timeout, searchMax), done: done}
	rt.Post(s.try)
	if req.Service == CallAny {
		wait := hedgeAfter
		if timeout >= longCall {
			wait = timeout / 3
		}
		rt.Executor.After(wait, func() { rt.Post(s.hedge) })
	}
}

// A search takes a request from node to node until one accepts it.
type search struct {
	router           *Router
	req              Request
	deadline, giveUp time.Duration
	tried            []roster.NodeID // In this pass.
	hint             roster.NodeID
	asked            *Peer               // The last, or nil for this node.
	asking           int                 // Only a hedge makes it more than 1.
	done             func([]byte, error) // Nil once it has been called.
}

// hedge is for a replica that is slow. If it has stopped answering, its group may be about to
// change leaders, and the others lack its last commits until then.
func (s *search) hedge() {
	if s.asking == 1 && (s.asked == nil || !s.asked.Late(s.router.Now)) {
		s.try()
	}
}

func (s *search) finish(body []byte, err error) {
	if done := s.done; done != nil && (err == nil || s.asking == 0) {
		s.done = nil
		done(body, err)
	}
}

func (s *search) try() {
	rt := s.router
	if s.done == nil {
		return
	}
	id, to := s.next()
	if id != 0 {
		s.asking, s.asked = s.asking+1, to
		if id == rt.Self {
			s.asked = nil
		}
	}
	switch {
	case id == 0 && s.asking > 0:
	case id == 0 && (rt.Env.Uptime() >= s.giveUp || rt.Stage != loop.Running || rt.Stopping):
		s.fail()
	case id == 0:
		s.tried = s.tried[:0]
		rt.Executor.After(searchPause, func() { rt.Post(s.try) })
	case id == rt.Self:
		rt.askSelf(s.req, s.deadline, func(r reply) { s.answered(id, r) })
	default:
		rt.ask(to, to.Addr, s.req, s.deadline, func(r reply) { s.answered(id, r) })
	}
}

// next returns the most promising node that is not yet tried, or zero.
func (s *search) next() (roster.NodeID, *Peer) {
	rt := s.router
	if rt.Stage != loop.Running {
		return 0, nil
	}
	for _, id := range s.candidates() {
		m, ok := rt.View.Member(id)
		if !ok || slices.Contains(s.tried, id) {
			continue
		}
		s.tried = append(s.tried, id)
		p := rt.Get(m.Store)
		alive := !p.Gone(rt.Now) && !p.Late(rt.Now)
		if id == rt.Self || (!rt.Suspect(p) && (alive || (!m.Silent && s.mayGamble()))) {
			return id, p
		}
		rt.Ping(p)
	}
	return 0, nil
}

// mayGamble reports whether the request may go to a node that has shown no sign of life.
// If that node is gone, a submission has an unknown outcome, and a call for the leader
// waits until it is suspect while another may lead already.
func (s *search) mayGamble() bool {
	return s.req.Service == CallAny || (s.req.Service == CallLeader && s.giveUp-s.router.Env.Uptime() < searchMax/2)
}

func (s *search) candidates() []roster.NodeID {
	rt := s.router
	leader, held := rt.local.LeaderOf(s.req.Group)
	if s.req.Service != CallAny && leader != 0 {
		return []roster.NodeID{s.hint, rt.Leader(s.req.Group)}
	}
	ids := []roster.NodeID{s.hint, rt.Leader(s.req.Group)}
	if s.req.Service == CallAny && held {
		ids[0] = rt.Self
	}
	p, _ := rt.View.Group(s.req.Group)
	for _, voter := range p.Voters {
		m, _ := rt.View.Holder(voter)
		ids = append(ids, m.ID)
	}
	ids = append(ids, p.Replicas...)
	if s.req.Service != CallAny {
		return ids
	}
	return append(slices.DeleteFunc(slices.Clone(ids), rt.isSlow), ids...)
}

func (s *search) answered(by roster.NodeID, r reply) {
	rt := s.router
	s.asking--
	body, err := r.result()
	anyReplica := s.req.Service == CallAny
	refused := errors.Is(err, ErrNotLeader) || errors.Is(err, ErrUnavailable)
	if (refused || (anyReplica && errors.Is(err, ErrUnknown))) && rt.Env.Uptime() < s.deadline && !rt.Stopping {
		s.hint = r.leader
		s.try()
		return
	}
	if refused {
		s.fail()
		return
	}
	if err == nil && !anyReplica && rt.Leader(s.req.Group) != by {
		rt.hints[s.req.Group] = by
	}
	s.finish(body, err)
}

func (s *search) fail() {
	err := ErrNotLeader
	if s.req.Service == CallAny {
		err = ErrUnavailable
	}
	if rt := s.router; rt.Stage != loop.Running {
		err = fmt.Errorf("%w: this node is %s", err, rt.local.Waiting())
	} else {
		err = fmt.Errorf("%s: %w", rt.View.Name(s.req.Group), err)
	}
	s.finish(nil, err)
}
