package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestANodesCallThatMayBeAPodsIsLeftOutWithANotice(t *testing.T) {
	outside := side{"203.0.113.9:443", ""}
	pod := hubbleEvent(1, client, outside, call, "SYN")
	node := func(ms, port int) string {
		event := hubbleEvent(1, side{fmt.Sprint("10.9.0.1:", port), ""}, outside, call, "SYN")
		return after(ms, strings.Replace(event, `"k8s:app="`, `"reserved:host"`, 1))
	}
	for name, tc := range map[string]struct{ events, want string }{
		"another port":          {pod + node(1, 17345), "[10.0.0.1] 1"},
		"two of the node's":     {pod + node(1, 17345) + node(2, 17346), "[10.0.0.1 10.9.0.1] 1"},
		"beside the pod's mask": {pod + node(1, 50000) + node(2, 17346), "[10.0.0.1 10.9.0.1] 0"},
		"later":                 {pod + node(100, 17345), "[10.0.0.1 10.9.0.1] 0"},
		"earlier":               {node(1, 17345) + after(2, pod), "[10.9.0.1 10.0.0.1] 0"},
		"another node's":        {pod + strings.Replace(node(1, 17345), `"time"`, `"node_name":"b","time"`, 1), "[10.0.0.1 10.9.0.1] 0"},
	} {
		set := mustLoad(t, tc.events, Options{})
		flows, _ := contents(t, set)
		var callers []string
		for _, f := range flows {
			callers = append(callers, f.Src.Addr().String())
		}
		if got := fmt.Sprint(callers, set.Files[0].Missed.Lost); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}
