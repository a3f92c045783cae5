package recompute

import "testing"

func TestRanges(t *testing.T) {
	const internet = "acquire 0 0.0.0.0/0 net internet; "
	for name, tc := range map[string]struct{ events, edges string }{
		"an address's own owner comes first": {internet + "flow 5 1 9", "web -> internet 1"},
		"the longest prefix wins":            {internet + "acquire 0 10.0.0.8/30 p pay; flow 5 1 11; flow 5 1 12", "web -> internet 1; web -> pay 1"},
		"a released prefix gives way":        {internet + "acquire 0 10.0.0.8/30 p pay; release 5 10.0.0.8/30 p; flow 5 1 9", "web -> internet 1"},
		"a later range ends no other lease":  {"acquire 3 10.0.0.0/24 p pay; flow 5 1 9", "web -> pay 1"},
		"two claims end the search":          {internet + "acquire 0 2 ads-1 ads; flow 5 1 2", "web -> (unattributed) 1"},
		"a pod range keeps a wider name off": {internet + "acquire 0 10.0.0.0/24 pods (unattributed); release 2 2 co-1; flow 5 1 2", "web -> (unattributed) 1"},
		"a /32 is the address":               {"acquire 3 10.0.0.2/32 ads-1 ads; flow 5 1 2", "web -> ads 1"},
		"::/0 covers no IPv4 address":        {"acquire 0 ::/0 v6 v6; flow 5 1 9; flow 5 1 2001:db8::1", "web -> (unattributed) 1; web -> v6 1"},
		"0.0.0.0/0 covers no IPv6 address":   {internet + "flow 5 1 ::1", "web -> (unattributed) 1"},
		"a mapped prefix is its IPv4 prefix": {"acquire 0 ::ffff:10.0.0.0/120 p pay; release 6 10.0.0.0/24 p; flow 5 1 9; flow 6 1 9", "web -> (unattributed) 1; web -> pay 1"},
		"a too-late range spares the past":   {"acquire 0@10 10.0.0.0/8 p pay; flow 5 1 9; flow 15 1 9", "web -> (unattributed) 1; web -> pay 1"},
		"a range may belong to a middlebox":  {"acquire 0 10.1.0.0/16 cdn cdn gateway; route 0 cdn 443 checkout 80; flow 5 1 10.1.2.3 443", "web -> checkout via cdn 1"},
	} {
		wantEdges(t, name, tc.events, tc.edges)
	}
}

func TestNetworks(t *testing.T) {
	const pods = "east: acquire 0 10.244.0.7 cart-1 cart; west: acquire 1 10.244.0.7 ads-1 ads; "
	for name, tc := range map[string]struct{ events, edges string }{
		"one IP in two networks":             {pods + "east: flow 5 10.244.0.7 2; west: flow 5 10.244.0.7 2", "ads -> checkout 1; cart -> checkout 1"},
		"the shared network sees no other":   {pods + "flow 5 10.244.0.7 2", "(unattributed) -> checkout 1"},
		"no fallback to the shared network":  {"acquire 0 10.244.0.8 vm-1 vm; east: flow 5 10.244.0.8 2", "(unattributed) -> checkout 1"},
		"an address outside local is shared": {"east: acquire 0 9 db-1 db; west: flow 5 1 9", "web -> db 1"},
		"local itself is in the network":     {"east: acquire 0 10.244.0.0/16 p pods; east: flow 5 1 10.244.1.1; flow 5 1 10.244.1.1", "web -> (unattributed) 1; web -> pods 1"},
		"a prefix over local is shared":      {"east: acquire 0 10.0.0.0/8 c corp; east: flow 5 1 10.244.1.1; west: flow 5 1 9", "web -> (unattributed) 1; web -> corp 1"},
	} {
		wantEdges(t, name, tc.events, tc.edges)
	}
}

func TestRivalClaims(t *testing.T) {
	const (
		cart       = "a: hold 0 7 cart-1 cart; flow 5 7 2; "
		toCart     = "cart -> checkout 1"
		toAds      = "ads -> checkout 1"
		toNobody   = "(unattributed) -> checkout 1"
		thenToCart = toNobody + "; " + toCart
	)
	for name, tc := range map[string]struct{ events, edges string }{
		"another source does not end it":        {"b: acquire 2 7 ads-1 ads", toNobody},
		"the rival's release gives it back":     {"b: hold 2 7 ads-1 ads; b: release 6 7 ads-1; flow 6 7 2", thenToCart},
		"its own release gives it to the rival": {"b: acquire 2 7 ads-1 ads; c: release 3 7 cart-1", toAds},
		"its own source ends it":                {"a: acquire 2 7 ads-1 ads", toAds},
		"it ends an earlier plain lease":        {"b: acquire -2 7 ads-1 ads", toCart},
		"any source that sent it ends it":       {"b: acquire 0 7 cart-1 cart; b: acquire 2 7 ads-1 ads", toAds},
		"a copy of the later acquire ends it":   {"b: acquire 2 7 ads-1 ads; a: acquire 2 7 ads-1 ads", toAds},
		"one copy makes it until released":      {"c: acquire 0 7 cart-1 cart; b: acquire 2 7 ads-1 ads", toNobody},
		"one workload is one claim":             {"b: hold 2 7 cart-1 cart", toCart},
		"its newest acquire names it":           {"b: hold 2 7 cart-1 ads", toAds},
		"a too-late copy spares the past":       {"b: acquire 2 7 ads-1 ads; b: hold 0@10 7 cart-1 cart; flow 15 7 2", toNobody + "; " + toAds},
		"retiring releases it":                  {"a: retire 6; flow 6 7 2", thenToCart},
		"retiring leaves it to the rival":       {"b: acquire 2 7 ads-1 ads; a: retire 4", toAds},
		"retiring spares a plain lease":         {"b: acquire 2 7 ads-1 ads; a: retire 4; b: retire 4", toAds},
		"retiring spares another's copy":        {"b: hold 0 7 cart-1 cart; a: retire 2; b: retire 6; flow 6 7 2", thenToCart},
		"retiring reaches past the progress":    {"a: retire 1; a: hold 2 7 ads-1 ads", toNobody},
		"retiring spares settled windows":       {"a: retire 1@10; flow 10 7 2", thenToCart},
	} {
		wantEdges(t, name, cart+tc.events, tc.edges)
	}
}

func TestRetiringSparesLaterAcquiresButNotRepeats(t *testing.T) {
	const repeated = "a: hold 0 8 cart-1 cart"
	got := play([]string{repeated, "a: retire 1", repeated, "a: hold 2 7 ads-1 ads", "flow 5 7 8"}).Total().Hops
	if got[Hop{Caller: "ads", Callee: nobody.service}] != 1 {
		t.Fatalf("got %v", got)
	}
}
