package api

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func scopeOf(local string) Scope {
	s := Scope{Network: "east"}
	for text := range strings.FieldsSeq(local) {
		s.Local = append(s.Local, netip.MustParsePrefix(text))
	}
	return s
}

func TestNormalScopeHasTheFewestRanges(t *testing.T) {
	for local, want := range map[string]string{
		"10.0.1.0/24 10.0.0.0/25 10.0.0.128/25":  "[10.0.0.0/23]",
		"10.0.1.0/24 10.0.2.0/24":                "[10.0.1.0/24 10.0.2.0/24]",
		"10.0.0.0/24 10.9.0.0/16 10.0.0.0/8":     "[10.0.0.0/8]",
		"::/0 ::ffff:10.0.0.0/104 2001:db8::/32": "[10.0.0.0/8 ::/0]",
		"0.0.0.0/0 ::/0 0.0.0.0/0":               "[0.0.0.0/0 ::/0]",
	} {
		if got := fmt.Sprint(scopeOf(local).Normal().Local); got != want {
			t.Errorf("%s: got %s, want %s", local, got, want)
		}
	}
}

func TestOnlyWhatLiesInsideLocalIsInTheNetwork(t *testing.T) {
	s := scopeOf("10.244.0.0/17 10.244.128.0/17 ::/0").Normal()
	for text, want := range map[string]string{
		"10.244.3.4": "east", "::ffff:10.244.3.4": "east", "10.244.0.0/16": "east", "2001:db8::1": "east",
		"10.245.0.1": "", "::ffff:10.245.0.1": "", "10.0.0.0/8": "",
	} {
		p, err := ParseRange(text)
		if got := s.NetworkOf(p); got != want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestBadScopesAreRefusedWithTheCause(t *testing.T) {
	for want, s := range map[string]Scope{
		"needs local":       {Network: "east"},
		"needs a network":   {Local: scopeOf("10.0.0.0/8").Local},
		"write 10.0.0.0/24": scopeOf("10.0.0.5/24"),
		"the limit is 256":  scopeOf(strings.Repeat("10.0.0.0/8 ", MaxLocal+1)),
	} {
		if err := s.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnEventsAddressInJSONIsAnAddressOrAPrefix(t *testing.T) {
	for _, text := range []string{"10.0.0.7", "203.0.113.0/24", ""} {
		want := Event{Kind: Acquire, Time: time.Unix(5, 0).UTC(), Workload: "w", Service: "s", UntilReleased: true}
		if err := want.SetAddress(text); err != nil {
			t.Fatal(err)
		}
		data, err := json.Marshal(want)
		if err != nil || strings.Contains(string(data), `"address":"`+text+`"`) != (text != "") {
			t.Fatalf("%q: got %s, %v", text, data, err)
		}
		var got Event
		if err := json.Unmarshal(data, &got); err != nil || got != want {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
}
