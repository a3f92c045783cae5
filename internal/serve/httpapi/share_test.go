package httpapi

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func ungated(compute func(context.Context) reply) job {
	return job{newGate(1, 0, 0), func(wanted context.Context, _ *visit) reply { return compute(wanted) }}
}

func TestAnAnswerThatBeganLongBeforeAQuestionIsNotGivenToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShared()
		var computed byte
		compute := func(context.Context) reply {
			computed++
			r := reply{status: http.StatusOK, body: []byte{computed}}
			time.Sleep(8 * time.Second)
			return r
		}
		var askers sync.WaitGroup
		for after, want := range map[time.Duration]byte{0: 1, shareFor / 2: 1, 6 * time.Second: 2, 7 * time.Second: 2} {
			askers.Go(func() {
				time.Sleep(after)
				if a, _ := s.get(t.Context(), "key", ungated(compute)); a.plain.body[0] != want {
					t.Errorf("a question after %v got answer %d, not %d", after, a.plain.body[0], want)
				}
			})
		}
		askers.Wait()
	})
}

func TestAnAnswerIsAbandonedOnceAllWhoAskedHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newShared(), time.Now()
		var askers sync.WaitGroup
		for _, patience := range []time.Duration{time.Second, 3 * time.Second} {
			askers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				s.get(ctx, "key", ungated(func(wanted context.Context) reply {
					if <-wanted.Done(); time.Since(began) != 3*time.Second {
						t.Errorf("it was abandoned after %v", time.Since(began))
					}
					time.Sleep(2 * time.Second)
					return reply{status: http.StatusServiceUnavailable}
				}))
			})
		}
		time.Sleep(4 * time.Second)
		if a, _ := s.get(t.Context(), "key", ungated(func(context.Context) reply { return reply{status: http.StatusOK} })); a.plain.status != http.StatusOK {
			t.Error("a later question got the abandoned answer")
		}
		askers.Wait()
	})
}

func TestAQuestionWhoseAskerHasLeftIsNotAnswered(t *testing.T) {
	s := newFixture(t, nil).server
	p := parseParams("callee=checkout", []string{"callee"})
	_, compute := s.askEdges(p)
	var leave context.CancelFunc
	p.wanted, leave = context.WithCancel(t.Context())
	before := compute().status
	if leave(); before != http.StatusOK || compute().status != http.StatusServiceUnavailable {
		t.Errorf("it got %d, and then %d", before, compute().status)
	}
}
