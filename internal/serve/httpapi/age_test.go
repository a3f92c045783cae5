package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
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
