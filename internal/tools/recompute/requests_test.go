package recompute

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// claimsOf reads some requests of one source, in which each @ is followed by minutes and seconds.
func claimsOf(t *testing.T, requests ...string) *Map {
	t.Helper()
	m, text := New(), ""
	for _, r := range requests {
		text += `{"source": "a", "clock": "@59:00Z", ` + r + "}\n"
	}
	text = strings.NewReplacer(`"cart",`, `"address": "10.0.0.7", "workload": "cart", "service": "cart",`, "@", "2027-01-01T00:").Replace(text)
	if err := m.ReadClaims(strings.NewReader(text)); err != nil {
		t.Fatal(err)
	}
	return m
}

var (
	claimedIP    = netip.MustParseAddr("10.0.0.7")
	secondMinute = time.Date(2027, 1, 1, 0, 1, 40, 0, time.UTC)
)

func TestClaimsAreReadAsAClusterTookThem(t *testing.T) {
	const opening = `"open": true, "run": "1", "complete_before": "@05:00Z", "claims": [{"cart", "sure": {"from": "@00:00Z"}}]`
	for name, requests := range map[string][]string{
		"a bare last gives progress": {
			`"open": true, "run": "1", "claims": [{"cart", "sure": {"from": "@00:00Z", "until": "@02:30Z"}}]`,
			`"epoch": 1, "last": true`, `"open": true, "run": "2", "complete_before": "@05:00Z"`,
		},
		"a verdict":                        {opening, `"epoch": 1, "claims": [{"cart", "effective_from": "@05:00Z"}]`},
		"a listing leaves out a beginning": {opening, `"open": true, "run": "2", "claims": [{"cart", "sure": {"from": "@04:00Z"}}]`},
	} {
		if got := claimsOf(t, requests...).Claims("", claimedIP, secondMinute); len(got) != 1 || got[0].Service != "cart" {
			t.Errorf("%s, and the claims are %+v", name, got)
		}
	}
}

func TestAVerdictOutlastsItsRevision(t *testing.T) {
	m := claimsOf(t, `"open": true, "run": "1", "complete_before": "@05:00Z"`,
		`"epoch": 1, "claims": [{"cart", "sure": {"from": "@00:00Z"}, "effective_from": "@05:00Z"}]`,
		`"epoch": 1, "claims": [{"cart", "sure": {"from": "@00:00Z", "until": "@09:00Z"}}]`)
	if before, after := m.Claims("", claimedIP, secondMinute), m.Claims("", claimedIP, secondMinute.Add(5*time.Minute)); len(before) > 0 || len(after) != 1 {
		t.Errorf("the claims are %+v, and then %+v", before, after)
	}
}

func TestAVerdictOutlastsAListingThatLeavesItsClaimOut(t *testing.T) {
	m := claimsOf(t, `"open": true, "run": "1", "complete_before": "@05:00Z"`,
		`"epoch": 1, "complete_before": "@09:00Z", "claims": [{"cart", "sure": {"from": "@00:00Z"}, "effective_from": "@05:00Z"}]`,
		`"open": true, "run": "2", "complete_before": "@10:00Z"`)
	if got := m.Claims("", claimedIP, secondMinute); len(got) > 0 {
		t.Errorf("the claims are %+v", got)
	}
}

func TestAReplacedClaimLeavesNoRole(t *testing.T) {
	m := claimsOf(t, `"open": true, "run": "1", "claims": [{"cart", "role": "proxy", "sure": {"from": "@00:00Z"}}, {"cart", "sure": {"from": "@00:00Z"}}]`)
	if m.LeasesComplete(); len(m.roles) > 0 {
		t.Errorf("the roles are %v", m.roles)
	}
}

func TestEventsThatAListingHasEndedNeedTheirReleases(t *testing.T) {
	m := claimsOf(t, `"open": true, "run": "1", "complete_before": "@05:00Z"`)
	e := api.Event{Kind: api.Acquire, Time: secondMinute, Address: claimedIP, Workload: "cart", Service: "cart"}
	if m.AddEventFrom("a", api.Scope{}, e, time.Time{}); m.checkSwitches() == nil {
		t.Error("a lease with no end is taken")
	}
	e.Kind = api.Release
	if m.AddEventFrom("a", api.Scope{}, e, time.Time{}); m.checkSwitches() != nil {
		t.Error("a lease with its release is refused")
	}
}

func TestBodiesOfEventsReserveTheirScopeOnlyIfTheyAsk(t *testing.T) {
	const (
		acquire  = `"events": [{"kind": "acquire", "workload": "w", "time": "@00:00Z", `
		reserved = `"scope": ["10.0.0.0/25", "10.0.0.128/25"], "scope_reserved": true`
		own      = acquire + `"address": "10.0.0.0/24", "service": "own"}]`
	)
	lone := `"scope": ["` + claimedIP.String() + `/32"], "scope_reserved": true`
	for _, c := range []struct {
		bodies []string
		want   string
	}{
		{[]string{`"scope": ["10.0.0.0/24"]`}, "corp"},
		{[]string{reserved}, api.Unattributed},
		{[]string{`"complete_before": "@02:00Z"`, reserved}, "corp"},
		{[]string{reserved + `, "complete_before": "@02:00Z"`, `"scope": []`}, api.Unattributed},
		{[]string{reserved + `, "complete_before": "@01:00Z"`, `"scope": []`}, "corp"},
		{[]string{reserved + `, "scope_ranges": ["10.0.0.0/16"]`}, "corp"},
		{[]string{reserved, own}, "own"},
		{[]string{lone}, api.Unattributed},
		{[]string{lone, acquire + `"address": "` + claimedIP.String() + `", "service": "own"}]`}, "own"},
	} {
		text := `{"source": "ranges", ` + acquire + `"address": "10.0.0.0/8", "service": "corp"}]}`
		for _, body := range c.bodies {
			text += "\n" + `{"source": "a", ` + body + "}"
		}
		set, err := records.Load(t.Context(), []string{records.Stdin}, strings.NewReader(strings.ReplaceAll(text, "@", "2027-01-01T00:")), records.Options{LeaseScopes: true})
		if err != nil {
			t.Fatal(err)
		}
		m := New()
		_, err = m.ResultWith(t.Context(), set)
		if got := m.Claims("", claimedIP, secondMinute); err != nil || len(got) != 1 || got[0].Service != c.want {
			t.Errorf("after %s the claims are %+v, %v, want %s", c.bodies, got, err, c.want)
		}
		set.Close()
	}
}
