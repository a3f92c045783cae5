package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// Probed is [Sender.Probed] on the probe's own connection.
func (p *Probe) Probed(ctx context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	o := p.outbox
	o.mu.Lock()
	if o.ctx.Err() != nil {
		o.mu.Unlock()
		return api.ProbedAnswer{}, ErrStopped
	}
	sender := o.senderLocked(p.cfg.Source)
	o.work.Add(1)
	o.mu.Unlock()
	defer o.work.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	return sender.Probed(ctx, q)
}

// Probed makes one attempt to ask which addresses have a probe. The query goes where the
// sender's batches do, on their connection, and waits for none of them.
func (s *Sender) Probed(ctx context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	s.router.awaitFirst(ctx)
	s.mu.Lock()
	node := s.chooseLocked(s.failedQuery)
	s.mu.Unlock()
	answer, err := s.link.probed(ctx, node, q.Append(nil))
	s.router.note(ctx, node, err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failedQuery = ""; err != nil && !overloaded(err) {
		s.failedQuery = node
	}
	return answer, err
}

// probed leaves the stream to its batches if ctx ends.
func (l *streamLink) probed(ctx context.Context, node string, query []byte) (none api.ProbedAnswer, _ error) {
	s := l.join(node, dialTimeout)
	defer l.leave(s)
	if err := s.awaitOpen(ctx); err != nil {
		return none, err
	}
	replies, err := s.send(ctx, wire.Query, query, dialTimeout+new(patience).transferTime(len(query)))
	if err != nil {
		return none, err
	}
	select {
	case <-ctx.Done():
		return none, fmt.Errorf("%s: %w", node, context.Cause(ctx))
	case reply, ok := <-replies:
		switch {
		case !ok:
			return none, s.failure()
		case reply.Err != nil:
			return none, reply.Err
		case reply.Answer == nil:
			return none, errors.New(node + " took the query for a batch")
		}
		return *reply.Answer, nil
	}
}

func (l *httpLink) probed(ctx context.Context, node string, query []byte) (answer api.ProbedAnswer, _ error) {
	body, _, err := l.client.roundTrip(ctx, l.http, node, request{http.MethodPost, api.ProbedPath, wire.ProbedContentType, query})
	if err == nil {
		err = decodeAnswer(body, &answer)
	}
	return answer, err
}
