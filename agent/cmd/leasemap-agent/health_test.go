package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestLoopThatHasNotBegunOrIsStuckIsNotLive(t *testing.T) {
	p := &pulse{awaited: true}
	want := func(status int) {
		t.Helper()
		w := httptest.NewRecorder()
		if p.ServeHTTP(w, nil); w.Code != status {
			t.Errorf("got %d, want %d", w.Code, status)
		}
	}
	want(http.StatusServiceUnavailable)
	p.beat()
	want(http.StatusOK)
	p.last.Store(new(time.Now().Add(-2 * stuckAfter)))
	want(http.StatusServiceUnavailable)
}
