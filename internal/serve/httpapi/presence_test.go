package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientThatShutsItsSendingSideIsAnswered(t *testing.T) {
	s := newFixture(t, nil).server
	ended, end := context.WithCancel(t.Context())
	end()
	rt := s.routes[slices.IndexFunc(s.routes, func(rt *route) bool { return rt.path == "/v1/edges" })]
	rt.unshared = true // A shared answer may be ready before the end is noticed.
	synctest.Test(t, func(t *testing.T) {
		if got := s.question(httptest.NewRequestWithContext(ended, http.MethodGet, "/v1/edges?callee=checkout", nil), rt); got.status != http.StatusOK {
			t.Errorf("it got %d", got.status)
		}
	})
}

func TestOnlyAClientThatClosesLaterHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for after, left := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
			request, cancel := context.WithTimeout(t.Context(), after)
			asker, forget := presence(request)
			if time.Sleep(time.Minute); left != (asker.Err() != nil) {
				t.Errorf("a close after %v gives %v", after, asker.Err())
			}
			forget()
			cancel()
		}
	})
}
