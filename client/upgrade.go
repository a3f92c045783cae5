package client

import (
	"context"

	"github.com/leasemap/leasemap/api"
)

// Finalize raises the cluster's version, for good.
func (c *Client) Finalize(ctx context.Context, upgrade api.Upgrade) error {
	if err := c.ticket(ctx, api.TicketRequest{Upgrade: &upgrade}, &upgrade.Ticket); err != nil {
		return err
	}
	return c.Post(ctx, api.UpgradePath, upgrade, nil)
}
