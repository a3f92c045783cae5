//go:build !linux

package probe

import (
	"context"
	"errors"
)

// Run fails, as only Linux has conntrack.
func Run(context.Context, Config, Sink) error {
	return errors.New("the probe reads conntrack, so it runs only on Linux")
}
