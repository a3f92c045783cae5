package outage

import "slices"

// suspicious evidence is far enough short of conclusive to allow for what a screen leaves out.
const suspicious = 15

// A Screen tells, at a small part of the cost, that [Step] would open no outage in some windows that are not final. It keeps an
// upper bound on the evidence of each path and of their sum, at the usual shares of one State. It is never changed.
type Screen struct{ lanes [Unrelayed]bounds }

// bounds has those of a lane. Paths is beside the lane's own.
type bounds struct {
	paths []float32
	sums  [pools]float32
}

// Screen returns that of a state.
func (s *State) Screen() *Screen {
	screen := new(Screen)
	for kind := range s.Lanes {
		l, bounds := &s.Lanes[kind], &screen.lanes[kind]
		bounds.paths = make([]float32, len(l.Paths))
		for i := range l.Paths {
			_, evidence := onset(l.Paths[i].Cells, l.Paths[i].usual())
			bounds.paths[i] = float32(evidence)
		}
		for which, pool := range l.Pools {
			if pool.Score > 0 {
				_, evidence := onset(summed(l.pooled(which), pool.Since))
				bounds.sums[which] = float32(evidence)
			}
		}
	}
	return screen
}

// Step returns the screen after a window, or nil if that must be judged. The state is the one that the screen began with.
func (screen Screen) Step(s *State, w *Window) *Screen {
	if w.Finality == Final || s.GoesOn() || s.presumedOpen(w) != nil || slices.ContainsFunc(w.OpenPorts, func(port uint16) bool { return !isIn(s.OpenPorts, port) }) {
		return nil
	}
	for kind, signal := range w.signals() {
		j := judging{lane: s.Lanes[kind], kind: Kind(kind), w: w, signal: signal, openPorts: s.OpenPorts}
		if len(signal.Rows) > 0 && !screen.lanes[kind].step(&j) {
			return nil
		}
	}
	return &screen
}

// step reports whether the bounds stay low after a window.
func (b *bounds) step(j *judging) bool {
	var (
		sums   [pools]Count
		usuals [pools]float64
		at     int
	)
	b.paths = slices.Clone(b.paths)
	for rows := range byPath(j.signal.Rows) {
		for at < len(j.Paths) && j.Paths[at].Compare(rows[0].Path) < 0 {
			at++
		}
		known, c := at < len(j.Paths) && j.Paths[at].Path == rows[0].Path, Count{}
		for i := range rows {
			c = c.plus(j.part(&rows[i], known))
		}
		switch {
		case c.Calls == 0 || !known && j.w.Finality == Open:
			continue
		case !known:
			return false
		}
		usual := j.Paths[at].usual()
		if b.paths[at] = raised(b.paths[at], c, usual); b.paths[at] >= suspicious {
			return false
		}
		for which := range pools {
			if which == allPaths || c.Calls <= quietCalls {
				sums[which], usuals[which] = sums[which].plus(c), usuals[which]+usual*float64(c.Calls)
			}
		}
	}
	for which, c := range sums {
		if c.Calls > 0 {
			b.sums[which] = raised(b.sums[which], c, usuals[which]/float64(c.Calls))
		}
	}
	return slices.Max(b.sums[:]) < suspicious
}

// raised returns a bound after one more window. No share that is an outage's fits that window better than the one taken here.
func raised(bound float32, c Count, usual float64) float32 {
	if bound == 0 && c.share() <= breakEven*usual {
		return 0
	}
	return max(0, bound+float32(favours(c, max(c.share(), minRise*usual), usual)))
}
