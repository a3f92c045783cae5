package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestControlHearsOfABodyThatFoundNoRoom(t *testing.T) {
	f := newFixture(t, nil)
	for path, m := range map[string]*room{"flows": f.server.flowRoom, "leases": f.server.leaseRoom} {
		for m.bytes.TryAcquire(freeBytes) {
		}
		f.want(429, "memory for request bodies", "POST /v1/"+path, strings.Repeat(" ", 4*freeBytes))
		if want := map[string]control.Crowding{"flows": control.CrowdedFlows, "leases": control.CrowdedLeases}[path]; f.node.crowded.Load() != int32(want) {
			t.Errorf("after a refusal of %s, control was told %d", path, f.node.crowded.Load())
		}
	}
}

func TestABodyThatStallsIsNoCrowding(t *testing.T) {
	f := newFixture(t, nil)
	r := httptest.NewRequest(http.MethodPost, "http://localhost/v1/flows", iotest.ErrReader(os.ErrDeadlineExceeded))
	r.Header.Set("Content-Type", "application/json")
	w := httptest.NewRecorder()
	if f.server.ServeHTTP(w, r); w.Code != http.StatusTooManyRequests || f.node.crowded.Load() != 0 {
		t.Errorf("it got %d %s, and control was told %d", w.Code, w.Body, f.node.crowded.Load())
	}
}

func TestABodyThatFindsNoRoomAndThenStallsIsNoCrowding(t *testing.T) {
	f := newFixture(t, nil)
	for f.server.flowRoom.bytes.TryAcquire(freeBytes) {
	}
	body := io.MultiReader(strings.NewReader(strings.Repeat(" ", 4*freeBytes)), iotest.ErrReader(os.ErrDeadlineExceeded))
	r := httptest.NewRequest(http.MethodPost, "http://localhost/v1/flows", body)
	w := httptest.NewRecorder()
	if f.server.ServeHTTP(w, r); w.Code != http.StatusTooManyRequests || f.node.crowded.Load() != 0 {
		t.Errorf("it got %d %s, and control was told %d", w.Code, w.Body, f.node.crowded.Load())
	}
}
