package calls

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// inquireEvery is how often a peer is asked whether it is still working on a request. So a
// frame that a broken connection swallowed costs about that long, and not the call's timeout.
const inquireEvery = loop.Second / 2

// A call is a request that waits for its reply.
type call struct {
	to       *Peer // Nil for this node, or an address whose store is unknown.
	deadline time.Duration
	sentAt   loop.Tick
	class    mesh.Class
	service  Service
	group    roster.GroupID
	done     func(reply)
}

// Errors of requests.
var (
	// ErrNotLeader means that no leader took the request, so it surely had no effect.
	ErrNotLeader = errors.New("no leader is reachable")
	// ErrOverloaded means that the request was refused, so it surely had no effect.
	ErrOverloaded = errors.New("overloaded")
	// ErrUnknown means that the request may have taken effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
	// ErrUnavailable means that no replica of the group could be reached.
	ErrUnavailable = errors.New("no replica is reachable")
)

// TooLarge is the error for more data than an entry can hold.
func TooLarge(data []byte) error {
	return fmt.Errorf("%w: %d bytes is more than the limit of %d", ErrOverloaded, len(data), store.MaxEntryBytes)
}

// wireErrors keep their identity across the network. A reply's status is an index
// into them plus one; one more than that is any other error.
var wireErrors = [...]error{ErrNotLeader, ErrOverloaded, ErrUnknown, ErrUnavailable, store.ErrCompacted, fs.ErrNotExist}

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

func (ps *Peers) openCall(to *Peer, req *Request, deadline time.Duration, done func(reply)) {
	ps.lastCall++
	req.id = ps.lastCall
	ps.calls[req.id] = &call{to: to, deadline: deadline, sentAt: ps.Now, class: classOf(req.Body), service: req.Service, group: req.Group, done: done}
}

// Ask sends a request to an address, whose store may be unknown. Done runs once, on the
// loop's executor. ErrUnavailable means that the request never left.
func (ps *Peers) Ask(to *Peer, addr string, req Request, timeout time.Duration, done func([]byte, error)) {
	ps.ask(to, addr, req, ps.Env.Uptime()+timeout, func(r reply) { done(r.result()) })
}

func (ps *Peers) ask(to *Peer, addr string, req Request, deadline time.Duration, done func(reply)) {
	ps.openCall(to, &req, deadline, done)
	if to != nil {
		req.boot = to.opening.Boot
		to.Ask(ps.Now)
	}
	ps.send(to, addr, classOf(req.Body), item{typ: itemRequest, request: req}, func() {
		ps.failCall(req.id, fmt.Errorf("%w: can't send to %s", ErrUnavailable, addr))
	})
}

// askSelf is ask for this node's own replicas.
func (ps *Peers) askSelf(req Request, deadline time.Duration, done func(reply)) {
	ps.openCall(nil, &req, deadline, done)
	ps.serve(nil, req, ps.answered)
}

func (ps *Peers) answered(r reply) {
	if c := ps.calls[r.id]; c != nil {
		delete(ps.calls, r.id)
		c.done(r)
	}
}

func (ps *Peers) failCall(id uint64, err error) {
	r := replyOf(nil, err)
	r.id = id
	ps.answered(r)
}

// Expire gives up on calls that are late, or whose peer has gone quiet.
func (ps *Peers) Expire() {
	now := ps.Env.Uptime()
	for _, id := range slices.Sorted(maps.Keys(ps.calls)) {
		switch c := ps.calls[id]; {
		case c == nil:
		case now >= c.deadline:
			ps.failCall(id, fmt.Errorf("%w: no answer in time", ErrUnknown))
		case c.to == nil || c.service == Greet: // Its answer is news however late it comes.
		case ps.Suspect(c.to):
			ps.failCall(id, fmt.Errorf("%w: %s has stopped answering", ErrUnknown, c.to.Addr))
		case ps.deposed(c):
			ps.failCall(id, fmt.Errorf("%w: the leader changed", ErrUnknown))
		case (ps.Now-c.sentAt)%inquireEvery == 0:
			ps.send(c.to, c.to.Addr, c.class, item{typ: itemInquiry, request: Request{id: id}}, nil)
		case ps.Now-max(c.sentAt, c.to.HeardAt) >= health.LateAfter:
			ps.Ping(c.to) // To tell a slow answer from a dead peer.
		}
	}
}

// deposed reports whether a call waits for an ailing leader that has been replaced. A sound one
// would soon say what became of it.
func (ps *Peers) deposed(c *call) bool {
	if c.service != Submit && c.service != CallLeader || !c.to.Late(ps.Now) && !c.to.Behind(ps.Now) {
		return false
	}
	leader, known := ps.View.Member(ps.node.Leader(c.group))
	return known && leader.Store != c.to.Store
}

// failCallsTo gives up on the calls to an address, whose frames were lost.
func (ps *Peers) failCallsTo(addr string) {
	for _, id := range slices.Sorted(maps.Keys(ps.calls)) {
		if c := ps.calls[id]; c != nil && c.to != nil && c.to.Addr == addr {
			ps.failCall(id, fmt.Errorf("%w: the link to %s broke", ErrUnknown, addr))
		}
	}
}

// Close fails all calls that are open.
func (ps *Peers) Close() {
	for _, id := range slices.Sorted(maps.Keys(ps.calls)) {
		ps.failCall(id, fmt.Errorf("%w: this node is stopping", ErrUnknown))
	}
}

func (ps *Peers) serveRemote(from *Peer, req Request) {
	slot := from.slot(req.id)
	*slot = taken{id: req.id}
	ps.serve(from, req, func(r reply) {
		class := classOf(r.body)
		if req.Service == Fetch {
			class = mesh.Transfer
		}
		if slot.id == req.id {
			slot.answered, slot.class = true, class
		}
		ps.send(from, from.Addr, class, item{typ: itemReply, reply: r}, nil)
	})
}

// serveInquiry fails a call whose request or reply was lost. An inquiry follows its request on
// the same connection, and this answer follows the reply, so neither overtakes one that is only slow.
func (ps *Peers) serveInquiry(from *Peer, id uint64) {
	slot := from.slot(id)
	if slot.id == id && !slot.answered || slot.id > id {
		return
	}
	lost := replyOf(nil, fmt.Errorf("%w: a frame was lost", ErrUnknown))
	lost.id = id
	ps.send(from, from.Addr, slot.class, item{typ: itemReply, reply: lost}, nil)
}

// serve answers a request. Respond runs on the loop's executor.
func (ps *Peers) serve(from *Peer, req Request, respond func(reply)) {
	answer := func(body []byte, err error) {
		if len(body) > store.MaxEntryBytes && from != nil {
			err = fmt.Errorf("the answer has %d bytes, and at most %d can be sent", len(body), store.MaxEntryBytes)
		}
		r := replyOf(body, err)
		r.id = req.id
		if errors.Is(err, ErrNotLeader) {
			r.leader = ps.node.Leader(req.Group)
		}
		respond(r)
	}
	if req.Service == Submit && from != nil && req.boot != ps.Store.Boot {
		// It may be a repeat of one that an earlier opening took.
		answer(nil, fmt.Errorf("%w: %s has restarted", ErrUnknown, ps.Name))
		return
	}
	ps.node.Serve(from, req, answer)
}
