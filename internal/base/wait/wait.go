// Package wait sleeps for as long as a context lasts.
package wait

import (
	"context"
	"time"
)

// For returns true after d, or false as soon as ctx ends.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Until returns true at t, or false as soon as ctx ends.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }
