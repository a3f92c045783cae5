package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A link carries one batch at a time to one node at a time.
type link interface {
	// exchange makes one attempt. A refusal by the node is an *api.Error.
	exchange(ctx context.Context, node string, batch []byte, timeout time.Duration) (wire.Reply, error)
	close()
}

// A Sender sends the ready-encoded batches of one source, one at a time, on a
// connection of its own. It has no goroutine, and is not safe for concurrent use.
type Sender struct {
	router   *router
	slot     int
	link     link
	node     string
	patience patience
}

// NewSender returns a sender for the batches of a source.
func (c *Client) NewSender(source string) *Sender {
	s := &Sender{router: c.router, slot: wire.Slot(source)}
	if c.transport == Stream {
		s.link = &streamLink{client: c}
	} else {
		s.link = newHTTPLink(c)
	}
	return s
}

// streams reports whether refusals say if they come from the leader, as only a stream's do.
func (s *Sender) streams() bool {
	_, ok := s.link.(*streamLink)
	return ok
}

// Close closes the sender's connection.
func (s *Sender) Close() { s.link.close() }

// Send sends a batch made by [wire.Encoder] until the cluster stores it or firmly
// refuses it, or ctx ends. Before each retry it moves the batch's clock on, in
// place, by the time that has passed.
func (s *Sender) Send(ctx context.Context, batch []byte) Outcome {
	outcome := Outcome{Fate: Refused}
	s.send(ctx, batch, &outcome, func(error) bool { return true })
	return outcome
}

// Offer is like Send, but takes a 429 as the last word unless an earlier attempt
// may have been saved. It is for callers that must hold their rate.
func (s *Sender) Offer(ctx context.Context, batch []byte) Outcome {
	outcome := Outcome{Fate: Refused}
	s.send(ctx, batch, &outcome, func(err error) bool { return !overloaded(err) || outcome.Fate == Unknown })
	return outcome
}

// send adds its attempts to outcome. After a failure that a retry could cure, it
// asks again whether to make one.
func (s *Sender) send(ctx context.Context, batch []byte, outcome *Outcome, again func(error) bool) {
	if outcome.Err = context.Cause(ctx); outcome.Err != nil {
		return
	}
	avoid, stamped := "", time.Now()
	s.router.awaitFirst(ctx)
	for failures := 1; ; failures++ {
		reply, err := s.attempt(ctx, batch, avoid)
		outcome.record(reply, err)
		if err == nil || !retryable(err) || ctx.Err() == nil && !again(err) {
			return
		}
		alive := s.router.isAlive(s.node)
		if !pause(ctx, failures, err) {
			outcome.Err = gaveUp(ctx, err)
			return
		}
		// Going round an overloaded leader only adds a hop, so that is tried seldom.
		if avoid = s.node; overloaded(err) && (failures%3 != 0 || alive) {
			avoid = ""
		}
		stamped = advanceClock(batch, stamped)
	}
}

func (s *Sender) attempt(ctx context.Context, batch []byte, avoid string) (wire.Reply, error) {
	s.node = s.router.forSlot(s.slot, s.node, avoid)
	start, timeout := time.Now(), s.patience.timeout(len(batch))
	reply, err := s.link.exchange(ctx, s.node, batch, timeout)
	if err == nil && !Fate(reply.Status).Stored() {
		err = fmt.Errorf("%s gave the unknown verdict %q", s.node, reply.Status)
	}
	took := time.Since(start)
	s.patience.observe(took, timeout, err)
	switch {
	case err == nil, overloaded(err) && !reply.Forwarded && s.streams():
		// Every other node would pass on this leader's refusal, after a new handshake.
		s.router.answered(s.node)
	case api.CodeOf(err) == "" && ctx.Err() == nil && (took >= timeout || neverSent(err)):
		// A connection that merely broke, such as an idle one, is no sign of a bad node.
		s.router.failed(s.node)
	}
	if reply.Forwarded || err != nil && !overloaded(err) {
		s.router.refresh()
	}
	return reply, err
}

// record adds an attempt's result. Once an attempt may have been saved, only a
// verdict, or a refusal that every attempt would have met, removes the doubt.
func (o *Outcome) record(reply wire.Reply, err error) {
	o.Attempts++
	o.Err = err
	switch code := api.CodeOf(err); {
	case err == nil:
		o.Fate, o.ClosedBefore = Fate(reply.Status), optionalTime(reply.ClosedBefore)
	case code == api.CodeOverloaded:
		o.Overloads++
	case code == api.CodeInvalid || code == api.CodeTooLarge || code == api.CodeConflict:
		o.Fate = Refused
	case retryable(err) && !neverSent(err):
		o.Fate = Unknown
	}
}

// An unsent error ended an attempt before any of the batch had left.
type unsent struct{ error }

func (u unsent) Unwrap() error { return u.error }

func neverSent(err error) bool {
	_, early := errors.AsType[unsent](err)
	op, ok := errors.AsType[*net.OpError](err)
	return early || ok && op.Op == "dial"
}

// advanceClock moves the batch's clock on by the time since stamped, and returns
// the time now. This keeps the sender's own clock, right or wrong, in the batch.
func advanceClock(batch []byte, stamped time.Time) time.Time {
	now := time.Now()
	if parsed, err := wire.Parse(batch); err == nil && parsed.Clock != 0 {
		wire.Restamp(batch, parsed.CompleteBefore, parsed.Clock+int64(now.Sub(stamped)))
	}
	return now
}
