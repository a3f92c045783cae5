package simulation

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A scheduler sends its share of the fleet's lease events, and never gives one up.
type scheduler struct {
	*schedule
	name         string
	site         *api.Scope
	feed         feed[event]
	states, ends bool
	unacked      []*report
	// scope and ranges are what it says that it leases.
	scope, ranges []netip.Prefix
	silentUntil   time.Duration
}

// A report is one lease request.
type report struct {
	events   []event
	punctual bool
	// since is the event time before which the scheduler had sent all that reached it.
	since time.Time
	acked bool
}

func (c *scheduler) tick() {
	c.After(c.Between(0, 1500*time.Millisecond), c.tick)
	if c.Elapsed() < c.silentUntil {
		return
	}
	since := c.feed.takenAt
	punctual, tardy := c.feed.take(c.eventTime())
	c.submit(&report{events: punctual, since: since, punctual: true})
	if len(tardy) > 0 {
		c.submit(&report{events: tardy, since: since})
	}
}

// submit sends r once all that was taken with it is listed as unacknowledged.
func (c *scheduler) submit(r *report) {
	if len(r.events) > 0 {
		c.unacked = append(c.unacked, r)
	}
	c.After(0, func() { c.send(r) })
}

func (c *scheduler) frame(r *report) api.LeaseRequest {
	now, complete, alone := c.feed.takenAt, c.feed.completeBefore(c.eventTime()), true
	for _, other := range c.unacked {
		if other == r {
			continue
		}
		now, alone = earlier(now, other.since), false
		for _, e := range other.events {
			complete = earlier(complete, e.Time)
		}
	}
	req := api.LeaseRequest{Source: c.name, Scope: *c.site, Last: c.ends && alone && c.feed.exhausted()}
	req.LeaseScope = api.LeaseScope{Prefixes: c.scope, Ranges: c.ranges}
	for _, e := range r.events {
		req.Events = append(req.Events, e.Event)
	}
	if c.states {
		req.CompleteBefore = complete
	} else {
		req.Now = now
	}
	return req
}

func (c *scheduler) send(r *report) {
	again := func() {
		if len(r.events) > 0 && (!r.acked || c.Chance(0.15)) {
			c.After(c.Between(0, pick(c.Rand, time.Second, time.Second, 10*time.Second)), func() { c.send(r) })
		}
	}
	// An event's own time counts as inferred progress, so those must go in order.
	if !c.states && !r.acked && len(r.events) > 0 && c.unacked[0] != r {
		c.After(100*time.Millisecond, func() { c.send(r) })
		return
	}
	req := c.frame(r)
	c.request(again, func(m *member, done func()) {
		m.node.SubmitLeases(req, func(answer api.LeaseResponse, refusal *api.Error) {
			c.logf("%d events of %s via %s: %v %v", len(r.events), c.name, m.Addr, answer.TooLate, refusal)
			if refusal == nil {
				r.acked = true
				c.unacked = slices.DeleteFunc(c.unacked, func(other *report) bool { return other == r })
				c.sawEvents(r, answer)
			} else {
				c.checkRefusal(c.name, refusal)
			}
			done()
		})
	})
}

// A sent event is one source's copy of it.
type sent struct {
	api.Event
	by *scheduler
}

// sawEvents checks that a repeat gets the verdict of the first copy. On a contested place,
// another source's copy says something new, and may get its own.
func (c *scheduler) sawEvents(r *report, answer api.LeaseResponse) {
	from := make([]time.Time, len(r.events))
	for _, late := range answer.TooLate {
		if from[late.Index] = late.EffectiveFrom; r.punctual {
			c.failf("%+v is too late, though its source never claimed to be past it", r.events[late.Index])
		}
	}
	for i, e := range r.events {
		for _, other := range c.schedulers {
			repeat := other == c || !e.contested && other.site == c.site
			if first, seen := c.effective[sent{e.Event, other}]; seen && repeat && !first.Equal(from[i]) {
				c.failf("%+v counted from %v, and its repeat from %v", e, first, from[i])
			}
		}
		c.effective[sent{e.Event, c}] = from[i]
	}
}
