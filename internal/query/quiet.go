package query

import (
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// quiet returns the pairs that called in the hour before the range and not in it, if the
// question asked for them.
func (r *reading) quiet() []shard.Sighting { return shard.QuietCallers(r.question, r.parts) }

// listQuiet lists the quiet callers, last seen first.
func (r *reading) listQuiet(limit int) (list []api.QuietCaller, total int) {
	quiet := r.quiet()
	name := func(i int) string { return r.names.Name(quiet[i].Pair.Caller()) }
	list = []api.QuietCaller{}
	for _, rank := range heaviest(len(quiet), limit, func(i int) int64 { return int64(quiet[i].Last) },
		func(i, j int) int { return strings.Compare(name(i), name(j)) }) {
		s := &quiet[rank.row]
		list = append(list, api.QuietCaller{Caller: name(rank.row), Via: r.via(s.Via), LastSeen: s.Last.End().UTC()})
	}
	return list, len(quiet)
}
