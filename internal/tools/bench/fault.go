package bench

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

// The kinds of fault.
const (
	Kill  = "kill"
	Pause = "pause"
)

// recoveryLimit is how long a cluster may take to be healthy once its node is back.
const recoveryLimit = 5 * time.Minute

// A Fault takes one node away for a while. The times count from the plan's start.
type Fault struct {
	Kind  string        `json:"kind"`
	Node  int           `json:"node"`
	At    time.Duration `json:"at"`
	Until time.Duration `json:"until"`
	// Recovery is how long after Until the cluster was healthy again.
	Recovery time.Duration `json:"recovery"`
}

func (f Fault) check(nodes int, duration time.Duration) error {
	switch {
	case f.Kind == "":
		return nil
	case f.Kind != Kill && f.Kind != Pause:
		return fmt.Errorf("fault %q is not kill or pause", f.Kind)
	case f.Node < 0 || f.Node >= nodes:
		return fmt.Errorf("the fault's node must be from 0 to %d", nodes-1)
	case f.At < 0 || f.Until <= f.At || f.Until > duration:
		return fmt.Errorf("the fault must begin, and then end, within the run's %v", duration)
	}
	return nil
}

// injectFault plays the rig's fault, and returns once the cluster is healthy again.
func (r *run) injectFault(ctx context.Context) error {
	f := r.Local.Fault
	if !wait.Until(ctx, r.Plan.Start.Add(f.At)) {
		return ctx.Err()
	}
	r.logf("%s node %d", f.Kind, f.Node)
	leave := func() error { return r.rig.Kill(f.Node) }
	comeBack := func() error { return r.rig.Start(f.Node) }
	if f.Kind == Pause {
		leave = func() error { return r.rig.Signal(f.Node, syscall.SIGSTOP) }
		comeBack = func() error { return r.rig.Signal(f.Node, syscall.SIGCONT) }
	}
	r.meter.read(ctx) // A killed process takes its accounts with it.
	r.away.Store(true)
	if err := leave(); err != nil {
		return err
	}
	if !wait.Until(ctx, r.Plan.Start.Add(f.Until)) {
		return ctx.Err()
	}
	r.logf("bring node %d back", f.Node)
	if err := comeBack(); err != nil {
		return err
	}
	r.away.Store(false)
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := r.rig.WaitHealthy(ctx); err != nil {
		return err
	}
	f.Recovery = time.Since(r.Plan.Start.Add(f.Until))
	r.observed.Fault = &f
	return nil
}

// guardNodes stops the run if a node exits that no fault was aimed at.
func (r *run) guardNodes(ctx context.Context, stop context.CancelCauseFunc) {
	for wait.For(ctx, time.Second) {
		for node := range r.rig.Nodes() {
			excused := func() bool { return r.away.Load() && node == r.Local.Fault.Node }
			if excused() {
				continue
			}
			if _, running := r.rig.PID(node); !running && !excused() {
				stop(fmt.Errorf("node %d has exited; its log ends with:\n%s", node, r.rig.LogTail(node)))
			}
		}
	}
}
