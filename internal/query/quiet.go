package query

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// quiet returns the pairs that called in the hour before the range and not in it, if the
// question asked for them.
func (r *reading) quiet() []shard.Sighting {
	return shard.QuietCallers(r.question, r.withLoggedParts())
}

// listQuiet lists the quiet callers, last seen first.
func (r *reading) listQuiet(limit int) (list []api.QuietCaller, total int) {
	m := r.matcher()
	quiet := matching(m, r.quiet(), func(s shard.Sighting) bool { return m.path(s.Pair, s.Via) })
	list = []api.QuietCaller{}
	for _, rank := range heaviest(len(quiet), limit, func(i int) int64 { return int64(quiet[i].Last) },
		func(i, j int) int { return r.comparePairs(quiet[i].Pair, quiet[j].Pair) }) {
		s := &quiet[rank.row]
		c := api.QuietCaller{Caller: r.names.Name(s.Pair.Caller()), Via: r.via(s.Via), LastSeen: s.Last.End().UTC()}
		if r.question.Callees.Narrows() {
			c.Callee = r.names.Name(s.Pair.Callee())
		}
		list = append(list, c)
	}
	return list, len(quiet)
}
