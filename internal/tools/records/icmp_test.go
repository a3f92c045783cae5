package records

import (
	"fmt"
	"testing"
)

func TestAnICMPErrorThatNamesNoPointFailsOneCallHoweverOftenItIsSeen(t *testing.T) {
	event := func(ms int, from, to, l4 string) string {
		return fmt.Sprintf(`{"flow":{"time":"2024-05-01T03:00:01.%03dZ","verdict":"FORWARDED","IP":{"source":%q,"destination":%q},"l4":{%s},"is_reply":false}}`+"\n", ms, from, to, l4)
	}
	datagram := func(ms int) string {
		return event(ms, "10.0.0.1", "10.0.0.2", fmt.Sprintf(`"UDP":{"source_port":%d,"destination_port":53}`, 40000+ms))
	}
	refusal := func(ms int) string { return event(ms, "10.0.0.2", "10.0.0.1", `"ICMPv4":{"type":3,"code":3}`) }
	for name, tc := range map[string]struct{ events, want string }{
		"one error, seen twice": {datagram(0) + datagram(500) + refusal(501) + refusal(502), "[false true]"},
		"two calls at once":     {datagram(499) + datagram(500) + refusal(501) + refusal(502), "[true true]"},
		"two calls in turn":     {datagram(0) + refusal(1) + datagram(500) + refusal(501), "[true true]"},
	} {
		flows, _ := contents(t, mustLoad(t, tc.events, Options{}))
		var failed []bool
		for _, f := range flows {
			failed = append(failed, f.Failed)
		}
		if fmt.Sprint(failed) != tc.want {
			t.Errorf("%s: got %v, want %s", name, failed, tc.want)
		}
	}
}
