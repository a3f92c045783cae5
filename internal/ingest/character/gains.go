package character

import (
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Gain is a hop that is not usual, and a window in which a late lease has given it flows. The
// notes have those flows under their former hop, so no suspect is known to explain them.
type Gain struct {
	Hop    hop.Key
	Window hop.Window
}

// gained is the explained of a pair that has had a Gain. Such a pair is never called a ghost.
const gained = math.MaxUint32

// AppendGains appends those of a correction's deltas.
func (u *Usual) AppendGains(dst []Gain, deltas []hop.Delta) []Gain {
	var places [256]uint8
	var keys []hop.Key
	for _, d := range deltas {
		keys = keys[:0]
		for i := 0; i < len(d.Rows) && d.Kind == hop.Flow; i++ {
			if row := &d.Rows[i]; row.Flows > 0 && !row.Key.Caller().Middlebox() {
				keys = append(keys, row.Key)
			}
		}
		for some := range slices.Chunk(keys, len(places)) {
			for _, i := range u.Strays(&places, some) {
				dst = append(dst, Gain{some[i], d.Window})
			}
		}
	}
	return dst
}

// Gain takes the ghost's label from the pairs that have had some gains, until their flows settle.
func (j *Judge) Gain(gains []Gain) {
	j.pairs.fit(len(gains))
	for _, g := range gains {
		last := intervalOf(g.Window.End() - 1)
		if last < j.settled {
			continue
		}
		j.followRoutes(g.Window)
		key := j.pairKeyOf(g.Hop)
		if p := j.pairs.find(key); j.admit(p, key, last) {
			p.explained = gained
			j.notice(p)
		}
	}
}
