package client

import (
	"context"

	"github.com/leasemap/leasemap/api"
)

// Failing returns the services that callers are failing to reach as the query's range ends, roots first.
func (c *Client) Failing(ctx context.Context, q Query) (api.FailingAnswer, error) {
	return get[api.FailingAnswer](ctx, c, "/v1/failing", q.Values())
}

// Path returns how q.Caller depends on q.Callee.
func (c *Client) Path(ctx context.Context, q Query) (api.PathAnswer, error) {
	return get[api.PathAnswer](ctx, c, "/v1/path", q.Values())
}

// Outages returns those that overlap the query's range. Its Callee picks their service, and its Caller one of their victims.
func (c *Client) Outages(ctx context.Context, q Query) (api.OutagesAnswer, error) {
	return get[api.OutagesAnswer](ctx, c, "/v1/outages", q.Values())
}

// Outage returns the outage with an id, or the one that has taken its place. Limit is as in a Query, and bounds its victims.
func (c *Client) Outage(ctx context.Context, id string, limit int) (api.OutagesAnswer, error) {
	v := Query{Limit: limit}.Values()
	v.Set("id", id)
	return get[api.OutagesAnswer](ctx, c, "/v1/outages", v)
}
