package query

import (
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
)

// With Kubernetes' default traffic policy, every client of an ingress has a machine's address.
func TestErrorsBehindAnIngressPageThoughItsClientsAreMachines(t *testing.T) {
	all := outage.Count{Calls: 3000, Bad: 3000}
	for via, pages := range map[string]bool{"ingress": true, "": false} {
		victim := outage.Victim{Path: outage.Path{Caller: "node:n1", Via: via}, Since: 1, Count: all, Recent: all}
		o := outage.Outage{Kind: outage.Errors, Since: 1, Count: all, Recent: all.Calls, Victims: []outage.Victim{victim}}
		if got := DescribeOutages([]outage.Ranked{{Record: outage.Record{Service: "checkout", Outage: o}}}); got[0].Pages != pages {
			t.Errorf("by %q, it is %+v", via, got[0])
		}
	}
}
