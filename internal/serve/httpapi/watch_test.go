package httpapi

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/internal/serve/metrics"
)

func TestWatchListIsCheckedAndBounded(t *testing.T) {
	f := newFixture(t, nil)
	f.want(200, `leasemap_watch_known{callee="a\"b"} 0`, "GET /metrics/edges?callee=checkout&callee=checkout&callee=a%22b", "")
	long := "callee=x"
	for i := range metrics.MaxWatched {
		long += fmt.Sprint("&callee=", i)
	}
	for query, why := range map[string]string{"": "only callee", "callee=a&service=b": "only callee", long: "1 to 100", "callee=": "missing", "callee=%ff": "UTF-8"} {
		f.want(400, why, "GET /metrics/edges?"+query, "")
	}
}
