package node

import (
	"encoding/base64"
	"fmt"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// An idempotencyKey is what the sender of an admin command holds.
type idempotencyKey struct {
	once.IdempotencyKey
	// For is the admin command that it was made for.
	For string
	// Log is the flow log that made it, for an admin command about a flow source.
	Log int `cbor:",omitempty"`
	// Was is the value that a setting had, and Deletes what its change would delete.
	Was     int64  `cbor:",omitempty"`
	Deletes string `cbor:",omitempty"`
}

func (t idempotencyKey) String() string {
	return base64.RawURLEncoding.EncodeToString(codec.Append(nil, t))
}

// describe returns an admin command in words.
func describe(r api.TicketRequest) string {
	switch {
	case r.Setting != nil:
		return fmt.Sprintf("set %q to %q", r.Setting.Name, r.Setting.Value)
	case r.Expected != nil:
		return fmt.Sprintf("%s failures of %s", r.Expected.Action, r.Expected.Calls())
	case r.Region != nil:
		return fmt.Sprintf("%s region %q %v %q", r.Region.Action, r.Region.Name, r.Region.Ranges, r.Region.At)
	case r.Upgrade != nil:
		return fmt.Sprintf("finalize version %d", r.Upgrade.ClusterVersion)
	case r.Source != nil:
		return fmt.Sprintf("%s the source of %s %q", r.Source.Action, r.Source.Kind, r.Source.Name)
	}
	return fmt.Sprintf("%s node %q", r.Node.Action, r.Node.Name)
}

// Ticket makes the idempotency key for an admin command, and changes nothing. It refuses a change of setting
// that would delete history without its Yes.
func (n *Node) Ticket(r api.TicketRequest, done func(api.TicketAnswer, *api.Error)) {
	if refusal := r.Check(); refusal != nil {
		done(api.TicketAnswer{}, refusal)
		return
	}
	t := idempotencyKey{For: describe(r)}
	group, look := controlGroup, control.EncodeLook("")
	switch {
	case r.Node != nil || r.Upgrade != nil:
		group, look = roster.Group, codec.Append(nil, roster.Command{Look: true})
	case r.Source != nil && r.Source.Kind == api.LeaseSource:
		look = control.EncodeLook(r.Source.Name)
	case r.Source != nil && n.View() == nil:
		done(api.TicketAnswer{}, errStarting)
		return
	case r.Source != nil:
		t.Log = n.LogOf(wire.Slot(r.Source.Name))
		group, look = logGroup(t.Log), flowlog.EncodeLook(r.Source.Name)
	}
	n.submit(group, look, func(result []byte, refusal *api.Error) {
		clock, known := cluster{n}.Clock()
		if refusal != nil || !known || codec.Decode(result, &t.IdempotencyKey) != nil {
			done(api.TicketAnswer{}, errStarting)
			return
		}
		t.Expires = clock.Add(once.Life)
		if r.Setting == nil {
			done(api.TicketAnswer{Ticket: t.String()}, nil)
			return
		}
		n.judge(*r.Setting, func(was int64, deletes string, refusal *api.Error) {
			t.Was, t.Deletes = was, deletes
			done(api.TicketAnswer{Ticket: t.String(), Deletes: deletes}, refusal)
		})
	})
}

// withIdempotencyKey gives then the admin command's idempotency key. It makes one if the text is empty.
func (n *Node) withIdempotencyKey(r api.TicketRequest, text string, refuse func(*api.Error), then func(idempotencyKey)) {
	read := func(a api.TicketAnswer, refusal *api.Error) {
		var t idempotencyKey
		data, err := base64.RawURLEncoding.DecodeString(a.Ticket)
		clock, known := cluster{n}.Clock()
		switch {
		case refusal != nil:
			refuse(refusal)
		case !known:
			refuse(errStarting)
		case err != nil || codec.Decode(data, &t) != nil || t.For != describe(r) || t.Refusal != nil || t.Log < 0:
			refuse(api.Errorf(api.CodeInvalid, "the ticket is not one that POST %s gave for this order", api.TicketsPath))
		case t.Log >= n.count(logKind):
			refuse(errStarting)
		default:
			if clock > t.Expires {
				t.Refusal = once.ErrExpired // Unless another copy was in time.
			}
			then(t)
		}
	}
	if text == "" {
		n.Ticket(r, read)
	} else {
		read(api.TicketAnswer{Ticket: text}, r.Check())
	}
}

// Stalled reports whether a request that is read now may have waited through a pause of this node.
func (n *Node) Stalled() bool { return n.stalls.recent(n.env.Uptime()) }

// ChangeSource declares or retires a source.
func (n *Node) ChangeSource(c api.SourceChange, done func(*api.Error)) {
	if refusal := n.checkOrderOnCopy(c); refusal != nil {
		done(refusal)
		return
	}
	text := c.Ticket
	c.Ticket = "" // The log gets it decoded.
	n.withIdempotencyKey(api.TicketRequest{Source: &c}, text, done, func(t idempotencyKey) {
		if c.Kind == api.FlowSource {
			n.submitAdminCommand(logGroup(t.Log), flowlog.EncodeSourceChange(c, &t.IdempotencyKey), decodeRefusal, done)
		} else {
			n.submitAdminCommand(controlGroup, control.EncodeSourceChange(c, &t.IdempotencyKey), control.DecodeSourceResult, done)
		}
	})
}

// ExpectedFailures lists the failures that have been declared harmless.
func (n *Node) ExpectedFailures() (api.ExpectedFailuresAnswer, *api.Error) {
	view := n.currentView()
	if view == nil {
		return api.ExpectedFailuresAnswer{}, errStarting
	}
	return api.ExpectedFailuresAnswer{Expected: view.ExpectedFailures.List(view.Clock)}, nil
}

// ChangeExpectedFailure adds or removes one.
func (n *Node) ChangeExpectedFailure(c api.ExpectedFailureChange, done func(*api.Error)) {
	n.withIdempotencyKey(api.TicketRequest{Expected: &c}, c.Ticket, done, func(t idempotencyKey) {
		n.submitAdminCommand(controlGroup, control.EncodeExpectedFailureChange(c, &t.IdempotencyKey), control.DecodeSourceResult, func(refusal *api.Error) {
			if refusal != nil {
				done(refusal)
				return
			}
			n.catchUp(func(*control.View, *api.Error) { done(nil) }) // So that this node's next answer shows it.
		})
	})
}

// ChangeNode drains, resumes or removes a node.
func (n *Node) ChangeNode(c api.NodeChange, done func(*api.Error)) {
	n.withIdempotencyKey(api.TicketRequest{Node: &c}, c.Ticket, done, func(t idempotencyKey) {
		command := roster.Command{Rules: roster.CurrentRules, Ticket: &t.IdempotencyKey}
		switch c.Action {
		case api.Drain:
			command.Drain = c.Name
		case api.Resume:
			command.Resume = c.Name
		default:
			command.Remove = c.Name
		}
		n.submitAdminCommand(roster.Group, codec.Append(nil, command), decodeRefusal, done)
	})
}

func (n *Node) submitAdminCommand(g replica.GroupID, entry []byte, decode func([]byte) *api.Error, done func(*api.Error)) {
	n.submit(g, entry, n.onceApplied(func(result []byte, refusal *api.Error) {
		if refusal == nil {
			refusal = decode(result)
		}
		done(refusal)
	}))
}

// decodeRefusal reads the result of an admin command in a flow log or the roster.
func decodeRefusal(result []byte) (refusal *api.Error) {
	if err := codec.Decode(result, &refusal); err != nil {
		return api.Errorf(api.CodeUnavailable, "%v", err)
	}
	return refusal
}
