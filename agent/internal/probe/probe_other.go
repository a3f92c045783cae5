//go:build !linux

package probe

import (
	"context"
	"errors"
	"time"
)

var errNotLinux = errors.New("the probe uses netfilter, so it runs only on Linux")

// A Probe watches a machine.
type Probe struct{ Since time.Time }

// Open fails, as only Linux has netfilter.
func Open(Config) (*Probe, error) { return nil, errNotLinux }

// Run fails as Open does.
func (*Probe) Run(context.Context, Sink, Board) error { return errNotLinux }

// Close does nothing.
func (*Probe) Close() error { return nil }
