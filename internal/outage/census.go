package outage

import (
	"cmp"
	"slices"
	"sort"
	"strconv"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// A census has a service's workloads of one window.
type census struct {
	// own is in the order of the IPs, and others returns those of other regions.
	own    []Workload
	others func() []Workload
	// common has the labels that all its own have.
	common Site
	// strays is as in a Trace.
	strays []stray
}

// takeCensus gives a workload with no node one of its own, whose name is never shown.
func (c *tracing) takeCensus(roster Roster, at hop.Window) *census {
	s := &census{own: roster.Workloads(at.Start(), at.End(), false), others: func() []Workload { return roster.Workloads(at.Start(), at.End(), true) }}
	if len(s.own) == 0 && c.Last == (Site{}) { // Its last workloads went as the outage began.
		s.own = roster.Workloads((at - together).Start(), at.End(), false)
	}
	slices.SortFunc(s.own, func(a, b Workload) int { return cmp.Compare(a.IP, b.IP) })
	for i := range s.own {
		w := &s.own[i]
		if w.Site[Node] == "" {
			w.Site[Node] = unnamed + strconv.Itoa(int(w.IP))
		}
		if c.Last = c.Last.common(w.Site); i == 0 {
			c.Last = w.Site
		}
	}
	s.common = c.Last
	return s
}

// siteOf returns an IP's labels, as far as all who held it agree.
func (s *census) siteOf(ip hop.IPHash) (site Site, known bool) {
	at := sort.Search(len(s.own), func(i int) bool { return s.own[i].IP >= ip })
	for i := at; i < len(s.own) && s.own[i].IP == ip; i++ {
		if site, known = site.common(s.own[i].Site), true; i == at {
			site = s.own[i].Site
		}
	}
	return site, known
}

// unnamed begins no label.
const unnamed = "\n"

// badAt returns a window's bad calls by label. Those whose workload is not known have the labels that all workloads have.
func (s *census) badAt(calls struck) (bad [levels]map[string]int64) {
	var hits, left int64 = 0, calls.Bad
	for _, h := range calls.Hits {
		hits += h.Bad
	}
	for l := range bad {
		bad[l] = map[string]int64{}
	}
	add := func(site Site, n int64) {
		for l, label := range site {
			if label != "" && n > 0 {
				bad[l][label] += n
			}
		}
	}
	for _, h := range calls.Hits {
		if site, known := s.siteOf(h.IP); known {
			n := h.Bad * calls.Bad / max(hits, calls.Bad, 1) // Hits also have the calls that the detector leaves out, as a ghost's.
			add(site, n)
			left -= n
		}
	}
	add(s.common, left)
	return bad
}

// place completes one, given its part of the bad calls and the holders of all levels. It is unproven if fewer of its workloads hold them too.
func (s *census) place(p Place, holds Site, theirs Count) Place {
	l, inside := p.Level, 0
	for _, w := range s.own {
		if w.Site[l] != p.Name {
			p.Spared = true
			continue
		}
		inside++
		for k := range levels {
			p.Unproven = p.Unproven || l != version && (k < l || k == version) && holds[k] != "" && w.Site[k] != holds[k]
		}
	}
	if l == Region {
		p.Spared = len(s.others()) > 0
	} else if even := float64(max(inside, 1)) / float64(max(len(s.own), 2)); p.Spared && (!beyondChance(theirs, even) || s.drawsAsMany(p, theirs, even)) {
		p.Unproven = true
	}
	return p
}

// runsOnlyIn reports whether a version has all its workloads in a place, while the service has another version too.
func (s *census) runsOnlyIn(p Place, v string) bool {
	if v == "" {
		return false
	}
	all := s.own
	if p.Level == Region {
		all = slices.Concat(all, s.others())
	}
	return slices.ContainsFunc(all, func(w Workload) bool { return w.Site[version] != v }) &&
		!slices.ContainsFunc(all, func(w Workload) bool { return w.Site[version] == v && w.Site[p.Level] != p.Name })
}

// beyondChance reports whether some workloads have more of the bad calls than an even share.
func beyondChance(theirs Count, even float64) bool {
	return theirs.share() > even && favours(theirs, theirs.share(), even) >= spared
}

// drawsAsMany reports whether a place had about as many of the bad calls before the outage, and not just an even share. It may then only get most calls.
func (s *census) drawsAsMany(p Place, theirs Count, even float64) bool {
	var before Count
	for _, call := range s.strays {
		if site, known := s.siteOf(call.IP); known {
			before = before.plus(Count{1, int64(packed.Bit(site[p.Level] == p.Name))})
		}
	}
	if theirs.Bad == theirs.Calls && theirs.Calls >= fewestCalls { // The others are well, however few their calls.
		return false
	}
	share := theirs.plus(Count{2, 1}).share()
	lead := favours(before, share, even)
	return (lead >= slight || lead > 0 && before.Calls >= fewStrays) && (before.share() >= share || favours(before, before.share(), share) < spared)
}
