package httpapi

import (
	"cmp"
	"context"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/leasemap/leasemap/api"
)

// maxAdminCommandItems bounds the lists in an admin command. A region's ranges are the longest, and have a refusal of their own.
const maxAdminCommandItems = 2 * api.MaxRegionRanges

var errHeldUp = api.Errorf(api.CodeOverloaded,
	"this node has just been paused, so the order may be an old one, and was not carried out; send it again")

func decodeAdminCommand[T interface{ Check() *api.Error }](b *body, options ...json.Options) (change T, refusal *api.Error) {
	refusal = decode(b.data, &change, maxAdminCommandItems, options...)
	return change, cmp.Or(refusal, change.Check())
}

func (s *server) idempotencyKey(ctx context.Context, adminCommand api.TicketRequest) (api.TicketAnswer, *api.Error) {
	return await(ctx, func(done func(api.TicketAnswer, *api.Error)) { s.Node.Ticket(adminCommand, done) })
}

func (s *server) postIdempotencyKey(_ http.ResponseWriter, r *http.Request, b *body) reply {
	adminCommand, refusal := decodeAdminCommand[api.TicketRequest](b)
	if refusal != nil {
		return refuse(refusal)
	}
	return outcome(s.idempotencyKey(r.Context(), adminCommand))
}

// vouch gives an admin command an idempotency key if it came without one. That stands for what its sender saw only if the request
// did not wait long, so this is checked once the key is made. No node can tell how long the network held a request, so a command
// that can't be undone needs its sender's own key.
func (s *server) vouch(ctx context.Context, adminCommand api.TicketRequest, idempotencyKey *string) *api.Error {
	if *idempotencyKey != "" {
		return nil
	}
	a, refusal := s.idempotencyKey(ctx, adminCommand)
	if *idempotencyKey = a.Ticket; refusal == nil && a.Deletes != "" {
		return api.Errorf(api.CodeInvalid, "an order that deletes history needs a ticket from POST %s, so that a delayed copy can't undo a later order; %s %s",
			api.TicketsPath, api.WouldDelete, a.Deletes)
	}
	return cmp.Or(refusal, s.checkFresh(ctx))
}

// checkFresh refuses a request whose sender may have given up on it.
func (s *server) checkFresh(ctx context.Context) *api.Error {
	if ctx.Err() != nil || s.Node.Stalled() {
		return errHeldUp
	}
	return nil
}

func (s *server) postSetting(_ http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.SettingChange](b)
	if refusal == nil {
		refusal = s.vouch(r.Context(), api.TicketRequest{Setting: &c}, &c.Ticket)
	}
	if refusal != nil {
		return refuse(refusal)
	}
	return outcome(await(r.Context(), func(done func(api.SettingChanged, *api.Error)) { s.Node.ChangeSetting(c, done) }))
}

func (s *server) postSource(_ http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.SourceChange](b)
	if refusal == nil {
		refusal = s.vouch(r.Context(), api.TicketRequest{Source: &c}, &c.Ticket)
	}
	return carryOut(r, refusal, c, s.Node.ChangeSource)
}

func (s *server) postExpectedFailure(_ http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.ExpectedFailureChange](b, json.RejectUnknownMembers(true)) // A misspelt limit would be none.
	if refusal == nil {
		refusal = s.vouch(r.Context(), api.TicketRequest{Expected: &c}, &c.Ticket)
	}
	return carryOut(r, refusal, c, s.Node.ChangeExpectedFailure)
}

func (s *server) postNode(_ http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.NodeChange](b)
	if c.Action == api.Override { // It is for a node that can reach no log.
		return carryOut(r, cmp.Or(refusal, s.checkFresh(r.Context())), c, s.override)
	}
	if refusal == nil {
		refusal = s.vouch(r.Context(), api.TicketRequest{Node: &c}, &c.Ticket)
	}
	return carryOut(r, refusal, c, s.Node.ChangeNode)
}

// carryOut answers an admin command that has nothing to report, unless it is already refused.
func carryOut[T any](r *http.Request, refusal *api.Error, change T, obey func(T, func(*api.Error))) reply {
	if refusal != nil {
		return refuse(refusal)
	}
	return outcome(await(r.Context(), func(done func(api.Done, *api.Error)) {
		obey(change, func(refusal *api.Error) { done(okay, refusal) })
	}))
}

func (s *server) override(c api.NodeChange, done func(*api.Error)) {
	if self := s.Host.Status().Name; c.Name != self {
		done(api.Errorf(api.CodeInvalid, "this is %s; send the override to %s itself", self, c.Name))
		return
	}
	s.Host.Override("", func(err error) {
		if err != nil {
			done(api.Errorf(api.CodeConflict, "%v", err))
		} else {
			done(nil)
		}
	})
}
