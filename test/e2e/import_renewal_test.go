package e2e

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestARenewalThatAnEarlierReleasesEndWouldCutOffStopsItsImport(t *testing.T) {
	t.Parallel()
	s := startSeries(t)
	// This is how release 0.4.1 imported a term of ten minutes.
	s.load("kind,time,address,workload,service\nacquire,@0,10.0.0.9,db-1,db\nacquire,@0,10.0.0.7,cart-1,cart\nrelease,@10,10.0.0.7,cart-1,\n", callsAt(1))
	c, err := client.New(client.Config{Nodes: []string{s.Addr(0)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.SendLeases(t.Context(), api.LeaseRequest{Source: "import-036e0d8d7de0", CompleteBefore: s.at(0), Last: true}); err != nil {
		t.Fatal(err)
	}
	s.wantFailure("if the row is a renewal, start it then", leaseTable+"@5,@20,10.0.0.7,cart-1,cart\n", callsAt(6, 15))
	s.load(leaseTable + "@5,@20,10.0.0.7,cart-1,cart\n@10,@20,10.0.0.7,cart-1,cart\n@15,@30,10.0.0.7,cart-1,cart\n")
	s.load(leaseTable+"@5,@20,10.0.0.7,cart-1,cart\n", callsAt(6, 15))
	s.want(1, 15, "[cart:3] []")
}
