package client

import (
	"context"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// forwardsPatience is how long a node has to answer from memory, while there is another to ask.
const forwardsPatience = time.Second

// Forwards asks where other machines' published ports have led.
func (p *Probe) Forwards(ctx context.Context, q *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return p.outbox.client.Forwards(ctx, p.cfg.Source, q)
}

// Forwards is [Probe.Forwards] for a source. It tries first the node that takes that source's
// batches, so a fleet's queries are spread as those are.
func (c *Client) Forwards(ctx context.Context, source string, q *api.ForwardsQuery) (answer api.ForwardsAnswer, err error) {
	r, err := jsonRequest(api.ForwardsPath, q)
	if err != nil {
		return answer, err
	}
	nodes := c.router.inOrder()
	if i := slices.Index(nodes, c.router.forSlot(wire.Slot(source), "", "", "")); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	defer func() {
		if err == nil {
			c.callsPublished.Store(len(answer.Published) > 0)
		}
	}()
	if c.callsPublished.Load() {
		err = c.askInTurn(ctx, nodes, r, &answer)
		return answer, err
	}
	// Every probe asks as it starts, and most seldom do again. If each kept that connection, and
	// opened more while a node was slow, a fleet that starts together would use up the nodes' files.
	for i, node := range nodes {
		patience := forwardsPatience
		if i == len(nodes)-1 {
			patience = requestTimeout
		}
		try, cancel := context.WithTimeout(ctx, patience)
		var body []byte
		if body, err = c.ask(try, c.once, node, r); err == nil {
			err = decodeAnswer(body, &answer)
		}
		silent := err != nil && try.Err() != nil
		if cancel(); silent && ctx.Err() == nil {
			c.router.failed(node)
		} else if err == nil || ctx.Err() != nil || !retryable(err) {
			break
		}
	}
	return answer, err
}
