package clock

import "time"

// A Witness notices when the cluster's clock loses time, as it does if most voters are suspended and resume
// without setting their clocks. It goes by how long this node has run, which no setting or leap of a clock changes.
//
// Invariant: one wrong clock can't raise the doubt, not even this node's, since it does not move the median.
type Witness struct {
	// agreed is the last time that the cluster's clock, this node's and a peer's all gave. The node had then run for ran.
	agreed time.Time
	ran    time.Duration

	fell, caughtUp bool
}

// Note takes three clocks of one moment, and how long this node has run by its count of ticks.
func (w *Witness) Note(cluster, own, peer time.Time, ran time.Duration) {
	ahead := own.Sub(cluster)
	if ahead.Abs() <= Agreement && peer.Sub(cluster).Abs() <= Agreement {
		w.agreed, w.ran = cluster, ran
	}
	// The ticks may drift, and either reading of the cluster's clock may be off by Agreement.
	least := w.agreed.Add((ran-w.ran)/10*9 - 2*Agreement)
	w.caughtUp = ahead <= Agreement
	w.fell = !w.caughtUp && (w.fell || cluster.Before(least))
}

// Doubts reports whether the cluster's clock has lost time, and is still behind this node's. Recorded is
// what the roster has of that, which outlasts a restart.
func (w *Witness) Doubts(recorded bool) bool { return !w.caughtUp && (w.fell || recorded) }
