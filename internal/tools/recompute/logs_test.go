package recompute

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/tools/records"
)

const chainLeases = `kind,time,address,workload,service,role
acquire,2027-01-01T00:00:00Z,10.1.0.11,web-1,web,
acquire,2027-01-01T00:00:00Z,10.1.0.12,tv-1,tv,
acquire,2027-01-01T00:00:00Z,10.1.0.4,edge-1,edge,gateway
acquire,2027-01-01T00:00:00Z,10.1.0.2,ingress-1,ingress,proxy
acquire,2027-01-01T00:00:00Z,10.1.0.21,checkout-1,checkout,
`

// wantRequests recomputes a file of request bodies, and checks the requests of its one window.
func wantRequests(t *testing.T, bodies []string, want map[string]int64) {
	t.Helper()
	leases := filepath.Join(t.TempDir(), "leases.csv")
	if err := os.WriteFile(leases, []byte(chainLeases), 0o600); err != nil {
		t.Fatal(err)
	}
	set, err := records.Load(t.Context(), []string{leases, records.Stdin}, strings.NewReader(strings.Join(bodies, "\n")), records.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	result, err := New().ResultWith(t.Context(), set)
	if err != nil || len(result) != 1 {
		t.Fatal(result, err)
	}
	got := map[string]int64{}
	for call, n := range result[0].Requests {
		got[call.String()] = n
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func requestBody(seq int, client, middlebox, backend string) string {
	return fmt.Sprintf(`{"source":"log","seq":%d,"requests":[{"time":"2027-01-09T12:00:01Z","src":"10.1.0.%s:5","dst":"10.1.0.%s:80","backend":"10.1.0.%s:80","status":200}]}`,
		seq, client, middlebox, backend)
}

func TestTheRequestsOfABodyCountOnce(t *testing.T) {
	wantRequests(t, []string{requestBody(1, "11", "2", "21"), requestBody(2, "11", "2", "21"), requestBody(1, "11", "2", "21")},
		map[string]int64{"web -> checkout via ingress": 2})
}

func TestARequestThatTwoProxiesLogReachesItsBackendOnce(t *testing.T) {
	wantRequests(t, []string{
		requestBody(1, "11", "4", "2"), requestBody(2, "11", "2", "21"), requestBody(3, "12", "4", "2"),
		`{"source":"probe","seq":1,"flows":[{"time":"2027-01-09T12:00:01Z","src":"10.1.0.2:5","dst":"10.1.0.21:80"}]}`,
	}, map[string]int64{"web -> checkout via ingress": 1, "web -> ingress via edge (unresolved)": 1, "tv -> checkout via edge,ingress": 1})
}
