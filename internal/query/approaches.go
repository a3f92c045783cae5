package query

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// approaches are the fronts and the proxies before a reading's callees. They say which callee a call
// was meant for that failed at one of them, through any number of others.
type approaches struct {
	r        *reading
	fronts   fronts
	proxies  []hop.ServiceID
	passages passages
}

// backendOf returns the service asked about that a failure was meant for, or hop.Unattributed.
func (a approaches) backendOf(f *failure) hop.ServiceID {
	r := a.r
	for s := range a.beyond(f, a.latest) {
		if s != f.Pair.Callee() && r.question.AsksCallee(s) {
			return s
		}
		for _, e := range a.latest(s, f.LastFailed) {
			if r.reaches(&e) {
				return r.reached(e.Pair, e.Via)
			}
		}
	}
	return hop.Unattributed
}

// beyond yields a failure's callee and all that it led to, by fronts and by some passages of proxies.
func (a approaches) beyond(f *failure, passages func(hop.ServiceID, hop.Window) []shard.Edge) func(func(hop.ServiceID) bool) {
	return func(yield func(hop.ServiceID) bool) {
		queue := []hop.ServiceID{f.Pair.Callee()}
		for i := 0; i < len(queue) && yield(queue[i]); i++ {
			next := f.meantFor()
			if i > 0 || len(next) == 0 {
				next = a.fronts.backendsIn(a.r, queue[i], f.LastFailed)
			}
			for _, e := range passages(queue[i], f.LastFailed) {
				next = append(next, e.Pair.Callee())
			}
			for _, s := range next {
				if !slices.Contains(queue, s) {
					queue = append(queue, s)
				}
			}
		}
	}
}

// meantFor returns the services of a failure's targets.
func (f *failure) meantFor() (services []hop.ServiceID) {
	for _, t := range f.targets {
		services = append(services, t.backend)
		for i := range t.onward.Len() {
			services = append(services, t.onward.At(i))
		}
	}
	return services
}

// through returns the passages of a service, if it is a proxy.
func (a approaches) through(s hop.ServiceID, _ hop.Window) []shard.Edge {
	if !slices.Contains(a.proxies, s) {
		return nil
	}
	return a.passages[s]
}

// latest returns a proxy's last passages up to a window.
func (a approaches) latest(s hop.ServiceID, w hop.Window) (last []shard.Edge) {
	for _, e := range a.through(s, w) {
		switch {
		case e.First > w:
		case len(last) == 0 || min(e.Last, w) > min(last[0].Last, w):
			last = append(last[:0], e)
		case min(e.Last, w) == min(last[0].Last, w):
			last = append(last, e)
		}
	}
	return last
}

// unsure reports whether only the time up to a failure can tell where it was meant for. That is so where a
// proxy led to several services, and went on after the failure. So too where it led anywhere only
// afterwards, since a pair that has an edge in the range has no earlier sighting.
func (a approaches) unsure(f *failure) bool {
	w := f.LastFailed
	for s := range a.beyond(f, a.through) {
		through := a.through(s, w)
		has := func(test func(shard.Edge) bool) bool { return slices.ContainsFunc(through, test) }
		if !has(func(e shard.Edge) bool { return e.First <= w && e.Last >= a.r.question.From }) {
			if has(func(e shard.Edge) bool { return e.First > w }) {
				return true
			}
		} else if has(func(e shard.Edge) bool { return e.First <= w && w < e.Last }) &&
			has(func(e shard.Edge) bool { return e.Pair.Callee() != through[0].Pair.Callee() }) {
			return true
		}
	}
	return false
}

// reaches reports whether an edge ends at, or passes through, a service asked about.
func (p *plan) reaches(e *shard.Edge) bool {
	return p.question.AsksCallee(e.Pair.Callee()) || p.passesCallee(e.Via)
}
