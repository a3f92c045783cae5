package httpapi

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

func TestAKeptAnswersAgeCountsFromWhenItsReadingBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 2 * time.Second
		s, g := newFixture(t, nil).server, newDesk(1).gate
		slow := &route{ask: func(*params) (*gate, func() reply) {
			return g, func() reply {
				time.Sleep(cost)
				return answer(&api.HopsAnswer{Coverage: api.Coverage{Stale: true}})
			}
		}}
		for _, want := range []time.Duration{0, cost + renewalWait} {
			if got := s.question(httptest.NewRequest(http.MethodGet, "/", nil), slow).age; got != want {
				t.Errorf("the age is %v, want %v", got, want)
			}
		}
		time.Sleep(2 * watchFor)
	})
}

type fakeFleet struct {
	query.Fleet
	west query.Reach
}

func (f *fakeFleet) Regions() []query.Reach { return []query.Reach{f.west} }

func TestNoAnswerIsKeptFromBeforeARegionWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, g, fleet := newFixture(t, nil).server, newDesk(1).gate, &fakeFleet{west: query.Reach{Name: "west"}}
		s.fleet = fleet
		slow := &route{ask: func(*params) (*gate, func() reply) {
			partial := fleet.west.Problem != ""
			return g, func() reply {
				time.Sleep(2 * time.Second)
				return answer(&api.HopsAnswer{Coverage: api.Coverage{Stale: true, Partial: partial}})
			}
		}}
		for _, fleet.west.Problem = range []string{"", "is out of reach"} {
			got := s.question(httptest.NewRequest(http.MethodGet, "/", nil), slow)
			if bytes.Contains(got.body, []byte(`"partial":true`)) != (fleet.west.Problem != "") {
				t.Errorf("while west %q, the answer is %s", fleet.west.Problem, got.body)
			}
		}
		time.Sleep(2 * watchFor)
	})
}
