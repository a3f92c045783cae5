package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPodThatCallsItselfThroughItsServiceMakesOneCall(t *testing.T) {
	itself := side{"10.0.0.1:8080", client.pod}
	back := func(from, extra string) string {
		return hubbleEvent(1, side{from + ":50000", ""}, itself, call+extra, "SYN")
	}
	out := hubbleEvent(1, client, clusterIP, call+`,"destination_service":{"name":"cart"}`, "SYN")
	answer := func(flags ...string) string {
		return masked(hubbleEvent(1, side{"10.0.0.1:80", client.pod}, client, reply, flags...), "10.96.0.9")
	}
	const one = "10.0.0.1 10.0.0.1:8080 false;"
	for name, tc := range map[string]struct{ events, want string }{
		"on both sides":            {out + back("169.254.42.1", ""), one},
		"only as it arrives":       {back("169.254.42.1", ""), one},
		"with a translated answer": {back("169.254.42.1", "") + answer("SYN", "ACK"), one},
		"refused":                  {out + back("169.254.42.1", "") + answer("RST", "ACK"), "10.0.0.1 10.0.0.1:8080 true;"},
		"by another loopback":      {out + back("169.254.7.7", ""), one},
		"from the Service":         {out + back("10.96.0.9", `,"source_service":{"name":"cart"}`), one},
		"masqueraded":              {back("10.9.0.1", "") + answer("SYN", "ACK"), one},
		"beside a stranger":        {out + back("192.0.2.1", ""), "10.0.0.1 10.96.0.9:80 false;192.0.2.1 10.0.0.1:8080 false;"},
	} {
		flows, _ := contents(t, mustLoad(t, tc.events, Options{}))
		var got strings.Builder
		for _, f := range flows {
			fmt.Fprintf(&got, "%v %v %v;", f.Src.Addr(), f.Dst, f.Failed)
		}
		if got.String() != tc.want {
			t.Errorf("%s: got %s, want %s", name, &got, tc.want)
		}
	}
}
