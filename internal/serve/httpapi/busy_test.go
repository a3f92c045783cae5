package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

// A desk answers any question through one gate, in a set time.
type desk struct {
	*shared
	gate     *gate
	computed atomic.Int64
}

func newDesk(cores float64) *desk {
	d := &desk{shared: newShared(), gate: newGate(1, 1024, firstWait)}
	d.gate.cores = cores
	return d
}

func (d *desk) ask(key string, cost time.Duration) (status int, got api.Coverage) {
	a, _ := d.get(context.Background(), key, job{d.gate, func(context.Context, *visit) reply {
		d.computed.Add(1)
		defer time.Sleep(cost)
		return answer(&api.HopsAnswer{Coverage: api.Coverage{AsOf: time.Now(), Warnings: []api.Warning{}}})
	}})
	re := a.reply(func(l *query.Labels) bool { return time.Since(l.AsOf) <= 5*time.Second }, false)
	_ = json.Unmarshal(slices.Concat(re.head, re.body), &got) // A refusal has no coverage.
	return re.status, got
}

func TestAnOverloadedGateAnswersEveryWatcherWithinItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages, cost, cores, length = 200, 20 * time.Millisecond, 0.25, 30 * time.Second // They ask for two cores.
		d, began := newDesk(cores), time.Now()
		var readers sync.WaitGroup
		var stale atomic.Int64
		for page := range pages {
			key := fmt.Sprint(page % 2 * page) // Half of them watch the same.
			readers.Go(func() {
				for time.Sleep(time.Duration(page) * cost); time.Since(began) < length; time.Sleep(2 * time.Second) {
					asked := time.Now()
					status, got := d.ask(key, cost)
					age := time.Since(got.AsOf)
					if status != http.StatusOK || time.Since(asked) > 2*renewalWait || got.Stale != (age > 5*time.Second) || age > length/2 || key == "0" && age > 5*time.Second {
						t.Errorf("page %d got %d after %v: %v old, stale %v", page, status, time.Since(asked), age, got.Stale)
					}
					if got.Stale {
						stale.Add(1)
					}
				}
			})
		}
		readers.Wait()
		if renewals := time.Duration(d.computed.Load()-pages/2) * cost; renewals.Seconds() > cores*(time.Since(began)+burst).Seconds() || stale.Load() == 0 {
			t.Errorf("renewals took %v, and %d answers were stale", renewals, stale.Load())
		}
		time.Sleep(2 * watchFor)
		if synctest.Wait(); d.questions.Len() != 0 || d.bytes != 0 {
			t.Errorf("%d questions and %d bytes are still kept", d.questions.Len(), d.bytes)
		}
	})
}

func TestOnlyABusyNodeGivesAnOldAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(0)
		d.ask("key", time.Second)
		time.Sleep(20 * time.Second)
		if _, got := d.ask("key", time.Second); time.Since(got.AsOf) != time.Second {
			t.Errorf("an idle node's answer is %v old", time.Since(got.AsOf))
		}
		stuck, began := d.gate.enter(demand{}), time.Now()
		for ; time.Since(began) < 2*maxAge; time.Sleep(7 * time.Second) {
			want := http.StatusOK
			if time.Since(began)+time.Second > maxAge {
				want = http.StatusTooManyRequests
			}
			asked := time.Now()
			if status, _ := d.ask("key", 0); status != want || time.Since(asked) > firstWait {
				t.Errorf("after %v it got %d in %v", asked.Sub(began), status, time.Since(asked))
			}
		}
		stuck.leave()
	})
}

func TestACrowdsQuestionIsWorkedOutOnceATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(0)
		for range 10_000 {
			d.ask("key", 0)
			time.Sleep(time.Millisecond)
		}
		if got, want := d.computed.Load(), crowdAsks+int64(10*time.Second/tick); got > want || got < want-2 {
			t.Errorf("it was computed %d times", got)
		}
	})
}

func TestAStuckQuestionHoldsItsTurnOnlyForASlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate(2, 1, firstWait), time.Now()
		g.turns, g.slice = 1, time.Second
		if g.enter(demand{}); g.enter(demand{}) == nil || time.Since(began) != g.slice {
			t.Errorf("the next question waited %v", time.Since(began))
		}
	})
}

func TestKeptAnswersStayWithinTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShared()
		s.room = 1 << 20
		for i := range 300 {
			s.get(t.Context(), fmt.Sprint(i/2), ungated(func(context.Context) reply { return reply{status: http.StatusOK, body: make([]byte, i<<10)} }))
			synctest.Wait()
			kept := 0
			for _, w := range s.questions.Values() {
				if kept += w.bytes; w.last != nil && w != s.large {
					kept += w.last.size
				}
			}
			if kept != s.bytes || kept > s.room {
				t.Fatalf("%d bytes are kept, and %d are counted", kept, s.bytes)
			}
		}
	})
}

func TestAKeptAnswerTurnsStaleAndChangesInNoOtherWay(t *testing.T) {
	const trap = `","stale":false,"warnings":[,"latest":{"rate":1}`
	for _, warnings := range [][]api.Warning{{}, {{Code: api.WarnNotObserved, Message: trap}}} {
		answers := func(c api.Coverage, latest *api.Latest) []any {
			c.Labels = map[string]api.Labels{"cart": {Team: "shop"}, "latest": {Team: "news"}}
			return []any{
				&api.EdgesAnswer{Coverage: c, Edges: []api.Edge{{Caller: trap, Latest: latest}, {Latest: latest}}},
				&api.ChangesAnswer{Coverage: c, New: []api.Change{{Caller: trap, Latest: latest}}},
				&api.HopsAnswer{Coverage: c}, &api.SeriesAnswer{Coverage: c}, &api.BlastAnswer{Coverage: c},
				&api.FailingAnswer{Coverage: c}, &api.PathAnswer{Coverage: c}, &api.ExplainAnswer{Coverage: c},
			}
		}
		for i, fresh := range answers(api.Coverage{Warnings: warnings}, &api.Latest{Rate: 2}) {
			re := newSharedAnswer(answer(fresh), time.Now()).reply(func(*query.Labels) bool { return false }, false)
			want := answer(answers(api.Coverage{Stale: true, Warnings: append([]api.Warning{keptWarning(time.Time{})}, warnings...)}, nil)[i]).body
			if got := slices.Concat(re.head, re.body); !slices.Equal(got, want) {
				t.Errorf("got  %s\nwant %s", got, want)
			}
		}
	}
}

func TestReadersOfOneAnswerTakeItsRoomOnce(t *testing.T) {
	o, whole := newOutbox(), reply{status: http.StatusOK, body: make([]byte, 2<<20)}
	o.large.TryAcquire(o.bytes - 3<<20)
	_, first := o.hold(whole)
	again, second := o.hold(whole)
	first()
	early := o.large.TryAcquire(2 << 20)
	if second(); again.status != http.StatusOK || early || !o.large.TryAcquire(3<<20) {
		t.Errorf("the second reader got %d, and its room was free too early: %v", again.status, early)
	}
}

func TestSharesFollowTheCoresThatAreFree(t *testing.T) {
	var used time.Duration
	s, now := &slack{cores: 4, cpu: func() time.Duration { return used }, factor: 1}, time.Now()
	for _, c := range []struct{ cores, want float64 }{{1, mostSlack}, {3, mostSlack}, {4, leastSlack}, {3, leastSlack}, {2, mostSlack}} {
		for range 20 {
			now, used = now.Add(slackEvery), used+time.Duration(c.cores*float64(slackEvery))
			s.scale(now)
		}
		if got := s.scale(now); got != c.want {
			t.Errorf("with %v cores in use, shares are scaled by %v, not %v", c.cores, got, c.want)
		}
	}
}

func TestNoStatusIsHealthyWhileAnotherNodeRefusesQuestions(t *testing.T) {
	f := newFixture(t, nil)
	f.node.Control.Fleet.Troubles = []string{"b: " + tooBusy, "c: 2 senders hoard credit"}
	f.want(http.StatusOK, `"healthy":false,"problems":["b: `+tooBusy+`"],"troubles":["c: 2 senders hoard credit"]`, "GET /v1/status", "")
}
