package query

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// Invariant: no shard or region can keep back the pages of the others. journal/bounds-of-the-judge.md has the reasons.

const (
	// A region has until leftForRest before a question's time is up, and regionPatience at least. That is all that a scrape gives it.
	regionPatience, leftForRest = 1500 * time.Millisecond, 4 * time.Second
	// shardPatience is what a scrape gives a shard. It reads one only for a relay that has failed.
	shardPatience = time.Second
)

var errOverdue = errors.New("its reply was overdue")

// Paging answers the scrape that pages. It has the outages that go on or whose pages are held, and of each one's victims only one: one that is not expected, if any is.
func (e *Engine) Paging(budget *Budget, done func(*api.OutagesAnswer, *api.Error)) {
	budget.scrapes = true
	p, refusal := e.plan(shard.Edges, Filter{Range: Range{Since: outage.HeldFor}, Budget: budget})
	if refusal != nil {
		done(nil, refusal)
		return
	}
	e.readIncidents(p, func(r *reading, all []*incident) {
		a, why := &api.OutagesAnswer{Coverage: e.coverage(r)}, r.expectations()
		picked := slices.DeleteFunc(r.pickIncidents(all, api.Labels{}), func(in *incident) bool { return in.until != 0 && !in.has((*outage.Ranked).Pages) })
		slices.SortStableFunc(picked, compareIncidents)
		for _, in := range picked {
			o := r.outlineOutage(in)
			o.Victims = leastExpected(in, why)
			a.Outages = append(a.Outages, o)
		}
		done(a, nil)
	})
}

// leastExpected returns a victim whose own failures are not expected, or else one whose are, or none.
func leastExpected(in *incident, why func(string, *outage.Victim) string) (one []api.Victim) {
	for _, o := range in.records {
		for i := range o.Victims {
			v := &o.Victims[i]
			if reason := why(o.Service, v); reason == "" && !v.Behind {
				return []api.Victim{{Caller: v.Caller, Failed: &v.Bad}}
			} else if reason != "" && one == nil {
				one = []api.Victim{{Caller: v.Caller, Expected: reason}}
			}
		}
	}
	return one
}

func (t *Budget) isScrape() bool { return t != nil && t.scrapes }

// readLabels is read, but a scrape goes by the judge's view alone. That is no newer than the shards were.
func (e *Engine) readLabels(p plan, done func(*reading)) {
	if p.budget.isScrape() {
		done(&reading{plan: p, asOf: p.now})
	} else {
		e.read(p, done)
	}
}

// readShard gives up on one that keeps a scrape waiting, which then asks no other.
func (e *Engine) readShard(t *Budget, i int, q shard.Question, done func(shard.Part, error)) {
	const anyShard = "" // No region has that name.
	if !t.isScrape() {
		e.cfg.Node.ReadShard(i, q, done)
		return
	}
	if _, is := t.overdue.Load(anyShard); is {
		done(shard.Part{}, errOverdue)
		return
	}
	var once sync.Once
	timer := time.AfterFunc(shardPatience, func() {
		once.Do(func() {
			t.overdue.Store(anyShard, true)
			done(shard.Part{}, errOverdue)
		})
	})
	e.cfg.Node.ReadShard(i, q, func(part shard.Part, err error) {
		timer.Stop()
		once.Do(func() { done(part, err) })
	})
}

// askRegion gives up on one that would use up the question's time, though it answers heartbeats. The question then asks it no more.
func (e *Engine) askRegion(t *Budget, region string, req *Request, done func(*Share, error)) {
	if t == nil {
		e.cfg.Fleet.Ask(region, req, func() bool { return false }, done)
		return
	}
	if _, is := t.overdue.Load(region); is {
		done(nil, errOverdue)
		return
	}
	until := e.cfg.Now().Add(regionPatience)
	if later := t.deadline.Add(-leftForRest); !t.scrapes && later.After(until) {
		until = later
	}
	isOverdue := func() bool { return e.cfg.Now().After(until) }
	e.cfg.Fleet.Ask(region, req, func() bool { return t.over() != nil || isOverdue() }, func(share *Share, err error) {
		if err != nil && isOverdue() {
			t.overdue.Store(region, true)
			err = errOverdue
		}
		done(share, err)
	})
}
