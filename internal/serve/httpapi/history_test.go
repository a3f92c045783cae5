package httpapi

import (
	"net/http"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

const historyOfOne = "GET /v1/whois/history?address=10.9.0.1"

func TestALongHistoryIsAHeavyQuestion(t *testing.T) {
	f := newFixture(t, nil)
	f.server.heavy = newGate(0, 0, 0)
	f.want(http.StatusOK, "holders", historyOfOne+"&since=1h", "")
	f.want(http.StatusTooManyRequests, "busy", historyOfOne+"&since=2h", "")
	f.want(http.StatusTooManyRequests, "busy", historyOfOne, "")
}

func TestAHistoryOfTooManyHoldersIsRefused(t *testing.T) {
	f, events := newFixture(t, nil), make([]api.Event, 100_001)
	for i := range events {
		at := querytest.Ago(0).UTC().Add(time.Duration(i-len(events)) * 100 * time.Millisecond)
		events[i] = api.Event{Kind: api.Acquire, Time: at, Address: netip.MustParseAddr("10.9.0.1"), Workload: strconv.Itoa(i), Service: "job"}
	}
	f.node.Lease(events...)
	f.want(http.StatusBadRequest, "shorter", historyOfOne, "")
	f.want(http.StatusOK, "holders", historyOfOne+"&since=1m", "")
}
