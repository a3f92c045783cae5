package e2e

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestARenewalThatAnEarlierReleasesEndWouldCutOffStopsItsImport(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"10.0.0.7", "10.0.0.0/29"} {
		leased := strings.NewReplacer("10.0.0.7", place).Replace
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			s := startSeries(t)
			// This is how release 0.4.1 imported a term of ten minutes.
			s.load(leased("kind,time,address,workload,service\nacquire,@0,10.0.0.9,db-1,db\nacquire,@0,10.0.0.7,cart-1,cart\nrelease,@10,10.0.0.7,cart-1,\n"+
				"acquire,@0,10.0.0.0,router-1,router\nacquire,@0,10.0.0.2/31,dns-1,dns\nacquire,@0,10.0.0.1,gate-1,gate\n"), callsAt(1))
			c, err := client.New(client.Config{Nodes: []string{s.Addr(0)}})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if _, err := c.SendLeases(t.Context(), api.LeaseRequest{Source: "import-036e0d8d7de0", CompleteBefore: s.at(0), Last: true}); err != nil {
				t.Fatal(err)
			}
			s.wantFailure("if the row is a renewal, start it then", leased(leaseTable+"@5,@20,10.0.0.7,cart-1,cart\n"), callsAt(6, 15))
			s.load(leased(leaseTable + "@5,@20,10.0.0.7,cart-1,cart\n@10,@20,10.0.0.7,cart-1,cart\n@15,@30,10.0.0.7,cart-1,cart\n"))
			s.load(leased(leaseTable+"@5,@20,10.0.0.7,cart-1,cart\n"), callsAt(6, 15))
			s.want(1, 15, "[cart:3] []")
		})
	}
}
