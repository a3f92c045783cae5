package replica

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// Submit proposes data on a group's leader, wherever it is. Data must never change
// afterwards. Done is called once, on any executor, and must not block; its errors are
// those of Group.Propose.
func (h *Host) Submit(g GroupID, data []byte, timeout time.Duration, done func([]byte, error)) {
	h.router.Route(calls.Request{Service: calls.Submit, Group: g, Body: data}, timeout, done)
}

// Call has a replica's machine serve a request. Done is called once, on any executor,
// and must not block. A call to AnyReplica may be served more than once.
func (h *Host) Call(g GroupID, to Target, method uint8, body []byte, timeout time.Duration, done func([]byte, error)) {
	req := calls.Request{Service: calls.CallLeader, Group: g, Method: method, Body: body}
	if to == AnyReplica {
		req.Service = calls.CallAny
	}
	h.router.Route(req, timeout, done)
}

// Init founds a cluster from the empty nodes of Config.Peers, once it is given the
// ticket that it returns. Done runs on the loop's executor.
func (h *Host) Init(ticket membership.Ticket, done func(membership.Progress, error)) {
	h.loop.Post(func() { done(h.member.Init(ticket)) })
}

// Override makes this node stop waiting for the named peer to vouch for its disk or to
// record another's return, or for all silent peers if the name is empty. If the disk is in
// fact old, entries that were acknowledged can be lost. It lasts until the node restarts.
// In a node that another cluster has claimed, it only ends that dispute, for good.
func (h *Host) Override(name string, done func(error)) {
	h.loop.Post(func() {
		err := h.member.Adopt(compat.First)
		if err == nil && h.member.Dispute() != nil {
			err = h.member.EndDispute()
		} else if err == nil && !h.peers.AcceptTwin() {
			err = h.check.Override(name)
		}
		done(err)
	})
}

const commandTimeout = 5 * time.Second

// Drain has a member's copies moved to the others, while it goes on serving.
func (h *Host) Drain(name string, done func(error)) { h.command(roster.Command{Drain: name}, done) }

// Resume undoes Drain.
func (h *Host) Resume(name string, done func(error)) { h.command(roster.Command{Resume: name}, done) }

// Remove forgets a member for good. It must be drained, or gone.
func (h *Host) Remove(name string, done func(error)) { h.command(roster.Command{Remove: name}, done) }

// command submits a change of the roster. Done runs on the loop's executor.
func (h *Host) command(c roster.Command, done func(error)) {
	c.Rules = roster.CurrentRules
	h.Submit(roster.Group, codec.Append(nil, c), commandTimeout, func(refusal []byte, err error) {
		if name, ok := strings.CutPrefix(string(refusal), roster.ErrNoNode.Error()); ok {
			err = fmt.Errorf("%w%s", roster.ErrNoNode, name)
		} else if len(refusal) > 0 {
			err = errors.New(string(refusal))
		}
		done(err)
	})
}
