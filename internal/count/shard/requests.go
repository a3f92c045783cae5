package shard

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A log names each request's backend, so its own middlebox needs no route. A backend that only passes requests on is
// followed. A relay ends at the next middlebox, and so does a sidecar's request, which that one's log may have too.
// So does any request whose client that middlebox has logged in the same window, as it does if it trusts X-Forwarded-For.

// A loggedWindow reads the segments of access logs in one window, without some moves.
type loggedWindow struct {
	classes classes
	window  hop.Window
	undone  [][]amendment
	// clients has those of each middlebox that has been asked about.
	clients map[hop.ServiceID]map[hop.ServiceID]bool
	err     error
}

// The classes of one loggedKey share a loggedWindow.
type loggedKey struct {
	window hop.Window
	shelf  hop.Shelf
}

func (w *loggedWindow) rewound(c class, p *segment) *segment {
	if changes := appendAmendments(nil, w.undone, c, p.window); len(changes) > 0 {
		return p.rewound(changes)
	}
	return p
}

// eachLine passes on the keys of a middlebox's log. Like is a class of the same shelf and lateness.
func (w *loggedWindow) eachLine(like class, via hop.Party, use func(hop.Key)) {
	for _, list := range w.classes {
		if like.Via, like.Grade = via, list.Grade; list.class != like {
			continue
		}
		w.err = cmp.Or(w.err, list.each(w.window, w.window+1, func(p *segment) error {
			return w.rewound(like, p).visit([]collapse.KeyRange{collapse.AllKeys}, func(rows collapse.Hops) {
				for i, k := range rows.Keys {
					if rows.Counts[i].Flows > 0 {
						use(k)
					}
				}
			})
		}))
	}
}

// hasClient reports whether a middlebox's log has a client's request to a backend.
func (w *loggedWindow) hasClient(like class, middlebox, client hop.ServiceID) bool {
	if w.clients == nil {
		w.clients = map[hop.ServiceID]map[hop.ServiceID]bool{}
	}
	if w.clients[middlebox] == nil {
		clients := map[hop.ServiceID]bool{}
		w.clients[middlebox] = clients
		w.eachLine(like, hop.NewParty(middlebox, hop.Plain), func(k hop.Key) { clients[k.Caller().Service()] = true })
	}
	return w.clients[middlebox][client]
}

// pathOf returns the path and the caller of a row in a class of an access log.
func (c class) pathOf(k hop.Key, via collapse.Via, f *collapse.Forwarding, w *loggedWindow) (collapse.Path, hop.Party) {
	path, caller := collapse.Unfollowed(k), k.Caller()
	if c.Kind != hop.Request {
		path = collapse.Path{Callee: k.Callee().Service(), Target: collapse.Target(binary.BigEndian.AppendUint32(nil, k.Upstream()))}
		if caller = 0; c.Kind == hop.Unserved {
			path.Callee, caller = c.Via.Service(), k.Callee()
		}
	} else if k.Callee().KeepsPort() {
		path = f.FollowLogged(k, func(m hop.ServiceID) bool {
			return via != "" && !caller.Middlebox() && (m == via.At(0) || !w.hasClient(c, m, caller.Service()))
		})
	}
	if path.Kind, path.Via = c.Kind, via+path.Via; c.Kind == hop.Request {
		if path.Target = collapse.GradeTarget(c.Grade); caller.Middlebox() {
			path.Via = ""
		}
	}
	return path, caller
}

// addLogged adds to dst the rows of one of an access log's segments that the filter picks.
func (c class) addLogged(dst *collapse.Sum, p *segment, f collapse.Forwarding, filter collapse.Filter, w *loggedWindow) error {
	var via collapse.Via
	if c.Via != hop.NoMiddlebox {
		via = collapse.NewVia(c.Via.Service())
	}
	keys := []collapse.KeyRange{collapse.AllKeys}
	if filter.Callee != Any && c.Kind != hop.Unserved && (!filter.Through || !via.Contains(filter.Callee)) {
		keys = f.LoggedCandidates(filter.Callee)
	}
	var (
		last    collapse.Path
		id      collapse.PathID
		matches bool
	)
	return p.visit(keys, func(rows collapse.Hops) {
		for i, k := range rows.Keys {
			if c.Kind == hop.Request && filter.Caller != Any && filter.Caller != k.Caller().Service() {
				continue
			}
			path, caller := c.pathOf(k, via, &f, w)
			if rows.Counts[i].Flows == 0 || filter.Caller != Any && filter.Caller != caller.Service() || !filter.Callers.Admits(caller.Service()) {
				continue
			}
			if path != last {
				if last, matches = path, filter.MatchesPath(path); matches {
					id = dst.Intern(filter.Summed(path))
				}
			}
			if matches {
				n := dst.Row(id, caller)
				dst.Rows[n].AddWindow(rows.Counts[i], p.window)
			}
		}
	})
}

// addLogged adds the rows of access logs in the windows [from, to) that the filter picks, without
// some moves. It takes the late rows, or the others.
func (cs classes) addLogged(dst *collapse.Sum, filter collapse.Filter, late bool, from, to hop.Window, undone [][]amendment, forwarding forwarder) error {
	windows := map[loggedKey]*loggedWindow{}
	for _, list := range cs {
		if !list.Kind.Logged() || !filter.Records.Has(list.Kind) || list.Late != late {
			continue
		}
		err := list.each(from, to, func(p *segment) error {
			key := loggedKey{p.window, list.Shelf}
			w := cmp.Or(windows[key], &loggedWindow{classes: cs, window: p.window, undone: undone})
			windows[key] = w
			f, err := forwarding(p.window)
			err = cmp.Or(err, list.addLogged(dst, w.rewound(list.class, p), f, filter, w))
			return cmp.Or(err, w.err)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// answerLogged answers a question about the lines of access logs.
func (r *reading) answerLogged(q Question, part *Part) error {
	if q.Kind == Series {
		return r.series(q, part)
	}
	filter, graded := q.filter(), q.filter()
	graded.Targets = filter.Targets || q.Records == collapse.Requests
	rows, err := r.sumRange(q, part, func(from, to hop.Window) error { return r.gather(new(history.Totals), graded, from, to) })
	switch {
	case err != nil:
		return err
	case q.Kind == Stops:
		part.Edges = r.clients(rows, q.Callee)
		return nil
	}
	if q.Records == collapse.Requests {
		part.Graded = r.edges(rows, func(p *collapse.Path, _ hop.Party) bool { return p.Target != "" })
		rows.Paths = slices.Clone(rows.Paths)
		for i := range rows.Paths {
			rows.Paths[i].Target = ""
		}
	}
	part.Edges, part.Relays, part.Through = r.edges(rows, q.isEdge), r.edges(rows, q.isRelay), r.edges(rows, q.passesThrough)
	r.sum.Reset()
	err = r.uncounted.addLogged(&r.sum, filter, true, max(q.From, r.start), q.To, nil, r.lateForwarding)
	part.Late = r.edges(counted{Table: r.sum.Table}, anyRow)
	return cmp.Or(err, r.lookBack(q, part, part.Relays))
}

// clients sums the requests that went through a middlebox, or ended there, by client. Those that
// are not known to have ended at their backends are apart, and Unresolved.
func (r *reading) clients(rows counted, middlebox hop.ServiceID) []Edge {
	rows.Paths = slices.Clone(rows.Paths)
	for i, p := range rows.Paths {
		rows.Paths[i] = collapse.Path{Callee: middlebox, Unresolved: p.Entry.KeepsPort() || p.Callee == hop.Unattributed}
	}
	return r.edges(rows, func(_ *collapse.Path, caller hop.Party) bool { return !caller.Middlebox() })
}
