package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func icmpEvent(ms int, from, to, l4, point string) string {
	return fmt.Sprintf(`{"flow":{"time":"2024-05-01T03:00:%02d.%03dZ","verdict":"FORWARDED","IP":{"source":%q,"destination":%q},%s"l4":{%s},"is_reply":false}}`+"\n",
		1+ms/1000, ms%1000, from, to, point, l4)
}

func datagramTo(port, ms int) string {
	return icmpEvent(ms, "10.0.0.1", "10.0.0.2", fmt.Sprintf(`"UDP":{"source_port":%d,"destination_port":%d}`, 40000+ms, port), "")
}

func refusalAt(ms int, point string) string {
	return icmpEvent(ms, "10.0.0.2", "10.0.0.1", `"ICMPv4":{"type":3,"code":3}`, point)
}

const atEndpoint = `"trace_observation_point":"TO_ENDPOINT",`

// outcomes lists each record's port, with ! if it failed and ? for a witness.
func outcomes(t *testing.T, events string) (all []string) {
	flows, _ := contents(t, mustLoad(t, events, Options{}))
	for _, f := range flows {
		all = append(all, fmt.Sprint(f.Dst.Port(), map[bool]string{true: "!"}[f.Failed], map[bool]string{true: "?"}[!f.Counts()]))
	}
	return all
}

func TestAnICMPErrorThatNamesNoPointFailsOneCallHoweverOftenItIsSeen(t *testing.T) {
	twice := refusalAt(501, "") + refusalAt(502, "")
	for name, tc := range map[string]struct{ events, want string }{
		"one error, seen twice":   {datagramTo(53, 0) + datagramTo(53, 500) + twice, "[53 53!? 53!]"},
		"two calls at once":       {datagramTo(53, 499) + datagramTo(53, 500) + twice, "[53 53!? 53!]"},
		"to two ports":            {datagramTo(53, 499) + datagramTo(54, 500) + twice, "[53 53!? 54 54!?]"},
		"two errors at one point": {datagramTo(53, 499) + datagramTo(54, 500) + refusalAt(501, atEndpoint) + refusalAt(502, atEndpoint), "[53! 54!]"},
		"two calls in turn":       {datagramTo(53, 0) + refusalAt(1, "") + datagramTo(53, 500) + refusalAt(501, ""), "[53! 53!]"},
	} {
		if got := fmt.Sprint(outcomes(t, tc.events)); got != tc.want {
			t.Errorf("%s: got %v, want %s", name, got, tc.want)
		}
	}
}

func TestICMPErrorsFailNoMoreCallsThanWereRefusedAndHideNone(t *testing.T) {
	for seed := range uint64(200) {
		r, events, refused := rand.New(rand.NewPCG(seed, 0)), "", map[string]int{}
		point, sightings := []string{"", atEndpoint}[seed%2], 1+int(1-seed%2)*r.IntN(2)
		for n, ms := 0, 0; n < 12; n, ms = n+1, ms+5+r.IntN(1+r.IntN(700)) {
			port := 53 + r.IntN(3)
			if events += datagramTo(port, ms); port == 53 || port == 54 && r.IntN(2) == 0 {
				refused[fmt.Sprint(port)]++
				for sighting, delay := 0, r.IntN(3)*r.IntN(100); sighting < sightings; sighting++ {
					events += refusalAt(ms+1+delay+sighting, point)
				}
			}
		}
		got := map[string]int{}
		for _, outcome := range outcomes(t, events) {
			got[outcome]++
		}
		for _, port := range []string{"53", "54", "55"} {
			if failed := got[port+"!"]; failed > refused[port] || failed+got[port+"!?"] < refused[port] {
				t.Errorf("seed %d: port %s refused %d calls, and the records are %v", seed, port, refused[port], got)
			}
		}
	}
}

func TestAHealthyStreamDoesNotHideAnOutageAtItsHost(t *testing.T) {
	events := datagramTo(8125, 0)
	for n := range 100 {
		events += datagramTo(53, 10+20*n) + refusalAt(11+20*n, atEndpoint)
	}
	if got := outcomes(t, events); strings.Count(fmt.Sprint(got, " "), "53! ") < 98 || slices.Contains(got, "8125!") {
		t.Errorf("got %v", got)
	}
}
