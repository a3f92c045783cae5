package control

import (
	"cmp"
	"slices"
	"time"
)

// SourceLag is how far a source may trail the clock, beyond any slack, before it is behind.
const SourceLag = 20 * time.Second

// maxZones bounds Lagging, which every tick repeats.
const maxZones = 8

// Lagging counts the probes that are behind or silent, by zone. The zone "" has those that were announced
// with none, and those of the zones that found no room. So the sums are exact.
type Lagging []ZoneLag

// A ZoneLag counts no probe as both behind and silent.
type ZoneLag struct {
	_              struct{} `cbor:",toarray"`
	Zone           string
	Behind, Silent int
}

// Add counts some more probes, in place.
func (l *Lagging) Add(more ZoneLag) {
	i, found := slices.BinarySearchFunc(*l, more.Zone, func(z ZoneLag, name string) int { return cmp.Compare(z.Zone, name) })
	switch {
	case found:
		(*l)[i].Behind += more.Behind
		(*l)[i].Silent += more.Silent
	case more.Zone != "" && len(*l) >= maxZones:
		l.Add(ZoneLag{Behind: more.Behind, Silent: more.Silent})
	default:
		*l = slices.Insert(*l, i, more)
	}
}
