package address

import (
	"net/netip"
	"testing"
)

func parse(s string) Address { return FromPrefix(Shared, netip.MustParsePrefix(s)) }

func TestEachRangeHasOneForm(t *testing.T) {
	for written, want := range map[string]string{
		"10.1.2.3/32": "10.1.2.3/32", "10.1.2.3/8": "10.0.0.0/8", "1.2.3.4/0": "0.0.0.0/0",
		"::ffff:10.1.2.3/120": "10.1.2.0/24", "::ffff:10.1.2.3/96": "0.0.0.0/0", "::ffff:10.1.2.3/95": "::fffe:0:0/95",
		"2001:db8:ffff::1/33": "2001:db8:8000::/33", "2001:db8::1/128": "2001:db8::1/128", "2001:db8::1/0": "::/0",
	} {
		if got := parse(written); got != parse(want) || got.Prefix().String() != want {
			t.Errorf("%s is %s, want %s", written, got, want)
		}
	}
	if got := From(Shared, netip.MustParseAddr("::ffff:10.1.2.3")); got != parse("10.1.2.3/32") || got.IsRange() {
		t.Errorf("a mapped IP is %s", got)
	}
}

func TestRangeCoversOnlyItsOwnFamilyAndNetwork(t *testing.T) {
	all := []string{"0.0.0.0/0", "10.0.0.0/8", "10.0.0.0/9", "10.128.0.1/32", "11.0.0.0/32", "::/0", "::/64", "::1/128", "2001:db8::/32"}
	for _, a := range all {
		for _, b := range all {
			outer, inner := netip.MustParsePrefix(a), netip.MustParsePrefix(b)
			want := outer.Contains(inner.Addr()) && outer.Bits() <= inner.Bits()
			if parse(a).Covers(parse(b)) != want || parse(a).Covers(FromPrefix(1, inner)) {
				t.Errorf("%s covers %s: want %v, and never in another network", a, b, want)
			}
		}
	}
}
