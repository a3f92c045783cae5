package httpapi

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestALiveAnswerSaysHowLongItStaysFresh(t *testing.T) {
	const left = 4000 // The fixture's clock stands still, a second after its data.
	f, sent := newFixture(t, nil), time.Now()
	got, err := strconv.ParseInt(f.want(http.StatusOK, `"stale":false`, "GET /v1/edges", "").header.Get(api.FreshHeader), 10, 64)
	if err != nil || got < left || got > left+time.Since(sent).Milliseconds() {
		t.Errorf("it is fresh for %d ms: %v", got, err)
	}
	if got := f.want(http.StatusOK, `"stale":false`, "GET /v1/edges?to=2027-01-05T02:50:00Z", "").header.Get(api.FreshHeader); got != "" {
		t.Errorf("a final answer is fresh for only %s ms", got)
	}
}
