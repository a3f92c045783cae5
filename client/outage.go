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
