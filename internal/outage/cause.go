package outage

import (
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Level is the width of a place.
type Level uint8

// The levels, narrowest first. Stored data has these numbers.
const (
	Node Level = iota
	Zone
	Region
	// version is no place, but failures may be confined to one in the same way.
	version
	levels
)

// A Site has a workload's label at each level. An empty one is not known.
type Site [levels]string

// NewSite returns one.
func NewSite(node, zone, region, v string) Site { return Site{node, zone, region, v} }

// common returns the labels that two sites agree on.
func (s Site) common(t Site) Site {
	for l := range s {
		if s[l] != t[l] {
			s[l] = ""
		}
	}
	return s
}

// A Workload is a service's lease of an IP.
type Workload struct {
	Site
	IP hop.IPHash
}

// A Roster tells of the workloads of one service. It is asked only while that has an outage.
type Roster interface {
	// Workloads returns a new list of those that it had in [from, to), in the region that is judged or else in all others.
	Workloads(from, to hop.Time, elsewhere bool) []Workload
	// HasMany reports whether the fleet has more than one place of a level.
	HasMany(Level) bool
	// Well returns CountWell of the region's services in a window, by the calls of a kind.
	Well(at hop.Window, kind Kind, l Level, name string) int
}

// A Cause has what an outage's bad calls have in common. Good calls are not counted by workload,
// so it says where the bad ones went, and gives no rate for a place.
type Cause struct {
	// Places hold all of them beyond the usual share, narrowest first.
	Places []Place `cbor:",omitempty"`
	// LastBad is the latest window with a bad call that is no stray, if it has a place and goes on.
	LastBad hop.Window `cbor:",omitempty"`
}

// A Place is a node, a zone or a region.
type Place struct {
	Level Level
	Name  string
	// Spared means that the service has workloads elsewhere. Otherwise any outage of its would be in this place.
	Spared bool `cbor:",omitempty"`
	// Unproven means that the bad calls are all there, but may be so by chance, or only because a narrower place is. It names no cause by itself.
	Unproven bool `cbor:",omitempty"`
	// Mostly means that the other calls have since turned out worse than usual, though too little to page. It then counts only for a group.
	Mostly bool `cbor:",omitempty"`
	// OneVersion means that the bad calls are those of one of several versions, which runs only here, and so would explain the outage as well.
	OneVersion bool `cbor:",omitempty"`
	// Well is how many services were well in a zone or a region as the outage showed, up to maxWell.
	Well int `cbor:",omitempty"`
}

// More than maxWell services that fail in one place at once are no coincidence, however many are well there.
// The search for those looks at the workloads of maxAsked services.
const maxWell, maxAsked = 4, 64

// CountWell counts the services whose calls in a window show that their workloads in a place have not failed.
func CountWell(services iter.Seq2[Count, func() []Workload], l Level, name string) (well int) {
	asked := 0
	for c, workloads := range services {
		if c.share() > breakEven*maxUsual || favours(c, maxUsual, maxLevel) < spared {
			continue
		}
		all := workloads()
		n := len(all)
		if part := float64(len(slices.DeleteFunc(all, func(w Workload) bool { return w.Site[l] != name }))) / float64(max(n, 1)); part > criticalShare &&
			favours(c, maxUsual, min(part, maxLevel)) >= spared {
			well++
		}
		if asked++; well == maxWell || asked == maxAsked {
			break
		}
	}
	return well
}
