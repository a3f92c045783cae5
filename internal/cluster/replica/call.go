package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
)

// A call is a request that waits for its reply.
type call struct {
	to       *peer // Nil for this node, or an address whose store is unknown.
	deadline time.Duration
	sentAt   tick
	patient  bool // It is not given up just because the peer is suspect.
	done     func(reply)
}

type calls struct {
	next uint64
	open map[uint64]*call
}

// wireErrors keep their identity across the network. A reply's status is an index
// into them plus one; one more than that is any other error.
var wireErrors = [...]error{ErrNotLeader, ErrOverloaded, ErrUnknown, ErrUnavailable, ErrCompacted, fs.ErrNotExist}

// A remoteError is an error as it comes out of a reply.
type remoteError struct {
	text  string
	cause error
}

func (e remoteError) Error() string { return e.text }
func (e remoteError) Unwrap() error { return e.cause }

func replyOf(body []byte, err error) reply {
	if err == nil {
		return reply{body: body}
	}
	i := slices.IndexFunc(wireErrors[:], func(known error) bool { return errors.Is(err, known) })
	if i < 0 {
		i = len(wireErrors)
	}
	return reply{status: uint8(i + 1), body: []byte(err.Error())}
}

func (r reply) result() ([]byte, error) {
	if r.status == 0 {
		return r.body, nil
	}
	err := remoteError{text: string(r.body)}
	if int(r.status) <= len(wireErrors) {
		err.cause = wireErrors[r.status-1]
	}
	return nil, err
}

func (h *Host) openCall(to *peer, req *request, deadline time.Duration, done func(reply)) {
	h.calls.next++
	req.id = h.calls.next
	h.calls.open[req.id] = &call{to: to, deadline: deadline, sentAt: h.now, patient: req.service == serviceGreet, done: done}
}

// ask sends a request to an address, whose store may be unknown. Done runs once, on
// the host's lane. ErrUnavailable means that the request never left.
func (h *Host) ask(to *peer, addr string, req request, deadline time.Duration, done func(reply)) {
	h.openCall(to, &req, deadline, done)
	if to != nil {
		req.boot, to.askedAt = to.boot, cmp.Or(to.askedAt, h.now)
	}
	h.send(addr, classOf(req.body), item{typ: itemRequest, request: req}, func() {
		h.failCall(req.id, fmt.Errorf("%w: can't send to %s", ErrUnavailable, addr))
	})
}

// askSelf is ask for this node's own replicas.
func (h *Host) askSelf(req request, deadline time.Duration, done func(reply)) {
	h.openCall(nil, &req, deadline, done)
	h.serve(nil, req, h.answered)
}

func (h *Host) answered(r reply) {
	if c := h.calls.open[r.id]; c != nil {
		delete(h.calls.open, r.id)
		c.done(r)
	}
}

func (h *Host) failCall(id uint64, err error) {
	r := replyOf(nil, err)
	r.id = id
	h.answered(r)
}

// expireCalls gives up on calls that are late, or whose peer has gone quiet.
func (h *Host) expireCalls() {
	now := h.env.Uptime()
	for _, id := range slices.Sorted(maps.Keys(h.calls.open)) {
		switch c := h.calls.open[id]; {
		case c == nil:
		case now >= c.deadline:
			h.failCall(id, fmt.Errorf("%w: no answer in time", ErrUnknown))
		case c.to == nil || c.patient:
		case h.suspect(c.to):
			h.failCall(id, fmt.Errorf("%w: %s has stopped answering", ErrUnknown, c.to.addr))
		case h.now-max(c.sentAt, c.to.heardAt) >= second/3:
			h.ping(c.to) // To tell a slow answer from a dead peer.
		}
	}
}

// failCallsTo gives up on the calls to an address, whose frames were lost.
func (h *Host) failCallsTo(addr string) {
	for _, id := range slices.Sorted(maps.Keys(h.calls.open)) {
		if c := h.calls.open[id]; c != nil && c.to != nil && c.to.addr == addr {
			h.failCall(id, fmt.Errorf("%w: the link to %s broke", ErrUnknown, addr))
		}
	}
}

func (h *Host) failCalls() {
	for _, id := range slices.Sorted(maps.Keys(h.calls.open)) {
		h.failCall(id, fmt.Errorf("%w: this node is stopping", ErrUnknown))
	}
}

func (h *Host) serveRemote(from *peer, req request) {
	h.serve(from, req, func(r reply) {
		class := classOf(r.body)
		if req.service == serviceFetch {
			class = mesh.Transfer
		}
		h.send(from.addr, class, item{typ: itemReply, reply: r}, nil)
	})
}

// serve answers a request. Respond runs on the host's lane.
func (h *Host) serve(from *peer, req request, respond func(reply)) {
	now := func(body []byte, err error) {
		if len(body) > maxEntryBytes && from != nil {
			err = fmt.Errorf("the answer has %d bytes, and at most %d can be sent", len(body), maxEntryBytes)
		}
		r := replyOf(body, err)
		r.id = req.id
		if errors.Is(err, ErrNotLeader) {
			r.leader = h.leader(req.group)
		}
		respond(r)
	}
	later := func(body []byte, err error) { h.post(func() { now(body, err) }) }
	r := h.replica(req.group)
	switch {
	case req.service == serviceGreet:
		now(h.serveGreeting(from, req.body))
	case req.service == serviceSubmit && from != nil && req.boot != h.store.boot:
		// It may be a repeat of one that an earlier opening took.
		now(nil, fmt.Errorf("%w: %s has restarted", ErrUnknown, h.cfg.Name))
	case r == nil:
		now(nil, ErrUnavailable)
	case req.service == serviceFetch && from != nil:
		r.serveFetch(from, req.body, later)
	case req.service == serviceSubmit:
		r.propose(proposal{data: req.body, done: later})
	case req.service == serviceCallLeader && r.lead == nil:
		now(nil, ErrNotLeader)
	case req.service == serviceCallLeader || (req.service == serviceCallAny && r.current):
		r.group.lane.Do(func() { r.group.serve(req, later) })
	default:
		now(nil, ErrUnavailable)
	}
}
