package outage

import "slices"

// suspicious evidence is far enough short of conclusive to allow for what a screen leaves out.
const suspicious = 15

// A Screen tells, at a small part of the cost, that [Step] would open no outage in some windows that are not final. It keeps an
// upper bound on the evidence of each path and of their sum, at the usual shares of one State. It is never changed.
type Screen struct {
	lanes [Unrelayed]struct {
		paths []float32
		sum   float32
	}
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
		if l.Pool.Score > 0 {
			_, evidence := onset(summed(l.members(0), l.Pool.Since))
			bounds.sum = float32(evidence)
		}
	}
	return screen
}

// Step returns the screen after a window, or nil if that must be judged. The state is the one that the screen began with.
func (screen Screen) Step(s *State, w *Window) *Screen {
	if w.Finality == Final || s.GoesOn() || slices.ContainsFunc(w.OpenPorts, func(port uint16) bool { return !isIn(s.OpenPorts, port) }) {
		return nil
	}
	for kind, signal := range w.signals() {
		j, bounds := judging{kind: Kind(kind), w: w, openPorts: s.OpenPorts}, &screen.lanes[kind]
		paths, all, usual := s.Lanes[kind].Paths, Count{}, 0.0
		if len(signal.Rows) > 0 {
			bounds.paths = slices.Clone(bounds.paths)
		}
		at := 0
		for rows := range byPath(signal.Rows) {
			for at < len(paths) && paths[at].Compare(rows[0].Path) < 0 {
				at++
			}
			known, c := at < len(paths) && paths[at].Path == rows[0].Path, Count{}
			for i := range rows {
				c = c.plus(j.part(&rows[i], known))
			}
			switch {
			case c.Calls == 0 || !known && w.Finality == Open:
				continue
			case !known:
				return nil
			}
			own := paths[at].usual()
			if bounds.paths[at] = raised(bounds.paths[at], c, own); bounds.paths[at] >= suspicious {
				return nil
			}
			all, usual = all.plus(c), usual+own*float64(c.Calls)
		}
		if all.Calls > 0 {
			if bounds.sum = raised(bounds.sum, all, usual/float64(all.Calls)); bounds.sum >= suspicious {
				return nil
			}
		}
	}
	return &screen
}

// raised returns a bound after one more window. No share that is an outage's fits that window better than the one taken here.
func raised(bound float32, c Count, usual float64) float32 {
	if bound == 0 && c.share() <= breakEven*usual {
		return 0
	}
	return max(0, bound+float32(favours(c, max(c.share(), minRise*usual), usual)))
}
