package query

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestWhoisWarnsOfTheTimeThatARestoreLost(t *testing.T) {
	n, address := newShop(), Address{IP: netip.MustParseAddr("10.0.0.77")}
	n.Control.Notices = n.Control.Notices.With(control.Notice{Code: control.Restored, From: ago(600), To: ago(300)})
	for at, text := range map[int]string{700: "[]", 400: "[restored]"} {
		a, refusal := engineOf(n).Whois(address, ago(at).UTC())
		if refusal != nil {
			t.Fatal(refusal)
		}
		want(t, codes(a.Warnings), text)
	}
}
