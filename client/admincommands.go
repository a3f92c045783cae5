package client

import (
	"context"
	"errors"
	"time"

	"github.com/leasemap/leasemap/api"
)

// ticket gets an admin command's ticket, unless it has one. With it, the copy that waits at a slow
// node can't take effect after the copy that went to the next.
func (c *Client) ticket(ctx context.Context, r api.TicketRequest, into *string) error {
	if *into != "" {
		return nil
	}
	var answer api.TicketAnswer
	err := c.Post(ctx, api.TicketsPath, r, &answer)
	*into = answer.Ticket
	return err
}

// A slot moves in well under slotMoveTries × slotMoveWait.
const (
	slotMoveTries = 50
	slotMoveWait  = 200 * time.Millisecond
)

// ChangeSource declares or retires a source. It takes effect at most once.
func (c *Client) ChangeSource(ctx context.Context, change api.SourceChange) error {
	for try, given := 1, change.Ticket != ""; ; try++ {
		if err := c.ticket(ctx, api.TicketRequest{Source: &change}, &change.Ticket); err != nil {
			return err
		}
		err := c.Post(ctx, "/v1/sources", change, nil)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || !refusal.TicketSpent || given || try == slotMoveTries {
			return err
		}
		change.Ticket = ""
		select {
		case <-ctx.Done():
			return err
		case <-time.After(slotMoveWait):
		}
	}
}

// ExpectedFailures lists the failures that have been declared harmless.
func (c *Client) ExpectedFailures(ctx context.Context) (answer api.ExpectedFailuresAnswer, err error) {
	err = c.Get(ctx, api.ExpectedFailuresPath, nil, &answer)
	return answer, err
}

// ChangeExpectedFailure adds or removes one. It needs the admin token, and takes effect at most once.
func (c *Client) ChangeExpectedFailure(ctx context.Context, change api.ExpectedFailureChange) error {
	if err := c.ticket(ctx, api.TicketRequest{Expected: &change}, &change.Ticket); err != nil {
		return err
	}
	return c.Post(ctx, api.ExpectedFailuresPath, change, nil)
}

// ChangeNode drains or removes a node, or overrides its wait for its peers. It takes effect at
// most once. An override goes to the first of the configured nodes and to no other, so that
// must be the node that it names.
func (c *Client) ChangeNode(ctx context.Context, change api.NodeChange) error {
	const path = "/v1/nodes"
	if change.Action == api.Override {
		r, err := jsonRequest(path, change)
		if err == nil {
			_, _, err = c.roundTrip(ctx, c.http, c.router.seeds[0], r)
		}
		return err
	}
	if err := c.ticket(ctx, api.TicketRequest{Node: &change}, &change.Ticket); err != nil {
		return err
	}
	return c.Post(ctx, path, change, nil)
}
