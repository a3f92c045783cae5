package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// maxAdminCommandItems bounds the lists in an admin command, which has none that it knows.
const maxAdminCommandItems = 1000

var errHeldUp = api.Errorf(api.CodeOverloaded,
	"this node has just been paused, so the order may be an old one, and was not carried out; send it again")

func decodeAdminCommand[T interface{ Check() *api.Error }](b *body) (change T, refusal *api.Error) {
	refusal = decode(b.data, &change, maxAdminCommandItems)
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

// vouch has an admin command take its idempotency key from the URL if it came without one. If that has none either, it sends the
// sender there with a new one, and returns the reply.
//
// Invariant: a command takes effect only if its sender was waiting after its key was made. So none undoes one that was given after its sender gave up.
func (s *server) vouch(w http.ResponseWriter, r *http.Request, refusal *api.Error, adminCommand api.TicketRequest, idempotencyKey *string) (_ reply, isAnswered bool) {
	if *idempotencyKey = cmp.Or(*idempotencyKey, r.URL.Query().Get("ticket")); refusal != nil {
		return refuse(refusal), true
	} else if *idempotencyKey != "" {
		return reply{}, false
	}
	a, refusal := s.idempotencyKey(r.Context(), adminCommand)
	if refusal == nil && a.Deletes != "" {
		return refuse(api.Errorf(api.CodeInvalid, "an order that deletes history needs a ticket from POST %s, so that a delayed copy can't undo a later order; %s %s",
			api.TicketsPath, api.WouldDelete, a.Deletes)), true
	}
	if refusal = cmp.Or(refusal, s.checkFresh(r.Context())); refusal != nil {
		return refuse(refusal), true
	}
	re := refuse(api.Errorf(api.CodeInvalid, "nothing was changed, since an order without a ticket may be a delayed one; send it again with ?ticket=%s", a.Ticket))
	if !strings.HasPrefix(r.UserAgent(), "curl/") { // That follows no redirect by default, and --fail takes one for a success.
		re.status = http.StatusTemporaryRedirect
		w.Header().Set("Location", "?ticket="+url.QueryEscape(a.Ticket))
	}
	return re, true
}

// checkFresh refuses a request whose sender may have given up on it.
func (s *server) checkFresh(ctx context.Context) *api.Error {
	if ctx.Err() != nil || s.Node.Stalled() {
		return errHeldUp
	}
	return nil
}

func (s *server) postSetting(w http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.SettingChange](b)
	if re, isAnswered := s.vouch(w, r, refusal, api.TicketRequest{Setting: &c}, &c.Ticket); isAnswered {
		return re
	}
	return outcome(await(r.Context(), func(done func(api.SettingChanged, *api.Error)) { s.Node.ChangeSetting(c, done) }))
}

func (s *server) postSource(w http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.SourceChange](b)
	if re, isAnswered := s.vouch(w, r, refusal, api.TicketRequest{Source: &c}, &c.Ticket); isAnswered {
		return re
	}
	return carryOut(r, nil, c, s.Node.ChangeSource)
}

func (s *server) postExpectedFailure(w http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.ExpectedFailureChange](b)
	if re, isAnswered := s.vouch(w, r, refusal, api.TicketRequest{Expected: &c}, &c.Ticket); isAnswered {
		return re
	}
	return carryOut(r, nil, c, s.Node.ChangeExpectedFailure)
}

func (s *server) postNode(w http.ResponseWriter, r *http.Request, b *body) reply {
	c, refusal := decodeAdminCommand[api.NodeChange](b)
	if c.Action == api.Override { // It is for a node that can reach no log.
		return carryOut(r, cmp.Or(refusal, s.checkFresh(r.Context())), c, s.override)
	}
	if re, isAnswered := s.vouch(w, r, refusal, api.TicketRequest{Node: &c}, &c.Ticket); isAnswered {
		return re
	}
	return carryOut(r, nil, c, s.Node.ChangeNode)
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
