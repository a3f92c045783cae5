package outage

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// maxLabels bounds an outage's tally of each level. A label that has most of the bad calls is never dropped.
	maxLabels = 16
	// maxKeptHits bounds the hits that a service keeps for an outage that has yet to be found.
	maxKeptHits = 1024
	// A service keeps the IPs of maxStrays usual bad calls of each kind, and takes straysAtOnce from a window. Under fewStrays may lean to a place by chance.
	maxStrays, straysAtOnce, fewStrays = 32, 4, 8
)

// A Hit has the bad calls of one signal to one IP in a window.
type Hit struct {
	_    struct{} `cbor:",toarray"`
	Kind Kind
	IP   hop.IPHash
	// Port is 0 for errors.
	Port uint16
	Bad  int64
}

// A Trace follows one service's bad calls to the workloads that they went to, beside its [State].
// The zero Trace knows nothing. It is never changed, and the codec package can store it. journal/causes.md has the reasons.
type Trace struct {
	// Kept has the latest windows with bad calls, as far back as an outage may yet turn out to have begun.
	Kept []struck  `cbor:",omitempty"`
	Open []tracing `cbor:",omitempty"`
	// Strays has where the latest bad calls outside outages went. Good ones are not counted by IP, so only these show where most calls go.
	Strays [Unrelayed][]stray `cbor:",omitzero"`
}

type stray struct {
	_  struct{} `cbor:",toarray"`
	IP hop.IPHash
	At hop.Window
}

// struck has one detector's calls of a window in which some were bad.
type struck struct {
	_    struct{} `cbor:",toarray"`
	Kind Kind
	At   hop.Window
	Count
	Hits []Hit
}

// A tracing follows one outage that goes on.
type tracing struct {
	Kind         Kind
	ID           int
	Since, Found hop.Window
	// It has taken in the windows from First to Through.
	First, Through, LastBad hop.Window
	Levels                  [levels]suspicion
	// Last is what the service's workloads had in common when it last had any.
	Last Site
}

// A suspicion has the evidence that an outage is confined to one label of a level. Invariant: a label is named at most once, and
// then stays until the other calls show an outage of their own. So the cause of an outage does not come and go.
type suspicion struct {
	// Bad has the bad calls by label, or only those of the one that is proven.
	Bad   map[string]int64 `cbor:",omitempty"`
	Named *Place           `cbor:",omitempty"`
	// Rest is a bound on the evidence that the other calls have an outage, and Spread is set once that is conclusive.
	Rest   float32 `cbor:",omitempty"`
	Spread bool    `cbor:",omitempty"`
}

func (u *suspicion) proven() bool { return u.Named != nil && !u.Named.Unproven }

// Step returns the trace after the window that took a service from one state to the next, and gives the ended outages their causes.
func (t Trace) Step(before, after *State, w *Window, hits []Hit, roster Roster, ended []Outage) Trace {
	t.Explain(ended)
	next := Trace{Strays: t.Strays}
	for kind := range Kind(len(after.Lanes)) {
		l := &after.Lanes[kind]
		if kind == ClosedPort || kind == Refused { // Those calls did not get as far as a workload that serves.
			continue
		}
		now := struck{Kind: kind, At: w.At, Count: l.Total.minus(before.Lanes[kind].Total)}
		if now.Bad == 0 && len(l.Open)+len(t.Kept) == 0 {
			continue
		}
		for _, h := range hits {
			if h.Kind == kind && (kind != FailedFlows || h.Port == 0 || isIn(after.OpenPorts, h.Port)) {
				now.Hits = append(now.Hits, h)
			}
		}
		kept := append(slices.DeleteFunc(slices.Clone(t.Kept), func(s struck) bool { return s.Kind != kind }), now)
		for i := range l.Open {
			next.Open = append(next.Open, t.follow(l, &l.Open[i], kept, w, roster))
		}
		since := l.suspectSince(w.At + 1)
		for _, s := range kept {
			if s.At < since && len(l.Open)+len(before.Lanes[kind].Open) == 0 && isUsual(s.Count, maxUsual) {
				next.Strays[kind] = s.sampled(next.Strays[kind])
			}
		}
		next.Kept = append(next.Kept, stillNeeded(kept, since)...)
	}
	return next
}

// sampled returns the latest of some strays, with an even sample of a window's.
func (s struck) sampled(strays []stray) []stray {
	var all int64
	for _, h := range s.Hits {
		all += h.Bad
	}
	n := min(all, straysAtOnce)
	if n == 0 {
		return strays
	}
	strays = append(make([]stray, 0, maxStrays), strays[max(0, len(strays)+int(n)-maxStrays):]...)
	at := int64(uint64(s.At) * 2654435761 % uint64(all)) // It counts n to a call.
	for _, h := range s.Hits {
		for at -= n * h.Bad; at < 0; at += all {
			strays = append(strays, stray{IP: h.IP, At: s.At})
		}
	}
	return strays
}

// suspectSince returns the first window before another at which a new outage is at all likely to have begun.
func (l *detector) suspectSince(since hop.Window) hop.Window {
	if slices.ContainsFunc(l.Open, func(o open) bool { return o.Floor > 0 || sum(o.Cells).share() < worseShare }) { // It may be split.
		since -= 2 * together
	}
	for _, p := range l.Pools {
		if p.Score > 0 {
			since = min(since, p.Since)
		}
	}
	for i := range l.Paths {
		if p := &l.Paths[i]; p.Outage == 0 && len(p.Cells) > 0 && p.Cells[0].At < since && excess(sum(p.Cells), p.usual()) >= slight {
			since = p.Cells[0].At
		}
	}
	return since
}

// stillNeeded returns the latest windows from one on that have bad calls, within the bounds.
func stillNeeded(kept []struck, since hop.Window) []struck {
	kept = slices.DeleteFunc(kept, func(s struck) bool { return s.At < since || s.Bad == 0 })
	first := len(kept)
	for hits := 0; first > 0 && len(kept)-first < maxCells; first-- {
		if hits += len(kept[first-1].Hits); hits > maxKeptHits {
			break
		}
	}
	return kept[first:]
}

// follow takes an outage's tracing through the windows that it lacks.
func (t Trace) follow(l *detector, o *open, kept []struck, w *Window, roster Roster) tracing {
	old := tracing{Since: o.Since, First: o.Since, Through: o.Since - 1}
	if i := slices.IndexFunc(t.Open, func(c tracing) bool { return c.Kind == o.Kind && c.ID == o.ID }); i >= 0 {
		old = t.Open[i]
	}
	c, now := old, kept[len(kept)-1].At
	c.Kind, c.ID, c.Since, c.Found, c.First, c.Through = o.Kind, o.ID, o.Since, o.Found, min(old.First, o.Since), now
	c.LastBad = o.lastBad()
	var latest *census
	usual := l.usualBeside(o, kept[len(kept)-1])
	for _, s := range kept {
		if s.At >= o.Since && (s.At < old.First || s.At > old.Through) && (s.Bad > 0 || s.At == now && old.Through < o.Found) {
			latest = c.takeCensus(roster, s.At)
			c.count(s, latest, usual)
		} else if s.At == now {
			c.weighRest(s.Count, nil, usual)
		}
	}
	if latest != nil {
		// The window before the outage's first may have its first few.
		latest.strays = slices.DeleteFunc(slices.Clone(t.Strays[kept[0].Kind]), func(s stray) bool { return s.At >= c.Since-1 })
		c.name(l.Total.minus(o.Before), usual, latest, roster)
	}
	for _, level := range [...]Level{Zone, Region} {
		c.noteWell(level, old.Levels[level].Named, kept[0].Kind, w, roster)
	}
	return c
}

// noteWell counts who is well in a level's place, as that is named and until the outage's first whole window. Later ones may have recovered.
func (c *tracing) noteWell(l Level, was *Place, kind Kind, w *Window, roster Roster) {
	if c.Levels[l].Named == nil {
		return
	}
	p := *c.Levels[l].Named
	switch isNew := was == nil || was.Name != p.Name; {
	case !isNew && (w.Partial || w.At > c.Found+1):
		p.Well = was.Well
	case w.Partial:
		p.Well = maxWell
	default:
		p.Well = roster.Well(w.At, kind, l, p.Name)
	}
	c.Levels[l].Named = &p
}

// usualBeside returns the share of the latest calls that would be bad without an outage. Hits have no caller, so they include those of the others.
func (l *detector) usualBeside(o *open, now struck) float64 {
	var others, all int64 = 0, 1
	for i := range l.Open {
		if other := &l.Open[i]; other != o && other.Since+together < o.Since {
			recent := from(other.Cells, now.At-together)
			if len(recent) > 0 {
				others, all = others+sum(recent).Bad, max(all, l.Total.minus(recent[0].Before).Calls)
			}
		}
	}
	return min(max(o.Usual, o.Floor)+float64(others)/float64(all), maxLevel/minRise)
}

// lastBad returns the latest window with a bad call that is not more likely a stray after the outage's end.
func (o *open) lastBad() hop.Window {
	if first, evidence := calm(o.Cells, o.Usual); evidence >= slight {
		return min(o.Last, o.Cells[first-1].At)
	}
	return o.Last
}

// count adds one window.
func (c *tracing) count(calls struck, s *census, usual float64) {
	bad := s.badAt(calls)
	c.weighRest(calls.Count, &bad, usual)
	for l := range c.Levels {
		if u := &c.Levels[l]; u.proven() {
			u.Bad = map[string]int64{u.Named.Name: u.Bad[u.Named.Name] + bad[l][u.Named.Name]}
		} else if !u.Spread {
			for label, n := range u.Bad {
				bad[l][label] += n
			}
			u.Bad = map[string]int64{}
			for _, label := range head(byCount(bad[l]), maxLabels) {
				u.Bad[label] = bad[l][label]
			}
		}
	}
}

func head[T any](list []T, n int) []T { return list[:min(n, len(list))] }

// byCount returns the labels, those with most first.
func byCount(bad map[string]int64) []string {
	return slices.SortedFunc(maps.Keys(bad), func(a, b string) int { return cmp.Or(cmp.Compare(bad[b], bad[a]), cmp.Compare(a, b)) })
}

// weighRest gives up each named label once the calls apart from its bad ones would page by themselves.
func (c *tracing) weighRest(calls Count, bad *[levels]map[string]int64, usual float64) {
	for l := range c.Levels {
		u, rest := &c.Levels[l], calls
		if u.Named == nil {
			continue
		}
		if bad != nil {
			n := bad[l][u.Named.Name]
			rest = rest.minus(Count{n, n})
		}
		if rest.Calls > 0 {
			u.Rest = raised(u.Rest, rest, max(usual, criticalShare/minRise))
		}
		if u.Rest >= conclusive {
			*u = suspicion{Spread: true}
		}
	}
}

// holder returns the label that may have an outage's bad calls beyond the usual share, or "", and whether
// the other calls are plainly usual. Common is the label of all workloads.
func (u *suspicion) holder(all Count, usual float64, common string) (label string, plainly bool) {
	switch top := head(byCount(u.Bad), 1); {
	case u.proven():
		return u.Named.Name, true
	case u.Spread:
	case all.Bad == 0: // A relay has stopped.
		return common, true
	case len(top) > 0:
		n := u.Bad[top[0]]
		if rest := all.minus(Count{n, n}); 2*n >= all.Bad && excess(rest, usual) < spared {
			return top[0], isUsual(rest, usual)
		}
	}
	return "", false
}

// name names each label that may hold an outage's bad calls, unless all calls of the fleet have it.
func (c *tracing) name(all Count, usual float64, s *census, roster Roster) {
	var holds, mayHold Site
	for l := range levels {
		var plainly bool
		if mayHold[l], plainly = c.Levels[l].holder(all, usual, s.common[l]); plainly {
			holds[l] = mayHold[l]
		}
	}
	for l := range levels {
		u := &c.Levels[l]
		if mayHold[l] == "" || u.proven() {
			continue
		}
		place := s.place(Place{Level: l, Name: mayHold[l], Unproven: holds[l] == ""}, holds, Count{all.Bad, u.Bad[mayHold[l]]})
		place.OneVersion = s.runsOnlyIn(place, holds[version])
		if place.Spared || l != version && roster.HasMany(l) {
			u.Named = &place
		}
	}
	for l := range levels {
		if u := &c.Levels[l]; u.proven() {
			place, n := *u.Named, u.Bad[u.Named.Name]
			rest := all.minus(Count{n, n})
			place.Mostly = rest.share() > usual && favours(rest, rest.share(), usual) >= slight
			u.Named = &place
		}
	}
}

// Explain gives their causes to some outages that went on after the trace's last window.
func (t Trace) Explain(outages []Outage) {
	for i := range outages {
		o := &outages[i]
		if at := slices.IndexFunc(t.Open, func(c tracing) bool { return c.Kind == o.Kind && c.Since == o.Since && c.Found == o.Found }); at >= 0 {
			o.Cause = t.Open[at].cause(o.Until)
		}
	}
}

// cause returns that of an outage which ends before a window, or goes on if that is 0.
func (c *tracing) cause(until hop.Window) (cause Cause) {
	for _, u := range c.Levels[:version] {
		if u.Named != nil && !strings.HasPrefix(u.Named.Name, unnamed) {
			cause.Places = append(cause.Places, *u.Named)
		}
	}
	if until == 0 && cause.Places != nil {
		cause.LastBad = c.LastBad
	}
	return cause
}
