package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// searchMax is how long a request looks for a leader or a replica. It covers a
	// handover, but not an election: then the caller had better know at once.
	searchMax   = 400 * time.Millisecond
	searchPause = 25 * time.Millisecond
	// overdueAfter is how long a peer may leave requests unanswered and still count as
	// alive. It has been pinged by then.
	overdueAfter = second / 2
	// hedgeAfter is how long a call to any replica waits for one before it also asks another.
	hedgeAfter = 500 * time.Millisecond
)

// Submit proposes data on a group's leader, wherever it is. Data must never change
// afterwards. Done is called once, on any lane, and must not block; its errors are
// those of Group.Propose.
func (h *Host) Submit(g GroupID, data []byte, timeout time.Duration, done func([]byte, error)) {
	h.route(request{service: serviceSubmit, group: g, body: data}, timeout, done)
}

// Call has a replica's machine serve a request. Done is called once, on any lane,
// and must not block. A call to AnyReplica may be served more than once.
func (h *Host) Call(g GroupID, to Target, method uint8, body []byte, timeout time.Duration, done func([]byte, error)) {
	req := request{service: serviceCallLeader, group: g, method: method, body: body}
	if to == AnyReplica {
		req.service = serviceCallAny
	}
	h.route(req, timeout, done)
}

func (h *Host) route(req request, timeout time.Duration, done func([]byte, error)) {
	if len(req.body) > maxEntryBytes {
		done(nil, errTooLarge(req.body))
		return
	}
	now := h.env.Uptime()
	s := &search{host: h, req: req, deadline: now + timeout, giveUp: now + min(timeout, searchMax), done: done}
	h.post(s.try)
	if req.service == serviceCallAny {
		h.lane.After(hedgeAfter, func() { h.post(s.hedge) })
	}
}

// A search takes a request from node to node until one accepts it.
type search struct {
	host             *Host
	req              request
	deadline, giveUp time.Duration
	tried            []NodeID // In this pass.
	hint             NodeID
	asked            *peer               // The last, or nil for this node.
	asking           int                 // Only a hedge makes it more than 1.
	done             func([]byte, error) // Nil once it has been called.
}

// hedge is for a replica that is slow. If it has stopped answering, its group may be about to
// change leaders, and the others lack its last commits until then.
func (s *search) hedge() {
	if s.asking == 1 && (s.asked == nil || s.asked.askedAt == 0) {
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
	h := s.host
	if s.done == nil {
		return
	}
	id, to := s.next()
	if id != 0 {
		s.asking, s.asked = s.asking+1, to
		if id == h.self {
			s.asked = nil
		}
	}
	switch {
	case id == 0 && s.asking > 0:
	case id == 0 && (h.env.Uptime() >= s.giveUp || h.stage != running || h.stopping):
		s.fail()
	case id == 0:
		s.tried = s.tried[:0]
		h.lane.After(searchPause, func() { h.post(s.try) })
	case id == h.self:
		h.askSelf(s.req, s.deadline, func(r reply) { s.answered(id, r) })
	default:
		h.ask(to, to.addr, s.req, s.deadline, func(r reply) { s.answered(id, r) })
	}
}

// next returns the most promising node that is not yet tried, or zero.
func (s *search) next() (NodeID, *peer) {
	h := s.host
	if h.stage != running {
		return 0, nil
	}
	for _, id := range s.candidates() {
		m, ok := h.view.Member(id)
		if !ok || slices.Contains(s.tried, id) {
			continue
		}
		s.tried = append(s.tried, id)
		p := h.peer(m.Store)
		alive := p.heardAt != 0 && h.now-p.heardAt < 2*second && (p.askedAt == 0 || h.now-p.askedAt < overdueAfter)
		if id == h.self || (!h.suspect(p) && (alive || (!m.Silent && s.mayGamble()))) {
			return id, p
		}
		h.ping(p)
	}
	return 0, nil
}

// mayGamble reports whether the request may go to a node that has shown no sign of life.
// If that node is gone, a submission has an unknown outcome, and a call for the leader
// waits out suspectAfter while another may lead already.
func (s *search) mayGamble() bool {
	return s.req.service == serviceCallAny || (s.req.service == serviceCallLeader && s.giveUp-s.host.env.Uptime() < searchMax/2)
}

func (s *search) candidates() []NodeID {
	h := s.host
	local := h.replica(s.req.group)
	if s.req.service != serviceCallAny && local != nil && local.leader != 0 {
		return []NodeID{s.hint, h.leader(s.req.group)}
	}
	ids := []NodeID{s.hint, h.leader(s.req.group)}
	if s.req.service == serviceCallAny && local != nil {
		ids[0] = h.self
	}
	p, _ := h.view.Group(s.req.group)
	for _, store := range p.Voters {
		m, _ := h.view.Holder(store)
		ids = append(ids, m.ID)
	}
	ids = append(ids, p.Replicas...)
	if s.req.service != serviceCallAny {
		return ids
	}
	return append(slices.DeleteFunc(slices.Clone(ids), h.isSlow), ids...)
}

func (s *search) answered(by NodeID, r reply) {
	h := s.host
	s.asking--
	body, err := r.result()
	anyReplica := s.req.service == serviceCallAny
	refused := errors.Is(err, ErrNotLeader) || errors.Is(err, ErrUnavailable)
	if (refused || (anyReplica && errors.Is(err, ErrUnknown))) && h.env.Uptime() < s.deadline && !h.stopping {
		s.hint = r.leader
		s.try()
		return
	}
	if refused {
		s.fail()
		return
	}
	if err == nil && !anyReplica && h.leader(s.req.group) != by {
		h.hints[s.req.group] = by
	}
	s.finish(body, err)
}

func (s *search) fail() {
	err := ErrNotLeader
	if s.req.service == serviceCallAny {
		err = ErrUnavailable
	}
	if h := s.host; h.stage != running {
		err = fmt.Errorf("%w: this node is %s", err, h.waiting())
	} else {
		err = fmt.Errorf("%s: %w", h.view.Name(s.req.group), err)
	}
	s.finish(nil, err)
}

// leader returns the best guess at a group's leader, or zero.
func (h *Host) leader(g GroupID) NodeID {
	if h.view == nil {
		return 0
	}
	if r := h.replica(g); r != nil {
		m, _ := h.view.Holder(r.leader)
		return m.ID
	}
	if id, ok := h.hints[g]; ok {
		return id
	}
	p, _ := h.view.Group(g)
	if m, ok := h.view.Member(p.Leader); ok && !m.Silent {
		return m.ID
	}
	return 0
}
