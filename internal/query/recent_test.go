package query

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestRefreshesRunInTurnAndHoldUpNobody(t *testing.T) {
	var spawned []func()
	c := newRecent[int](10, func(f func()) { spawned = append(spawned, f) })
	loads := 0
	ask := func(at time.Duration) (got []int) {
		for callee := range hop.ServiceID(3) {
			c.get(shard.Question{Callee: callee}, time.Unix(0, 0).Add(at),
				func(done func(int, bool)) { loads++; done(loads, true) }, func(v int) { got = append(got, v) })
		}
		return got
	}
	want(t, ask(0), "[1 2 3]")
	want(t, []any{ask(keepFor + 1), len(spawned)}, "[[1 2 3] 1]")
	spawned[0]()
	want(t, []any{ask(2*keepFor + 2), len(spawned)}, "[[4 5 6] 2]")
}

// A costlyRecent has one value, whose readings take a while by a clock of its own.
type costlyRecent struct {
	*recent[time.Duration]
	budget  *Budget
	clock   time.Duration
	pending []func()
}

type clockHost struct {
	Host
	clock *time.Duration
}

func (h clockHost) Clock() (time.Time, bool) { return time.Unix(0, 0).Add(*h.clock), true }

// ask returns when the reading began that it gets at once, or -1 if it has to wait.
func (c *costlyRecent) ask(q shard.Question, at time.Duration) time.Duration {
	c.clock = at
	began := time.Duration(-1)
	c.getFor(c.budget, q, time.Unix(0, 0).Add(at), c.load(at), func(v time.Duration) { began = v })
	return began
}

func (c *costlyRecent) load(at time.Duration) loader[time.Duration] {
	return func(done func(time.Duration, bool)) { c.pending = append(c.pending, func() { done(at, true) }) }
}

func (c *costlyRecent) finish(at time.Duration) {
	c.clock = at
	c.pending[0]()
	c.pending = c.pending[1:]
}

func TestNobodyWaitsForACostlyReadingThatIsAskedForAllTheTime(t *testing.T) {
	const ms = time.Millisecond
	c := &costlyRecent{recent: newRecent[time.Duration](4, func(f func()) { f() })}
	c.budget = &Budget{engine: New(Config{Host: clockHost{clock: &c.clock}})}
	q, next := shard.Question{From: 1, To: 31}, shard.Question{From: 2, To: 32}
	want(t, c.ask(q, 0), "-1ns")
	c.finish(600 * ms)
	want(t, []any{c.ask(q, 1700*ms), len(c.pending)}, "[0s 0]") // It rests for longer than a cheap one.
	want(t, []any{c.ask(q, 1900*ms), c.ask(q, 2400*ms), len(c.pending)}, "[0s 0s 1]")
	c.finish(2500 * ms)
	want(t, []any{c.ask(q, 2600*ms), c.lead(q)}, "[1.9s 1.2s]")

	c.prepare(c.budget, next, time.Unix(0, 0).Add(2600*ms), c.load(2600*ms))
	c.prepare(c.budget, next, time.Unix(0, 0).Add(2700*ms), c.load(2700*ms))
	want(t, len(c.pending), "1")
	c.finish(3200 * ms)
	next.Recent = 29
	want(t, c.ask(next, 3800*ms), "2.6s")
	want(t, c.ask(next, 5000*ms), "-1ns") // After a lull it would not be fresh.
}

func TestAKeptGraphIsAsOldAsTheJudgesViewUnlessALaterOneAgrees(t *testing.T) {
	n := newShop()
	n.Add(0, ago(200), keepFromFlows, "cart", "checkout")
	n.Add(0, ago(200), 10, "web", "cart")
	n.Records, n.Judged = []outage.Record{}, &judge.Need{AsOf: ago(4), Settled: ago(100).Window(), Final: ago(120).Window()}
	e := engineOf(n)
	age := func() time.Duration {
		a := ask(t, func(done func(*api.BlastAnswer, *api.Error)) {
			e.Blast(BlastFilter{Filter: Filter{Callee: "checkout"}, Depth: DefaultDepth}, done)
		})
		return querytest.Now.Sub(a.AsOf)
	}
	want(t, age(), "4s")
	for i := range n.Parts {
		n.Parts[i].AsOf = ago(0)
	}
	n.Judged.AsOf = ago(0)
	want(t, age(), "1s") // That of the kept counts.
	var unseen outage.Record
	unseen.Service, unseen.Since = "cart", ago(10).Window()
	n.Records = append(n.Records, unseen)
	want(t, age(), "4s")
}
