package outage

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// spared evidence that a member's calls are usual, and not like those of the victims, keeps it from being one.
const spared = 2 * slight

// hurt has what a victim's cells no longer hold. It is never changed.
type hurt struct {
	Since hop.Window
	Count
	LastBad hop.Window `cbor:",omitempty"`
	Behind  []hit
}

// A hit has the calls of a path behind a relay. Until is the end of their last window if nearly all of the relay's went wrong in that, or else 0.
type hit struct {
	Entry
	Until hop.Window
	// Struck means that some of the relay's calls went wrong in one of their windows.
	Struck bool
	// Erred is the end of the last such window in which a log shows more errors of theirs than usual, or 0.
	Erred hop.Window
	// LastBad is the last such window.
	LastBad hop.Window `cbor:",omitempty"`
}

// erredFor is how many windows a client stays hit after its last errors, behind a relay that serves it.
const erredFor = 3

// setHurt makes a member a victim for good, and fixes its start.
func (p *path) setHurt(o *open) {
	if p.Hurt == nil {
		since := p.start(o)
		p.clear(len(p.Cells) - len(from(p.Cells, since)))
		p.Hurt = &hurt{Since: since}
	}
}

// start returns the outage's start, unless the path's own calls show a later one.
func (p *path) start(o *open) hop.Window {
	first, _ := onset(p.Cells, p.usual())
	wasWell := favours(sum(p.Cells[:first]), p.usual(), min(level(sum(p.Cells[first:]), p.usual()), o.level(p.usual()))) >= slight
	switch {
	case o.Rise.Length > sudden && p.Cleared < o.Since && o.Rise.explains(p.Cells, p.Cells[first].At) >= 0:
		return o.Since
	case wasWell:
		return p.Cells[first].At
	case p.Cells[0].Bad > 0 || p.Cleared >= o.Since:
		return p.Cells[0].At
	}
	return o.Since
}

// level returns the share of bad calls that a victim would have.
func (o *open) level(usual float64) float64 { return max(o.Level, level(sum(o.Cells), usual)) }

// fold keeps a member's cells within a number, but for those of its outage's stretch.
func (p *path) fold(o *open, keep int) {
	if keep = min(max(keep, len(from(p.Cells, o.Stretch[0].At))), maxCells); len(p.Cells) <= keep {
		return
	}
	if sum(p.Cells[:len(p.Cells)-keep]).Bad > 0 && !p.staysBystander(o) {
		p.setHurt(o)
	}
	n := max(0, len(p.Cells)-keep)
	if p.Hurt != nil && n > 0 {
		p.Hurt = p.Hurt.plus(p.Cells[:n])
		p.foldUntried(p.Cells[n-1].At + 1)
	}
	p.clear(n)
}

// foldUntried moves the untried calls before a window into a Hurt that is not yet shared.
func (p *path) foldUntried(until hop.Window) {
	h, rest := p.Hurt, []pastEntry(nil)
	h.Behind = slices.Clone(h.Behind)
	for _, e := range p.Untried {
		if calls := p.untried(e.Entry.Path, h.Since, until); calls > 0 {
			i, found := slices.BinarySearchFunc(h.Behind, e.Entry.Path, hit.Compare)
			if e.Entry.Calls = 0; !found {
				h.Behind = slices.Insert(h.Behind, i, hit{Entry: e.Entry})
			}
			h.Behind[i].Calls += calls
		}
		if e.Past = e.Past.after(until - 1); e.Past.Last >= until {
			rest = append(rest, e)
		}
	}
	p.Untried = rest
}

func (h hurt) plus(cells []cell) *hurt {
	for _, c := range cells {
		if h.Count = h.Count.plus(c.seen()).plus(Count{Calls: c.Elsewhere}); c.Relay != nil {
			h.Behind = withHits(h.Behind, c)
		}
		if c.Bad > 0 {
			h.LastBad = c.At
		}
	}
	return &h
}

// withHits returns hits and those of a later cell, in order.
func withHits(hits []hit, c cell) []hit {
	all := make([]hit, 0, max(len(hits), len(c.Relay.Behind)))
	for _, e := range c.Relay.Behind {
		for len(hits) > 0 && hits[0].Compare(e.Path) < 0 {
			all, hits = append(all, hits[0]), hits[1:]
		}
		h := hit{Entry: e}
		if c.Bad > 0 {
			h.Struck, h.LastBad = true, c.At
		}
		if slices.Contains(c.Relay.Erred, e.Path) {
			h.Erred = c.At + 1
		}
		if len(hits) > 0 && hits[0].Path == e.Path {
			h.Struck, h.Erred, h.LastBad = h.Struck || hits[0].Struck, max(h.Erred, hits[0].Erred), max(h.LastBad, hits[0].LastBad)
			h.Calls, h.Onward, hits = h.Calls+hits[0].Calls, cmp.Or(h.Onward, hits[0].Onward), hits[1:]
		}
		if c.share() >= maxLevel {
			h.Until = c.At + 1
		}
		all = append(all, h)
	}
	return append(all, hits...)
}

// victims returns a member, if it is a victim by its first n cells, and those behind it. Until is
// where the outage ended, or 0. One bad call makes a victim, unless its own calls show that it is spared.
func (p path) victims(o *open, n int, until hop.Window) []Victim {
	if p.Cells = p.Cells[:n]; p.Hurt == nil && sum(p.Cells).Bad > 0 && favours(sum(p.Cells), p.usual(), o.level(p.usual())) < spared {
		p.setHurt(o)
	}
	if p.Hurt == nil || p.Hurt.plus(p.Cells).Bad == 0 && !slices.ContainsFunc(p.Cells, func(c cell) bool { return c.Bad > 0 }) {
		return nil
	}
	end := until
	if until != 0 && len(p.Cells) > 0 {
		if first, evidence := calm(p.Cells, p.usual()); evidence >= slight {
			p.Cells = p.Cells[:first]
			until = p.Cells[first-1].At + 1
		} else if last := p.Cells[len(p.Cells)-1]; last.Bad > 0 || last.At >= until { // The outage has no cell for a window in which only bystanders called.
			until = last.At + 1
		}
	}
	all := p.Hurt.plus(p.Cells)
	victims := []Victim{{Path: p.Path, Since: all.Since, Until: until, Count: all.Count, Ports: p.ports(), RejectedAt: p.RejectedAt, Upstream: p.Upstream, Released: p.Released != 0 && p.Released >= all.Since}}
	if until == 0 {
		victims[0].Recent, victims[0].Calls, victims[0].LastBad = p.Recent, all.Calls+p.Elsewhere, all.LastBad
		victims[0].Tried = p.tried(o)
		if len(p.RecentPorts)+len(p.RejectedPorts) > 0 {
			victims[0].Ports = p.RecentPorts
		}
	}
	victims[0].Ports = head(inserted(victims[0].Ports, p.rejectedPorts()...), maxPorts)
	served := p.isServed()
	victims[0].Served = served
	for _, e := range all.Behind {
		if !e.Struck || served && e.Erred == 0 || !served && e.Calls == 0 {
			continue
		}
		v := Victim{Path: e.Path, Since: all.Since, Until: until, Count: Count{Calls: e.Calls}, Behind: true, Onward: e.Onward, Served: served}
		v.RelayPort, v.LastBad = p.RelayPort, min(e.LastBad, victims[0].LastBad)
		if until < end && e.Until != 0 { // The relay's end is not the outage's, and may be only that of its other callers.
			v.Until = e.Until
		}
		if served && (e.Erred < v.Until || until == 0 && p.Last >= e.Erred+erredFor) {
			v.Until = e.Erred
		}
		v.Calls += p.untried(e.Path, v.Since, v.Until)
		victims = append(victims, v)
	}
	return victims
}

// tried returns a member's calls of the latest stretch, or else its last ones, if those are fewer than it counts for.
func (p *path) tried(o *open) Count {
	if len(p.Cells) == 0 {
		return Count{}
	}
	if c := sum(from(p.Cells, min(o.Stretch[0].At, p.Cells[len(p.Cells)-1].At))); c.Bad < p.Recent.Bad {
		return c
	}
	return Count{}
}

// Latest returns the calls that a victim has lately made.
func (v *Victim) Latest() Count { return cmp.Or(v.Tried, v.Recent) }

// report returns an outage as it stands.
func (l *detector) report(o *open) Outage {
	out := o.Outage
	members := l.members(o.ID)
	out.Count, out.Victims = l.Total.minus(o.Before), slices.Clip(o.Victims)
	out.Victims = slices.Grow(out.Victims, len(members)+1)
	for _, p := range members {
		out.Victims = append(out.Victims, p.victims(o, len(p.Cells), 0)...)
		for _, c := range from(p.Cells, o.Stretch[0].At) {
			out.Latest.Bad += c.seen().Bad
		}
	}
	if o.Until == 0 {
		out.Latest.Calls = l.Total.minus(o.Stretch[0].Before).Calls
	}
	slices.SortStableFunc(out.Victims, func(a, b Victim) int { return cmp.Or(a.Compare(b.Path), cmp.Compare(a.Since, b.Since)) })
	if 2*len(out.Victims) <= cap(out.Victims) { // Most members were spared.
		out.Victims = append([]Victim(nil), out.Victims...)
	}
	return out
}
