package httpapi

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/internal/query"
)

// 400 questions a second come to a gate that can compute 10. Half are one of three, and the rest all differ.
func TestACrowdShutsOutNeitherItselfNorEverybodyElse(t *testing.T) {
	const asked, work = 8000, 50 * time.Millisecond
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			s, g, r := newShared(), newGate(1, 32, 2*time.Second), rand.New(rand.NewPCG(seed, 0))
			g.maxRest, g.favoursCrowds = 100*time.Millisecond, true
			var running, crowd, lone atomic.Int64
			compute := func() reply {
				if running.Add(1) > 1 {
					t.Error("two questions have one slot")
				}
				defer running.Add(-1)
				began := time.Now().Format(time.RFC3339Nano)
				time.Sleep(work)
				return reply{status: http.StatusOK, body: []byte(began)}
			}
			var askers sync.WaitGroup
			for i := range asked {
				key, answered := fmt.Sprint("lone ", i), &lone
				if i%2 == 0 {
					key, answered = fmt.Sprint("crowd ", r.IntN(3)), &crowd
				}
				askers.Go(func() {
					at := time.Now()
					a, _ := s.get(t.Context(), key, job{g, func(context.Context, *visit) reply { return compute() }})
					if a.status != http.StatusOK {
						return
					}
					answered.Add(1)
					if began, _ := time.Parse(time.RFC3339Nano, string(a.plain.body)); at.Sub(began) > shareFor {
						t.Errorf("an answer began %v before its question", at.Sub(began))
					}
				})
				time.Sleep(time.Duration(r.IntN(5000)) * time.Microsecond)
			}
			askers.Wait()
			time.Sleep(time.Second)
			if crowd.Load() < asked/2*95/100 || lone.Load() < 50 || g.inside() != 0 || g.busy() {
				t.Errorf("seed %d: %d of the crowd's %d were answered, and %d others; %d are left", seed, crowd.Load(), asked/2, lone.Load(), g.inside())
			}
		})
	}
}

// Many questions have three readers each, and ten have one. The gate can compute 10 a second.
func TestManySmallCrowdsLeaveLoneReadersTheirShare(t *testing.T) {
	const alone, lasts = 10, 200 * time.Second
	for _, crowds := range []int{45, 60} {
		synctest.Test(t, func(t *testing.T) {
			s, g := newShared(), newGate(1, 32, 2*time.Second)
			g.favoursCrowds = true
			var turns, lone atomic.Int64
			var readers sync.WaitGroup
			for i := range alone + 3*crowds {
				r, key := rand.New(rand.NewPCG(uint64(i), 0)), fmt.Sprint(min(i, alone+(i+3*crowds-alone)%crowds))
				compute := func() reply {
					if turns.Add(1); i < alone {
						lone.Add(1)
					}
					time.Sleep(100 * time.Millisecond)
					return reply{status: http.StatusOK}
				}
				readers.Go(func() {
					for end := time.Now().Add(lasts); time.Now().Before(end); {
						time.Sleep(time.Duration(r.IntN(600_000)) * time.Microsecond)
						s.get(t.Context(), key, job{g, func(context.Context, *visit) reply { return compute() }})
					}
				})
			}
			readers.Wait()
			time.Sleep(time.Second)
			// Half of the turns are shared among all readers alike.
			if share := turns.Load() / 2 * alone / int64(alone+3*crowds); lone.Load() < share/2 {
				t.Errorf("beside %d crowds, lone readers had %d of %d turns, and their share is %d", crowds, lone.Load(), turns.Load(), share)
			}
		})
	}
}

// The same gate always has new questions waiting, and one crowd's answer can be kept.
func TestACrowdsKeptAnswerIsRenewedThoughNewQuestionsNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, g := newShared(), newGate(1, 32, 2*time.Second)
		g.favoursCrowds = true
		j := job{g, func(context.Context, *visit) reply {
			time.Sleep(100 * time.Millisecond)
			return reply{status: http.StatusOK, labels: new(query.Labels)}
		}}
		var askers sync.WaitGroup
		var failed, lone atomic.Int64
		for i := range 3000 {
			askers.Go(func() {
				at := time.Now()
				if a, _ := s.get(t.Context(), "crowd", j); a.status != http.StatusOK || at.Sub(a.began) > recentFor {
					failed.Add(1)
				}
			})
			askers.Go(func() {
				if a, _ := s.get(t.Context(), fmt.Sprint("lone ", i), j); a.status == http.StatusOK {
					lone.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		askers.Wait()
		if time.Sleep(watchFor); failed.Load() > 0 || lone.Load() < 150 {
			t.Errorf("%d of the crowd got no recent answer, and %d others had one of 300 turns", failed.Load(), lone.Load())
		}
	})
}
