package httpapi

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A fleetModel has 24 askers. Each answer takes a round trip, and 5 ms of the regions' work, which is done in order.
type fleetModel struct {
	gates [24]*gate

	mu       sync.Mutex
	busyTill time.Time
}

// A served counts what came of some questions. Backlog is the most work that waited in the regions.
type served struct {
	asked, quick, refused int
	backlog               time.Duration
}

func newFleetModel() *fleetModel {
	m := &fleetModel{}
	for i := range m.gates {
		m.gates[i] = newGate(64, 1024, firstWait)
	}
	return m
}

// play asks so many questions a second of some askers, and returns once the last has ended.
func (m *fleetModel) play(rate, askers int, length time.Duration, roundTrip func() time.Duration) (s served) {
	var all sync.WaitGroup
	r := rand.New(rand.NewPCG(uint64(rate), 0))
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(r.ExpFloat64()*float64(time.Second)/float64(rate)) + 1) {
		g, trip, asked := m.gates[r.IntN(askers)], roundTrip(), time.Now()
		all.Go(func() {
			re := g.passAs(demand{}, func(v *visit) reply {
				v.fleetwide = true
				m.mu.Lock()
				wait := max(0, time.Until(m.busyTill)) + 5*time.Millisecond
				m.busyTill, s.backlog = time.Now().Add(wait), max(s.backlog, wait)
				m.mu.Unlock()
				time.Sleep(wait + trip)
				return reply{status: http.StatusOK}
			})
			m.mu.Lock()
			defer m.mu.Unlock()
			if s.asked++; re.status != http.StatusOK {
				s.refused++
			} else if time.Since(asked) <= time.Second {
				s.quick++
			}
		})
	}
	all.Wait()
	return s
}

func usualTrip() time.Duration { return 200 * time.Millisecond }

func TestQuestionsBeyondWhatTheRegionsCanAnswerAreRefusedByTheirAskers(t *testing.T) {
	for _, rate := range []int{300, 1000} {
		synctest.Test(t, func(t *testing.T) {
			m := newFleetModel()
			m.play(rate, 24, time.Minute, usualTrip)
			s := m.play(rate, 24, 30*time.Second, usualTrip)
			t.Logf("%d a second: %+v", rate, s)
			if s.quick < 30*150 || s.backlog > time.Second {
				t.Errorf("the regions can answer 200 a second, and at %d got %+v", rate, s)
			}
			m.play(100, 24, 20*time.Second, usualTrip)
			if s = m.play(100, 24, 30*time.Second, usualTrip); s.quick != s.asked {
				t.Errorf("after the crowd had left: %+v", s)
			}
		})
	}
}

func TestSomeSlowAnswersOrAStallRefuseNoQuestion(t *testing.T) {
	for _, askers := range []int{4, 24} {
		synctest.Test(t, func(t *testing.T) {
			m, r, began := newFleetModel(), rand.New(rand.NewPCG(1, 0)), time.Now()
			s := m.play(100, askers, 2*time.Minute, func() time.Duration {
				if left := 32*time.Second - time.Since(began); left > 0 && left < 2*time.Second {
					return left + usualTrip()
				} else if r.IntN(12) == 0 {
					return 1500 * time.Millisecond
				}
				return usualTrip()
			})
			if t.Logf("%d askers: %+v", askers, s); s.refused > 0 {
				t.Errorf("with %d askers: %+v", askers, s)
			}
		})
	}
}
