package outage_test

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
)

func TestOnlyAResolverExplainsErrorsForWhichItsVictimFoundNoBackend(t *testing.T) {
	for name, c := range map[string]struct {
		port       uint16
		rejectedAt string
		unready    bool
		want       []string
	}{
		"the gateway's lookups fail": {53, "ingress", false, []string{"cause"}},
		"its relays fail":            {80, "ingress", false, []string{"cause", "catalog"}},
		"another gateway rejects":    {53, "other", false, []string{"cause", "catalog"}},
		"the backend returns errors": {53, "", false, []string{"cause", "catalog"}},
		"the backend is unready":     {53, "ingress", true, []string{"cause", "catalog"}},
	} {
		served, failed := row("web", 100, 0), row("web", 100, 100)
		served.Via, failed.Via, failed.RejectedAt, failed.Upstream = "ingress", "ingress", c.rejectedAt, 1
		cause := down("ingress").ranked("cause")
		cause[0].Victims[0].Relay, cause[0].Victims[0].Ports = true, []uint16{c.port}
		catalog := new(scene).repeat(10, outage.Window{Errors: signal(served)}).repeat(10, outage.Window{Errors: signal(failed), Unready: c.unready}).ranked("catalog")
		wantPages(t, name, slices.Concat(cause, catalog), c.want...)
		cause[0].Victims[0].LastBad -= 5
		wantPages(t, name+", and then stop", slices.Concat(cause, catalog), "cause", "catalog")
		cause[0].Victims[0].LastBad += 5
		cause[0].Victims[0].Recent.Bad /= 5
		wantPages(t, name+", in part", slices.Concat(cause, catalog), "cause", "catalog")
	}
}
