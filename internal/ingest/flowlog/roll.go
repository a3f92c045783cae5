package flowlog

import (
	"github.com/leasemap/leasemap/api"
)

// maxSources bounds a log's sources on a node with the usual memory. Each takes about a kilobyte in every replica.
const maxSources = 150_000

// errManySources is no outage of the log, since every source that it knows is served.
var errManySources = api.Errorf(api.CodeOverloaded, "this is a new source, and its flow log has as many as there is memory for; "+
	"one is forgotten a day after it ends or is retired, so give a sender the same name each time")

// A roll names the sources of a log that takes no more. It is nil if there is room, and is never changed.
type roll map[string]bool

func (r roll) lacks(source []byte) bool { return r != nil && !r[string(source)] }

// roll returns last, if that still names the sources.
func (s *state) roll(last roll, limit int) roll {
	if len(s.Sources) < limit {
		return nil
	}
	if len(last) == len(s.Sources) && last[s.Sources[len(s.Sources)-1].Name] {
		return last
	}
	r := make(roll, len(s.Sources))
	for _, src := range s.Sources {
		r[src.Name] = true
	}
	return r
}
