package client

import (
	"context"
	"net/http"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// Probed makes one attempt to ask which addresses have a probe. It goes to the leader of the
// source's log if that is sound, so a fleet's queries are spread as its batches are.
func (c *Client) Probed(ctx context.Context, q *wire.ProbedQuery) (answer api.ProbedAnswer, err error) {
	c.router.awaitFirst(ctx)
	node := c.router.forSlot(wire.Slot(q.Source), "", "", "")
	body, err := c.ask(ctx, c.http, node, request{http.MethodPost, api.ProbedPath, wire.ProbedContentType, q.Append(nil)})
	if err == nil {
		err = decodeAnswer(body, &answer)
	}
	return answer, err
}
