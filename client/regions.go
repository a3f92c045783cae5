package client

import (
	"context"
	"errors"

	"github.com/leasemap/leasemap/api"
)

// Regions lists the fleet's regions, as the first node to answer sees them.
func (c *Client) Regions(ctx context.Context) (api.RegionsAnswer, error) {
	return get[api.RegionsAnswer](ctx, c, api.RegionsPath, nil)
}

// ChangeRegion names the cluster as a region, or adds or retires another. It takes effect at most once.
func (c *Client) ChangeRegion(ctx context.Context, change api.RegionChange) error {
	err := c.ticket(ctx, api.TicketRequest{Region: &change}, &change.Ticket)
	// A node of 0.6.0 has no ticket for it. If the change itself is invalid, any node says so again.
	if refusal, ok := errors.AsType[*api.Error](err); err != nil && (!ok || refusal.Code != api.CodeInvalid) {
		return err
	}
	return c.Post(ctx, api.RegionsPath, change, nil)
}

// LeaseRecord returns a page of the owners and routes that the cluster went by in the query's range. After is
// empty for the first page, and then the last page's Next.
func (c *Client) LeaseRecord(ctx context.Context, q Query, after string) (api.LeaseRecord, error) {
	return get[api.LeaseRecord](ctx, c, api.LeaseRecordPath, q.with("after", after))
}
