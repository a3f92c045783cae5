package query

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestAnswersWarnOfLeasesThatNobodyHasSentSinceARestore(t *testing.T) {
	n := newShop()
	n.Control.Unvouched = []control.Unverified{{Service: "cart", Source: "file", From: ago(100), To: hop.Forever}}
	n.Add(0, ago(200), 1, "cart", "checkout")
	n.Add(0, ago(5), 1, "cart", "checkout")
	n.Add(0, ago(5), 1, "web", "search")
	want(t, codes(edgesOf(t, n, Filter{Callee: "checkout"}).Warnings), "[restored]")
	want(t, codes(blastOf(t, n, Filter{Callee: "checkout"}).Warnings), "[restored]")
	want(t, codes(edgesOf(t, n, Filter{Callee: "search"}).Warnings), "[]")
	n.Add(0, ago(5), 1, api.Unattributed, "search")
	want(t, codes(edgesOf(t, n, Filter{Callee: "search"}).Warnings), "[restored unattributed_share]")
	want(t, codes(edgesOf(t, n, Filter{Callee: "checkout", Range: Range{To: ago(150).UTC()}}).Warnings), "[]")
}

func TestWhoisWarnsOfALeaseThatNobodyHasSentSinceARestore(t *testing.T) {
	n := newShop()
	n.Control.Unvouched = []control.Unverified{{Service: "cart", Source: "file", From: ago(100), To: hop.Forever}}
	for _, c := range []struct {
		ip             string
		ago            int
		whois, history string
	}{{"10.0.0.2", 50, "[restored]", "[restored]"}, {"10.0.0.2", 200, "[]", "[restored]"}, {"10.0.0.1", 50, "[]", "[]"}} {
		address := Address{IP: netip.MustParseAddr(c.ip)}
		a, refusal := engineOf(n).Whois(address, ago(c.ago).UTC())
		history, historyRefusal := engineOf(n).History(address, Range{})
		if refusal != nil || historyRefusal != nil {
			t.Fatal(refusal, historyRefusal)
		}
		want(t, codes(a.Warnings), c.whois)
		want(t, codes(history.Warnings), c.history)
	}
}
