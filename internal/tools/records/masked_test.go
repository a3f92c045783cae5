package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestANodeWhoseCallMayBeAPodsIsOnlyAPossibleCaller(t *testing.T) {
	outside := side{"203.0.113.9:443", ""}
	pod := hubbleEvent(1, client, outside, call, "SYN")
	fromNode := func(second, port int, to side, flag string) string {
		return strings.Replace(hubbleEvent(second, side{fmt.Sprint("10.9.0.1:", port), ""}, to, call, flag), `"k8s:app="`, `"reserved:host"`, 1)
	}
	node := func(ms, port int) string { return after(ms, fromNode(1, port, outside, "SYN")) }
	open, toPod := hubbleEvent(4, client, outside, call, "ACK"), after(1, fromNode(1, 47345, server, "SYN"))
	// A witness has a question mark, and the number is that of the flows said to be lost.
	for name, tc := range map[string]struct{ events, want string }{
		"another port":          {pod + node(1, 17345), "[10.0.0.1 10.9.0.1?] 0"},
		"two of the node's":     {pod + node(1, 17345) + node(2, 17346), "[10.0.0.1 10.9.0.1? 10.9.0.1] 0"},
		"beside the pod's mask": {pod + node(1, 50000) + node(2, 17346), "[10.0.0.1 10.9.0.1] 0"},
		"later":                 {pod + node(100, 17345), "[10.0.0.1 10.9.0.1] 0"},
		"earlier":               {node(1, 17345) + after(2, pod), "[10.9.0.1 10.0.0.1] 0"},
		"another node's":        {pod + strings.Replace(node(1, 17345), `"time"`, `"node_name":"b","time"`, 1), "[10.0.0.1 10.9.0.1] 0"},
		"already open":          {open + fromNode(7, 47345, outside, "ACK"), "[10.0.0.1 10.9.0.1?] 0"},
		"and sampled first":     {open + fromNode(1, 47345, outside, "ACK"), "[10.9.0.1? 10.0.0.1] 0"},
		"new beside an open":    {open + fromNode(4, 47345, outside, "SYN"), "[10.0.0.1 10.9.0.1] 0"},
		"to a pod":              {hubbleEvent(1, client, server, call, "SYN") + toPod, "[10.0.0.1 10.9.0.1?] 0"},
		"that got the pod's":    {hubbleEvent(1, client, server, call+`,"trace_observation_point":"TO_ENDPOINT"`, "SYN") + toPod, "[10.0.0.1 10.9.0.1] 0"},
		"from a node port":      {onNode(hubbleEvent(1, client, side{"10.9.0.2:31299", ""}, call, "SYN")) + toPod, "[10.0.0.1 10.9.0.1?] 1"},
	} {
		set := mustLoad(t, tc.events, Options{})
		flows, _ := contents(t, set)
		var callers []string
		for _, f := range flows {
			callers = append(callers, f.Src.Addr().String()+map[bool]string{false: "?"}[f.Counts()])
		}
		if got := fmt.Sprint(callers, set.Files[0].Missed.Lost); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}
