package httpapi

import (
	"net/http"
	"testing"
)

func TestAQuestionWaitsForTheClockToBeConfirmed(t *testing.T) {
	f := newFixture(t, nil)
	for asked := int32(1); asked <= 2; asked++ { // An answer that is shared waits too.
		if f.want(http.StatusOK, `"stale":false`, "GET /v1/edges", ""); f.node.confirmed.Load() != asked {
			t.Fatalf("%d questions confirmed the clock %d times", asked, f.node.confirmed.Load())
		}
	}
	f.node.Local.ClockUnconfirmed = true
	f.want(http.StatusOK, "to check the time", "GET /v1/edges", "")
}

func TestAScrapeWaitsForTheClockToBeConfirmed(t *testing.T) {
	f := newFixture(t, nil)
	if f.want(http.StatusOK, `leasemap_watch_up{callee="a"} 1`, "GET /metrics/edges?callee=a", ""); f.node.confirmed.Load() != 1 {
		t.Fatalf("a scrape confirmed the clock %d times", f.node.confirmed.Load())
	}
	f.node.Local.ClockUnconfirmed = true
	f.want(http.StatusOK, `leasemap_watch_up{callee="a"} 0`, "GET /metrics/edges?callee=a", "")
}

func TestAScrapeOfWhatIsFailingWaitsForTheClockToBeConfirmed(t *testing.T) {
	f := newFixture(t, nil)
	if f.want(http.StatusOK, "\nleasemap_failing_up 1", "GET /metrics/failing", ""); f.node.confirmed.Load() != 1 {
		t.Fatalf("a scrape confirmed the clock %d times", f.node.confirmed.Load())
	}
}

func TestAScrapeOfWhatIsFailingWaitsForNoReader(t *testing.T) {
	f := newFixture(t, nil)
	for _, g := range []*gate{f.server.light, f.server.detail, f.server.graph, f.server.failing, f.server.heavy} {
		g.slots = 0
	}
	f.want(http.StatusOK, "\nleasemap_failing_up 1", "GET /metrics/failing", "")
}
