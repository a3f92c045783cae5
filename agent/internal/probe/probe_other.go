//go:build !linux

package probe

import (
	"context"
	"errors"
	"syscall"
	"time"
)

var errNotLinux = errors.New("the probe uses netfilter, so it runs only on Linux")

// A Probe watches a machine.
type Probe struct{ Since time.Time }

// Open fails, as only Linux has netfilter.
func Open(Config) (*Probe, error) { return nil, errNotLinux }

// Run fails as Open does.
func (*Probe) Run(context.Context, Sink, Cluster) error { return errNotLinux }

// Control does nothing.
func (*OwnDials) Control(string, string, syscall.RawConn) error { return nil }

// Close does nothing.
func (*Probe) Close() error { return nil }

// Until returns no time.
func (*Probe) Until() time.Time { return time.Time{} }
