// Package impair makes one process slow or half-connected, from outside it. The benchmark and the
// fault test use it, and it knows nothing of what the process does.
//
// A starved CPU needs only signals. The rest needs root on Linux, iproute2, nftables, loop devices
// and the first version of cgroups, and touches only what this package has made.
package impair

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// A Target is a process and what it stands on.
type Target struct {
	PID  int
	Disk *Disk
	// Host is where it runs, and Peer is at the other end of the link that is cut.
	Host, Peer *Host
}

// A Part is what a kind of impairment acts on.
type Part int

// Only OnCPU works without a Disk or a Host.
const (
	OnCPU Part = iota
	OnDisk
	OnNetwork
	OnLink
)

// A Kind is one way to impair a target.
type Kind struct {
	Name  string
	On    Part
	begin func(Target) (end func() error, err error)
}

// Kinds lists them all.
var Kinds = []Kind{
	{"disk-10mib", OnDisk, func(t Target) (func() error, error) { return t.Disk.Throttle(t.PID, Bytes, 10<<20) }},
	{"disk-10iops", OnDisk, func(t Target) (func() error, error) { return t.Disk.Throttle(t.PID, Operations, 10) }},
	{"disk-hung", OnDisk, func(t Target) (func() error, error) { return t.Disk.Throttle(t.PID, Bytes, 2) }},
	{"cpu-5", OnCPU, func(t Target) (func() error, error) { return Starve(t.PID, 5) }},
	{"cpu-25", OnCPU, func(t Target) (func() error, error) { return Starve(t.PID, 25) }},
	{"delay", OnNetwork, func(t Target) (func() error, error) { return t.Host.Delay(700 * time.Millisecond) }},
	{"loss", OnNetwork, func(t Target) (func() error, error) { return t.Host.Heal, t.Host.Lose(5) }},
	{"link", OnLink, func(t Target) (func() error, error) {
		return func() error { return errors.Join(t.Host.Heal(), t.Peer.Heal()) }, errors.Join(t.Host.Ignore(t.Peer), t.Peer.Ignore(t.Host))
	}},
	{"link-in", OnLink, func(t Target) (func() error, error) { return t.Host.Heal, t.Host.Ignore(t.Peer) }},
	{"link-out", OnLink, func(t Target) (func() error, error) { return t.Peer.Heal, t.Peer.Ignore(t.Host) }},
}

// Named finds a kind.
func Named(name string) (Kind, bool) {
	i := slices.IndexFunc(Kinds, func(k Kind) bool { return k.Name == name })
	if i < 0 {
		return Kind{}, false
	}
	return Kinds[i], true
}

// Hold impairs the target until ctx ends. Unless flap is 0, the impairment comes and goes, for that long each time.
func (k Kind) Hold(ctx context.Context, t Target, flap time.Duration) error {
	var turns <-chan time.Time
	if flap > 0 {
		ticker := time.NewTicker(flap)
		defer ticker.Stop()
		turns = ticker.C
	}
	awaitTurn := func() {
		select {
		case <-ctx.Done():
		case <-turns:
		}
	}
	for ctx.Err() == nil {
		end, err := k.begin(t)
		if err != nil {
			return fmt.Errorf("begin %s: %w", k.Name, err)
		}
		awaitTurn()
		if err := end(); err != nil {
			return fmt.Errorf("end %s: %w", k.Name, err)
		}
		awaitTurn()
	}
	return nil
}

// shell runs a script with $1, $2 and so on set to args.
func shell(script string, args ...string) (string, error) {
	out, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s, with %q: %w: %s", script, args, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

func run(script string, args ...string) error {
	_, err := shell(script, args...)
	return err
}
