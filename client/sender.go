package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// offerWait is how long Offer waits for credit.
const offerWait = time.Second

// A link carries batches to one node at a time. It is safe for concurrent use.
type link interface {
	// exchange makes one attempt. A refusal by the node is an *api.Error.
	exchange(ctx context.Context, t try) (wire.Reply, error)
	// probed makes one attempt to have node answer an encoded wire.ProbedQuery.
	probed(ctx context.Context, node string, query []byte) (api.ProbedAnswer, error)
	// standbyNode returns a node that it can turn to without connecting, or "".
	standbyNode() string
	// justLost returns the node of a connection that has ended while it was in use, or "".
	justLost() string
	// prepare reports whether to move to node now. If not, it makes node its standby.
	prepare(node string) bool
	close()
}

// A try is one attempt to send a batch.
type try struct {
	wire.Claim
	node string
	// batch is called once the node has room. If it gives nil, the try ends with errNoBatch.
	batch func() []byte
	// timeout is for the answer to a small request. GiveUp, if set, ends the wait for credit.
	timeout time.Duration
	giveUp  time.Time
	// patience is the sender's as the try began.
	patience patience
}

var errNoBatch = errors.New("there is no batch to send")

func (t try) timeoutFor(batch []byte) time.Duration {
	return t.timeout + t.patience.transferTime(len(batch))
}

// A Sender sends the ready-encoded batches of one source, on a connection of its own. It is
// safe for concurrent use, and has in flight at once all the batches that the cluster has
// room for, up to [wire.MaxInFlight] of each kind.
type Sender struct {
	router *router
	slot   int
	link   link

	mu       sync.Mutex
	node     string
	patience patience
	// failedQuery is the node that failed the last query. The next may come after the router has forgiven it.
	failedQuery string
}

// NewSender returns a sender for the batches of a source.
func (c *Client) NewSender(source string) *Sender {
	s := &Sender{router: c.router, slot: wire.Slot(source)}
	if c.transport == Stream {
		s.link = &streamLink{client: c, slot: s.slot, users: map[*stream]int{}}
	} else {
		s.link = newHTTPLink(c)
	}
	return s
}

// Close closes the sender's connection.
func (s *Sender) Close() { s.link.close() }

// Send sends a batch made by [wire.Encoder] until the cluster stores it or firmly
// refuses it, or ctx ends. Before each retry, and after a wait for credit, it moves
// the batch's clock on, in place, by the time that has passed.
func (s *Sender) Send(ctx context.Context, batch []byte) Outcome {
	outcome := Outcome{Fate: Refused}
	s.send(ctx, errandFor(batch), &outcome)
	return outcome
}

// SendNext is like Send, but calls next for the batch only once the cluster has room for one
// that fits the claim. So the caller can choose its newest. If next returns nil, so that
// nothing is sent, the outcome is Refused with no error.
func (s *Sender) SendNext(ctx context.Context, claim wire.Claim, next func() []byte) Outcome {
	outcome := Outcome{Fate: Refused}
	s.send(ctx, errand{Claim: claim, next: next}, &outcome)
	return outcome
}

// Offer is like Send, but takes a 429, or a second without credit, as the last word unless
// an earlier attempt may have been saved. It is for callers that must hold their rate.
func (s *Sender) Offer(ctx context.Context, batch []byte) Outcome {
	outcome, e := Outcome{Fate: Refused}, errandFor(batch)
	e.giveUp = time.Now().Add(offerWait)
	e.again = func(err error) bool { return !overloaded(err) || outcome.Fate == Unknown }
	s.send(ctx, e, &outcome)
	return outcome
}

// An errand is all the attempts to send one batch.
type errand struct {
	wire.Claim
	// next chooses the batch, unless that is set. Its clock was read at stamped.
	next    func() []byte
	batch   []byte
	stamped time.Time
	tried   bool
	// again, if set, is asked after each failure that a retry could cure whether to make one.
	again  func(error) bool
	giveUp time.Time
}

func errandFor(batch []byte) errand {
	now := time.Now()
	parsed, _ := wire.Parse(batch) // The node will say what is wrong with it.
	if batch == nil {
		batch = []byte{}
	}
	claim := wire.Claim{Kind: wire.KindOf(&parsed, now.UnixNano()), Bytes: len(batch), Earliest: parsed.Earliest}
	return errand{Claim: claim, batch: batch, stamped: now}
}

// ready returns the batch as it is to leave now.
func (e *errand) ready() []byte {
	switch {
	case e.batch == nil:
		e.batch, e.stamped = e.next(), time.Now()
		if parsed, err := wire.Parse(e.batch); err == nil {
			e.Earliest = parsed.Earliest // A retry asks for this batch, whichever was first in line.
		}
	case e.tried || time.Since(e.stamped) > minPatience/4:
		e.stamped = advanceClock(e.batch, e.stamped)
	}
	return e.batch
}

// send adds an errand's attempts to outcome.
func (s *Sender) send(ctx context.Context, e errand, outcome *Outcome) {
	if outcome.Err = context.Cause(ctx); outcome.Err != nil {
		return
	}
	s.router.awaitFirst(ctx)
	var refused refusals
	for failures, avoid := 1, ""; ; failures++ {
		node, reply, err := s.attempt(ctx, &e, avoid)
		if errors.Is(err, errNoBatch) {
			outcome.Err = nil
			return
		}
		last := outcome.Err
		if outcome.record(reply, err); err != nil && ctx.Err() != nil {
			outcome.Err = gaveUp(ctx, last)
			return
		}
		if err == nil || refused.firm(err) || e.again != nil && !e.again(err) {
			return
		}
		alive := s.router.isAlive(node)
		if !pause(ctx, failures, err) {
			outcome.Err = gaveUp(ctx, err)
			return
		}
		// Going round an overloaded leader only adds a hop, so that is tried seldom.
		if avoid = node; overloaded(err) && (failures%3 != 0 || alive) {
			avoid = ""
		}
		if e.tried = true; outcome.Fate == Unknown {
			e.giveUp = time.Time{}
		}
	}
}

// chooseLocked returns the node for the next attempt.
func (s *Sender) chooseLocked(avoid string) string {
	avoid = cmp.Or(avoid, s.link.justLost())
	// A sender that need not move stays until it is connected, in case the other node is slow.
	next := s.router.forSlot(s.slot, s.node, s.link.standbyNode(), avoid)
	if next == s.node || !s.router.isUsable(s.node, avoid) || s.link.prepare(next) {
		s.node = next
	}
	return s.node
}

func (s *Sender) attempt(ctx context.Context, e *errand, avoid string) (node string, _ wire.Reply, _ error) {
	s.mu.Lock()
	t := try{Claim: e.Claim, node: s.chooseLocked(avoid), timeout: s.patience.timeout(0), giveUp: e.giveUp, patience: s.patience}
	s.mu.Unlock()
	start := time.Now()
	t.batch = func() []byte {
		batch := e.ready()
		if s.router.clockIsSlow() {
			wire.SetClockSlow(batch)
		}
		start = time.Now() // The wait for credit says nothing of how long answers take.
		return batch
	}
	reply, err := s.link.exchange(ctx, t)
	if errors.Is(err, errNoBatch) || errors.Is(err, errNoCredit) {
		return t.node, reply, err
	}
	if err == nil && !Fate(reply.Status).Stored() {
		err = fmt.Errorf("%s gave the unknown verdict %q", t.node, reply.Status)
	}
	took, timeout := time.Since(start), t.timeoutFor(e.batch)
	s.mu.Lock()
	s.patience.observe(took, timeout, err)
	s.mu.Unlock()
	switch {
	case err == nil:
		s.router.answered(t.node)
	case api.CodeOf(err) == "" && ctx.Err() == nil && (took >= timeout || neverSent(err)):
		// A connection that merely broke, such as an idle one, is no sign of a bad node.
		s.router.failed(t.node)
	}
	if reply.Forwarded || err != nil && !overloaded(err) {
		s.router.refresh()
	}
	return t.node, reply, err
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
