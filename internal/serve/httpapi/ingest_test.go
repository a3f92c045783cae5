package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A slowLink takes two seconds over each read.
type slowLink struct{ io.Reader }

func (l slowLink) Read(p []byte) (int, error) {
	time.Sleep(2 * time.Second)
	return l.Reader.Read(p)
}

func TestASlowBodyDoesNotPassForASlowClock(t *testing.T) {
	for _, path := range []string{"/v1/flows", "/v1/leases"} {
		synctest.Test(t, func(t *testing.T) {
			f, w := newFixture(t, nil), httptest.NewRecorder()
			text := fmt.Sprintf(`{"source": "a", "clock": %q}`, time.Now().Format(time.RFC3339Nano))
			f.server.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost"+path, slowLink{strings.NewReader(text)}))
			if behind := time.Since(time.Unix(0, f.node.clock.Load())); w.Code != http.StatusOK || behind != 0 {
				t.Fatalf("%s: status %d, and the clock seems %v behind", path, w.Code, behind)
			}
		})
	}
}
