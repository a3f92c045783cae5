package client

import (
	"context"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// Forwards asks where other machines' published ports have led.
func (p *Probe) Forwards(ctx context.Context, q *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return p.outbox.client.Forwards(ctx, p.cfg.Source, q)
}

// Forwards is [Probe.Forwards] for a source. It tries first the node that takes that source's
// batches, so a fleet's queries are spread as those are.
func (c *Client) Forwards(ctx context.Context, source string, q *api.ForwardsQuery) (answer api.ForwardsAnswer, _ error) {
	r, err := jsonRequest(api.ForwardsPath, q)
	if err != nil {
		return answer, err
	}
	nodes := c.router.inOrder()
	if i := slices.Index(nodes, c.router.forSlot(wire.Slot(source), "", "", "")); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	err = c.askInTurn(ctx, nodes, r, &answer)
	return answer, err
}
