package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A region counts the requests that it was sent. Their rows travel with those of
// its flows, in the same round, as a part of their own.

// addLogs adds those of a reading to the share.
func (s *sharer) addLogs(l *logs) {
	if l == nil {
		return
	}
	var all shard.Part
	for i := range l.parts {
		all.Join(&shard.Part{Late: l.parts[i].Late, Earlier: l.parts[i].Earlier, Unserved: l.parts[i].Unserved, Graded: l.parts[i].Graded})
	}
	all.Edges, all.Relays = slices.Clone(l.edges), slices.Clone(l.relays)
	s.share.Logs = s.encode(&all)
}

// shareClients returns those of a middlebox that a reading asks about.
func (s *sharer) shareClients(r *reading, all clients) map[hop.ServiceID]bool {
	shared := map[hop.ServiceID]bool{}
	for pair, ended := range all {
		if r.question.AsksCaller(pair.Caller()) {
			shared[s.use(pair.Caller())] = ended
		}
	}
	return shared
}

func (t *translation) clients(s *SharedStops) clients {
	all := clients{}
	for caller, ended := range s.Clients {
		all.add(shard.NewPair(t.id(caller), t.id(s.At)), ended)
	}
	return all
}

// takeLogs adds one region's to the reading's parts of logs.
func (r *reading) takeLogs(share *Share, t *translation) error {
	if share.Logs == nil {
		return nil
	}
	part, err := shard.DecodePart(share.Logs)
	if err == nil {
		err = r.budget.take(&part, &shard.Part{})
	}
	if err != nil {
		return err
	}
	if r.logs == nil {
		r.logs = &logs{}
	}
	for _, c := range append(t.split(&part), &cell{Part: part}) {
		c.Rename(t.id)
		c.Sort()
		if r.logs.parts = append(r.logs.parts, c.Part); c.caller != "" { // A row that only logs show has its regions too.
			rows := shard.Part{Edges: uncountedCopy(c.Edges), Relays: uncountedCopy(c.Relays)}
			r.merged.cells = append(r.merged.cells, cell{placing{caller: c.caller, callee: c.callee}, rows, &logs{edges: slices.Clone(c.Edges), relays: slices.Clone(c.Relays)}})
		}
	}
	return nil
}

// mergeLogs sums what takeLogs has taken.
func (r *reading) mergeLogs() {
	if l := r.logs; l != nil {
		own := &reading{parts: l.parts}
		l.edges, l.relays = own.edges(nil), own.relays()
		r.useLogs(l, own)
	}
}
