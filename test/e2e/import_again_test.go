package e2e

import (
	"fmt"
	"testing"
)

func TestALongerCaptureRenewsItsLeases(t *testing.T) {
	t.Parallel()
	s := startSeries(t)
	run(t, "sources", "declare", "hold", "--kind", "leases", "--to", s.Addr(0))
	var captures []string
	for minute := 1; minute <= 3; minute++ {
		captures = append(captures, fmt.Sprintf(`{"flow":{"time":"@%d","IP":{"source":"10.0.0.7","destination":"10.0.0.9"},"source":{"namespace":"shop","pod_name":"cart-0"},`+
			`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}}}}`+"\n", minute, 40000+minute))
		run(t, append(s.args(captures), "--hubble-leases")...)
	}
	run(t, "sources", "retire", "hold", "--kind", "leases", "--to", s.Addr(0))
	s.want(1, 3, "[shop/cart:3] []")
}

func TestARangeIsRenewedThoughNarrowerLeasesBeginIt(t *testing.T) {
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+database+"@0,@10,10.0.0.0/24,office,office\n@0,,10.0.0.0/30,lab,lab\n@0,,10.0.0.4,gate,gate\n", callsAt(1))
	s.load(leaseTable+"@10,@20,10.0.0.0/24,office,office\n", callsAt(10, 19))
	s.want(1, 19, "[office:3] []")
}

func TestARowWhoseSettledEndIsMovedLaterIsRefused(t *testing.T) {
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+"@0,@10,10.0.0.7,cart-1,cart\n@15,,10.0.0.9,db-1,db\n", callsAt(1, 15))
	s.want(1, 1, "[cart:1] []")
	s.wantFailure("if the row is a renewal, start it then", leaseTable+"@0,@30,10.0.0.7,cart-1,cart\n", callsAt(20))
}

func TestACaptureEndsNoLeaseThatAnotherCarriesOn(t *testing.T) {
	t.Parallel()
	s := startSeries(t)
	run(t, "sources", "declare", "hold", "--kind", "leases", "--to", s.Addr(0))
	// The second lies inside the first, and the third begins and ends earlier.
	for node, minutes := range [][]int{{2, 5, 9}, {6, 7}, {1, 3}} {
		var capture string
		for _, minute := range minutes {
			capture += fmt.Sprintf(`{"flow":{"time":"@%d","IP":{"source":"10.0.0.7","destination":"10.0.1.%d"},"source":{"namespace":"shop","pod_name":"cart-0"},`+
				`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}}}}`+"\n", minute, node+1, 40000+minute)
		}
		run(t, append(s.args([]string{capture}), "--hubble-leases", "--distinct")...)
	}
	run(t, "sources", "retire", "hold", "--kind", "leases", "--to", s.Addr(0))
	s.want(1, 9, "[shop/cart:7] []")
}
