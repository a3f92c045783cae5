package query

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestAnswersWarnOfLeasesThatNobodyHasSentSinceARestore(t *testing.T) {
	n := newShop()
	n.Control.Unvouched = []control.Unvouched{{Service: "cart", Source: "file", From: ago(100), To: hop.Forever}}
	n.Add(0, ago(200), 1, "cart", "checkout")
	n.Add(0, ago(5), 1, "cart", "checkout")
	n.Add(0, ago(5), 1, "web", "search")
	want(t, codes(edgesOf(t, n, Filter{Callee: "checkout"}).Warnings), "[restored]")
	want(t, codes(blastOf(t, n, Filter{Callee: "checkout"}).Warnings), "[restored]")
	want(t, codes(edgesOf(t, n, Filter{Callee: "search"}).Warnings), "[]")
	want(t, codes(edgesOf(t, n, Filter{Callee: "checkout", Range: Range{To: ago(150).UTC()}}).Warnings), "[]")
}
