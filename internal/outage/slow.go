package outage

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file decides which requests are slow. The detector of that kind then judges them as it does any bad calls.
//
// Invariant: only final windows change a path's bar, and none in which it is in a slow outage or may be at the start of one.
// A hundredth of a path's requests moves its 99th percentile, so they count as usual only an hour later: no slow decay raises its own bar.

const (
	// A path with under knownFrom usual requests is new. A run of slow ones that would be conclusive is then no rarer
	// than by chance among all its requests, so it can be the victim of an outage, but can't start or prolong one.
	knownFrom = hop.KnownFrom
	// One request among strayAmong may be a stray.
	strayAmong = 10
	// The first learnedFrom count at once.
	learnedFrom = 1000
)

// Timed has the durations of a path's requests in one window. Errors are judged as such, and are not among them.
type Timed struct {
	Path
	api.Durations
	Sampled bool
}

// A histogram is an api.Durations in half the room.
type histogram [api.DurationBuckets]float32

func (h *histogram) durations() (d api.Durations, total int64) {
	for i, n := range h {
		d[i] = int64(n + 0.5)
		total += d[i]
	}
	return d, total
}

// A pace has how long a path's requests usually take.
type pace struct {
	_ struct{} `cbor:",toarray"`
	Path
	// Newer has those since the window Turned, and Older those of the hour before. Neither is usual yet.
	Usual, Older, Newer histogram
	Turned, Last        hop.Window
}

func (s *State) paceOf(p Path) *pace {
	if i, found := slices.BinarySearchFunc(s.Paces, p, func(own pace, p Path) int { return own.Compare(p) }); found {
		return &s.Paces[i]
	}
	return new(pace)
}

// bar returns the path's, and how many requests it rests on. A service's setting needs none.
func (p *pace) bar(setting hop.Bar) (_ hop.Bar, from int64) {
	if setting != 0 {
		return setting, knownFrom
	}
	usual, n := p.Usual.durations()
	return hop.UsualBar(&usual), n
}

// victimBar is bar for a service whose other requests are slow. One stray among a path's few is then not taken for its habit.
func (p *pace) victimBar(setting hop.Bar) hop.Bar {
	if setting != 0 {
		return setting
	}
	usual, n := p.Usual.durations()
	for bucket := len(usual) - 1; bucket > 0 && n >= strayAmong && n < 2*knownFrom; bucket-- {
		if usual[bucket] > 0 {
			usual[bucket]--
			break
		}
	}
	return hop.UsualBar(&usual)
}

// withSlow returns a window whose Slow signal has its Timed requests. Known sums those of the paths that are not new.
func (s *State) withSlow(w *Window) (_ *Window, known Count) {
	if len(w.Timed) == 0 {
		return w, known
	}
	rows, bases := make([]Row, len(w.Timed)), make([]int64, len(w.Timed))
	for i := range w.Timed {
		t := &w.Timed[i]
		bar, from := s.paceOf(t.Path).bar(w.SlowAfter)
		if rows[i], bases[i] = (Row{Path: t.Path, Sampled: t.Sampled, Count: Count{t.Durations[0] + t.Over(0), bar.Slow(&t.Durations)}}), from; from >= knownFrom {
			known = known.plus(rows[i].Count)
		}
	}
	timed, goesOn := *w, len(s.Lanes[Slow].Open) > 0
	slowed := goesOn && isSlowed(known) || excess(known, maxUsual) >= strong
	timed.Slow.Rows = rows[:0]
	for i, r := range rows {
		if slowed && bases[i] > 0 {
			r.Bad = s.paceOf(r.Path).victimBar(w.SlowAfter).Slow(&w.Timed[i].Durations)
		} else if bases[i] < knownFrom && (goesOn || r.Bad > 0) {
			continue
		}
		timed.Slow.Rows = append(timed.Slow.Rows, r)
	}
	return &timed, known
}

func isSlowed(c Count) bool { return c.share() >= minRise*maxUsual }

// learn takes in the durations of a final window that has been judged. Known is from withSlow.
func (s *State) learn(w *Window, known Count) {
	if w.Finality != Final || len(w.Timed)+len(s.Paces) == 0 {
		return
	}
	old, judged := s.Paces, &s.Lanes[Slow]
	s.Paces = make([]pace, 0, max(len(old), len(w.Timed)))
	for i := range w.Timed {
		t := &w.Timed[i]
		for len(old) > 0 && old[0].Compare(t.Path) < 0 {
			s.Paces, old = append(s.Paces, old[0]), old[1:]
		}
		p := pace{Path: t.Path, Turned: w.At}
		if len(old) > 0 && old[0].Path == t.Path {
			p, old = old[0], old[1:]
		}
		var own path
		if at, found := slices.BinarySearchFunc(judged.Paths, t.Path, func(p path, q Path) int { return p.Compare(q) }); found {
			own = judged.Paths[at]
		}
		_, from := p.bar(0)
		isNew := from < knownFrom
		if p.Last = w.At; own.Outage != 0 || isNew && (isSlowed(known) || len(judged.Open) > 0) {
			p.Older, p.Newer, p.Turned = histogram{}, histogram{}, w.At
		} else {
			p.add(&t.Durations, from, !isNew && sum(own.Cells).Bad > 0)
		}
		s.Paces = append(s.Paces, p)
	}
	s.Paces = slices.DeleteFunc(append(s.Paces, old...), func(p pace) bool { return w.At-p.Last > day })
}

// add takes in the durations of the window Last, given how many are usual so far. Suspect ones may be the start of an outage.
func (p *pace) add(d *api.Durations, usual int64, suspect bool) {
	for i, n := range d {
		p.Newer[i] += float32(n)
	}
	switch {
	case usual < learnedFrom && !suspect:
		for i := range p.Usual {
			p.Usual[i] += p.Older[i] + p.Newer[i]
		}
		p.Older, p.Newer, p.Turned = histogram{}, histogram{}, p.Last
	case p.Last-p.Turned >= hour:
		for i := range p.Usual {
			if usual > usualFrom {
				p.Usual[i] /= 2
			}
			p.Usual[i] += p.Older[i]
		}
		p.Older, p.Newer, p.Turned = p.Newer, histogram{}, p.Last
	}
}

// withBars gives the victims of slow outages their bars. It changes the outages.
func (s *State) withBars(outages []Outage) []Outage {
	for _, o := range outages {
		for i := 0; o.Kind == Slow && i < len(o.Victims); i++ {
			o.Victims[i].Bar = s.paceOf(o.Victims[i].Path).victimBar(s.SlowAfter)
		}
	}
	return outages
}
