package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/impair"
)

// The kinds of fault, beside those of package impair.
const (
	Kill  = "kill"
	Pause = "pause"
	// Restart kills one node, and restarts another while the first is gone.
	Restart = "restart"
	// Outside is a fault that someone else injects. Only its waits are judged.
	Outside = "outside"
)

// These aim a fault, in place of a node's number.
const (
	atControl = "control"
	atBusy    = "busy"
)

const (
	// recoveryLimit is how long a cluster may take to be healthy once its node is back.
	recoveryLimit = 5 * time.Minute
	goneFor       = 20 * time.Second

	newEdgeMostly, newEdgeAlways = 2 * time.Second, 5 * time.Second
	restartAlways                = 10 * time.Second
	correctionMostly             = 10 * time.Second
	// finalAlways is the default slack, and three windows.
	finalAlways = fleet.MaxLateness + 40*time.Second
)

// A Fault strikes one node for a while. The times count from the plan's start.
type Fault struct {
	Kind string `json:"kind"`
	// Aim is a node's number, "control" or "busy". Node is the one that it came to.
	Aim   string        `json:"aim"`
	Node  int           `json:"node"`
	At    time.Duration `json:"at"`
	Until time.Duration `json:"until"`
	// Flap, if set, makes an impairment come and go, for so long each time.
	Flap time.Duration `json:"flap,omitempty"`
	// Recovery is how long after Until the cluster was healthy again.
	Recovery time.Duration `json:"recovery"`
}

func (f Fault) check(nodes int, duration time.Duration) error {
	_, impairs := impair.Named(f.Kind)
	node, err := strconv.Atoi(f.Aim)
	switch {
	case f.Kind == "":
		return nil
	case !impairs && !slices.Contains([]string{Kill, Pause, Restart, Outside}, f.Kind):
		return fmt.Errorf("fault %q is not one of those that --help lists", f.Kind)
	case f.Aim != atControl && f.Aim != atBusy && (err != nil || node < 0 || node >= nodes):
		return fmt.Errorf("the fault's node must be from 0 to %d, control or busy", nodes-1)
	case f.At < 0 || f.Until <= f.At || f.Until > duration:
		return fmt.Errorf("the fault must begin, and then end, within the run's %v", duration)
	case f.Flap < 0 || f.Flap > 0 && !impairs:
		return fmt.Errorf("the fault %s can't come and go every %v", f.Kind, f.Flap)
	case f.Kind == Restart && f.Until < f.At+goneFor+restartAlways:
		return fmt.Errorf("the fault restart needs at least %v", goneFor+restartAlways)
	}
	return nil
}

func (f Fault) covers(into time.Duration) bool { return f.Kind != "" && into >= f.At && into < f.Until }

func (f Fault) String() string {
	if f.Kind == Outside {
		return fmt.Sprintf("from outside, from %v to %v", f.At, f.Until)
	}
	kind := f.Kind
	if f.Flap > 0 {
		kind += fmt.Sprint(" every other ", f.Flap)
	}
	return fmt.Sprintf("%s node %d from %v to %v; healthy %s later", kind, f.Node, f.At, f.Until, formatSeconds(f.Recovery.Seconds()))
}

// judge lists the bounds that the waits broke, in a run of some length.
func (f Fault) judge(waits Waits, duration time.Duration) (broken []string) {
	bound := func(what string, took, limit time.Duration) {
		if took > limit {
			broken = append(broken, fmt.Sprintf("%s took %s, over %v", what, formatSeconds(took.Seconds()), limit))
		}
	}
	switch edges := waits.NewEdgeInFault; f.Kind {
	case Restart:
		bound("a new edge", edges.Max, restartAlways)
	case Kill, Pause: // These may be so short that the 99th percentile is the failover.
		bound("a new edge", edges.Max, newEdgeAlways)
	default:
		bound("a new edge", edges.Max, newEdgeAlways)
		bound("new edges at p99", edges.Quantile(0.99), newEdgeMostly)
		bound("corrections at p99", waits.CorrectionInFault.Quantile(0.99), correctionMostly)
	}
	if bound("finality", waits.Finality.Max, finalAlways); waits.Finality.Count == 0 {
		bound("finality", duration-2*hop.WindowLength, finalAlways)
	}
	return broken
}

// injectFault plays the rig's fault, and returns once the cluster is healthy again.
func (r *run) injectFault(ctx context.Context) (err error) {
	f := r.Local.Fault
	if r.observed.Fault = &f; f.Kind == Outside || !wait.Until(ctx, r.Plan.Start.Add(f.At)) {
		return ctx.Err()
	}
	if f.Node, err = r.aim(ctx, f.Aim); err != nil {
		return err
	}
	r.logf("%s node %d", f.Kind, f.Node)
	r.meter.read(ctx) // A killed process takes its accounts with it.
	during, cancel := context.WithDeadline(ctx, r.Plan.Start.Add(f.Until))
	defer cancel()
	if err := r.hold(during, f); err != nil {
		return err
	}
	r.logf("the fault has ended")
	ctx, cancel = context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	err = r.rig.WaitHealthy(ctx)
	f.Recovery = time.Since(r.Plan.Start.Add(f.Until))
	return err
}

// aim finds the node that a fault is for.
func (r *run) aim(ctx context.Context, aim string) (int, error) {
	if node, err := strconv.Atoi(aim); err == nil {
		return node, nil
	}
	status, err := r.client.Status(ctx)
	if err != nil {
		return 0, err
	}
	for node, member := range r.rig.Members() {
		leads := func(kind string) bool {
			return slices.ContainsFunc(status.Groups, func(g api.GroupStatus) bool { return g.Leader == member.Name && strings.Contains(g.Name, kind) })
		}
		if leads("control") == (aim == atControl) && (aim == atControl || leads("shard") && leads("log")) {
			return node, nil
		}
	}
	return 0, fmt.Errorf("no node fits --fault-node %s", aim)
}

// hold keeps up a fault until ctx ends.
func (r *run) hold(ctx context.Context, f Fault) error {
	next := (f.Node + 1) % r.rig.Nodes()
	switch f.Kind {
	case Kill:
		return r.without(f.Node, func() error { <-ctx.Done(); return nil })
	case Pause:
		err := r.rig.Signal(f.Node, syscall.SIGSTOP)
		<-ctx.Done()
		return errors.Join(err, r.rig.Signal(f.Node, syscall.SIGCONT))
	case Restart:
		return r.without(next, func() error {
			wait.For(ctx, goneFor)
			r.meter.read(ctx)
			err := r.without(f.Node, func() error { return nil })
			<-ctx.Done()
			return err
		})
	}
	var target impair.Target
	if target.PID, _ = r.rig.PID(f.Node); target.PID == 0 {
		return fmt.Errorf("node %d is not running", f.Node)
	}
	if r.rig.disks != nil {
		target.Disk = r.rig.disks[f.Node]
	}
	if r.rig.hosts != nil {
		target.Host, target.Peer = r.rig.hosts[f.Node], r.rig.hosts[next]
	}
	kind, _ := impair.Named(f.Kind)
	return kind.Hold(ctx, target, f.Flap)
}

// without kills a node, and starts it again after do.
func (r *run) without(node int, do func() error) error {
	r.guarding.Lock()
	r.away.Store(node, true)
	r.guarding.Unlock()
	defer r.away.Delete(node)
	if err := r.rig.Kill(node); err != nil {
		return err
	}
	return errors.Join(do(), r.rig.Start(node))
}

// guardNodes stops the run if a node exits that no fault was aimed at.
func (r *run) guardNodes(ctx context.Context, stop context.CancelCauseFunc) {
	for wait.For(ctx, time.Second) {
		for node := range r.rig.Nodes() {
			r.guarding.Lock()
			_, away := r.away.Load(node)
			_, running := r.rig.PID(node)
			if r.guarding.Unlock(); !running && !away {
				stop(fmt.Errorf("node %d has exited; its log ends with:\n%s", node, r.rig.LogTail(node)))
			}
		}
	}
}
