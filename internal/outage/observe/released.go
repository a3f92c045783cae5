package observe

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// The shards name an address's last owner only for hop.ReleasedFor, and callers may go on failing there for longer. Invariant: such
// failures only continue an outage, and only those count that are beyond what the caller had at that port while the owner was still named.

// namedFor is how long after a trail's first window the shards surely name the owner. The release may be older than that window.
const namedFor = hop.Window(hop.ReleasedFor / hop.WindowLength / 2)

// A dial is a path's calls to one port.
type dial struct {
	_    struct{} `cbor:",toarray"`
	Path outage.Path
	Port uint16
}

// A lead is a dial that has failed at addresses which a service last held.
type lead struct {
	_     struct{} `cbor:",toarray"`
	Owner Name
	Dial  dial
}

func (l lead) compare(m lead) int {
	return cmp.Or(l.Owner.compare(m.Owner), l.Dial.Path.Compare(m.Dial.Path), cmp.Compare(l.Dial.Port, m.Dial.Port))
}

// A trail is what is remembered of a lead. Others is the most failures at other unowned addresses that its dial has had in a window.
type trail struct {
	_      struct{} `cbor:",toarray"`
	Lead   lead
	First  hop.Window
	Others int64
}

// leads returns those that an input names, of the owners that are followed.
func (in *Input) leads(followed func(Name) bool) map[lead]bool {
	named := map[lead]bool{}
	for _, i := range in.released {
		p := &in.parties[i]
		if !p.NoAddress && !followed(p.Name) {
			continue
		}
		for r := range in.rowsOf(i).all {
			if r.released {
				named[in.leadOf(p, r)] = true
			}
		}
	}
	return named
}

func (in *Input) leadOf(owner *party, r *row) lead {
	var c call
	in.call(&c, owner, r)
	return lead{Owner: owner.Name, Dial: dial{Path: c.Path, Port: c.Port}}
}

// unowned counts the failures at addresses with no owner. Each lead has the (unattributed) of their region.
func (in *Input) unowned() map[lead]int64 {
	failed := map[lead]int64{}
	for i, p := range in.parties {
		if p.Service != unattributed {
			continue
		}
		for r := range in.rowsOf(index(i)).all {
			if r.signal == flows && r.Bad > 0 {
				failed[in.leadOf(&p, r)] += r.Bad
			}
		}
	}
	return failed
}

// followTrails returns the state's trails after an input, and moves in more the failures that are theirs from (unattributed) to their owners.
func (b *State) followTrails(in *Input, more map[Name][]call, lacksAddress func(*Input, party) bool) []trail {
	followed := func(owner Name) bool {
		at, known := slices.BinarySearchFunc(b.services, owner, func(s service, n Name) int { return s.Name.compare(n) })
		return known && b.services[at].State.Live != nil && (b.services[at].State.Live.GoesOnAtReleased() || lacksAddress(in, in.shareOf(owner).party))
	}
	named, all := in.leads(followed), map[lead]trail{}
	for l := range named {
		all[l] = trail{Lead: l, First: in.At}
	}
	for _, t := range b.trails {
		if named[t.Lead] || followed(t.Lead.Owner) {
			all[t.Lead] = t
		}
	}
	unowned, taken := sync.OnceValue(in.unowned), map[lead]int64{}
	trails := slices.SortedFunc(maps.Values(all), func(s, t trail) int { return s.Lead.compare(t.Lead) })
	for i := range trails {
		t := &trails[i]
		own := t.Lead
		own.Owner.Service, own.Dial.Path.RelayPort = unattributed, 0 // No route leads there.
		if own.Owner.Region != "" && unowned()[own] == 0 {
			own.Owner.Region = api.UnknownRegion
		}
		if n := unowned()[own] - t.Others; named[t.Lead] || in.At < t.First+namedFor {
			t.Others = max(t.Others, unowned()[own])
		} else if n > 0 {
			moved := max(0, n-taken[own])
			more[t.Lead.Owner] = append(more[t.Lead.Owner], call{Row: outage.Row{Path: t.Lead.Dial.Path, Count: outage.Count{Calls: n, Bad: n}, Port: own.Dial.Port, Released: true}})
			more[own.Owner] = append(more[own.Owner], call{Row: outage.Row{Path: own.Dial.Path, Count: outage.Count{Calls: -moved, Bad: -moved}, Port: own.Dial.Port}})
			taken[own] += moved
		}
	}
	if in.judged == outage.Open {
		return b.trails
	}
	return trails
}
