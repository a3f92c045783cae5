package clock

import "time"

// A Witness notices when the cluster's clock loses time, as it does if most voters are suspended and resume
// without setting their clocks. It goes by how long this node has run, which no setting or leap of a clock changes.
//
// Invariant: one wrong clock can't raise the doubt, not even this node's, since it does not move the median.
type Witness struct {
	// agreed is the last time that a peer's clock bore out the cluster's, while this node's was ahead of it by
	// skew, give or take Agreement. This node's then gave own, and it had run for ran.
	agreed, own time.Time
	skew, ran   time.Duration

	// level says that this node's clock is not ahead, and mended that it has seen a fall made good.
	fell, level, mended bool
	// inherited says that the doubt is from before this node's start, so that skew was never a sound one.
	inherited bool
	// booted is what this node's clock last made of the time at which it began to run.
	booted time.Time
}

// Note takes three clocks of one moment, and how long this node has run by its count of ticks.
func (w *Witness) Note(cluster, own, peer time.Time, ran time.Duration) {
	ahead, since := own.Sub(cluster), ran-w.ran
	// The ticks may drift, and either reading of the cluster's clock may be off by Agreement.
	lost := cluster.Before(w.agreed.Add(since/10*9 - 2*Agreement))
	booted := own.Add(-ran)
	if step := booted.Sub(w.booted); step < -Agreement { // Setting this clock back makes good nothing of the cluster's.
		w.skew += step
	}
	w.booted = booted
	caughtUp := ahead <= Agreement || ahead <= w.skew+Agreement && !lost
	w.level, w.mended = ahead <= Agreement, w.mended || w.fell && caughtUp
	if w.fell = !caughtUp && (w.fell || lost); w.fell || peer.Sub(cluster).Abs() > Agreement {
		return
	}
	switch {
	case ahead.Abs() <= Agreement:
		w.skew = 0
	case own.Sub(w.own.Add(since)).Abs() > Agreement: // This node has just started, or its clock was set.
		w.skew = ahead
	case (ahead - w.skew).Abs() > Agreement:
		return
	}
	w.agreed, w.own, w.ran = cluster, own, ran
}

// Doubts reports whether the cluster's clock has lost time, and is still behind this node's by more than before.
// Recorded is what the roster has of that, which outlasts a restart.
func (w *Witness) Doubts(recorded bool) bool {
	w.inherited = !w.level && (w.inherited || recorded && !w.fell && !w.mended)
	return w.fell || w.inherited
}
