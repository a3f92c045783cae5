package records

import (
	"strings"
	"testing"
)

func TestAHandshakeThatHangsFailsWhereverItsWindowEnds(t *testing.T) {
	for name, tc := range map[string]struct {
		syns []int
		want string
	}{
		"in one window":            {[]int{1, 2, 4, 8}, "1 10.0.0.2 true; 8 10.0.0.2 false"},
		"its last SYN in the next": {[]int{8, 9, 11}, "8 10.0.0.2 true; 11 10.0.0.2 false"},
		"two SYNs in the next":     {[]int{8, 9, 11, 15}, "8 10.0.0.2 true; 11 10.0.0.2 false"},
		"one repeat":               {[]int{1, 2}, "1 10.0.0.2 false"},
	} {
		var events string
		for _, second := range tc.syns {
			events += hubbleEvent(second, client, server, call, "SYN")
		}
		events += after(1, hubbleEvent(tc.syns[len(tc.syns)-1], client, server, call, "ACK"))
		if got, _ := readingTogether(t, events); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
	reused := hubbleEvent(1, client, server, call, "SYN") + hubbleEvent(2, client, server, call, "ACK") + hubbleEvent(7, client, server, call, "SYN")
	if got, _ := readingTogether(t, reused); got != "1 10.0.0.2 false" {
		t.Errorf("a port that is used again gives %s", got)
	}
}

func TestACaptureOfLostEventsAloneIsRefused(t *testing.T) {
	const lost = `{"lost_events":{"num_events_lost":500},"time":"2024-05-01T03:00:02Z"}` + "\n"
	if got, _ := readingTogether(t, hubbleEvent(1, client, server, call, "SYN"), lost); !strings.Contains(got, "Hubble lost events") {
		t.Errorf("got %s", got)
	}
}

func TestANodesLaterUseOfAPodsPortIsNotItsMask(t *testing.T) {
	outside := side{"203.0.113.9:443", ""}
	node := func(second int, address string) string {
		return after(1, strings.Replace(hubbleEvent(second, side{address, ""}, outside, call, "SYN"), `"k8s:app="`, `"reserved:host"`, 1))
	}
	f := mustLoad(t, hubbleEvent(1, client, outside, call, "SYN")+node(1, "10.9.0.1:17345")+node(50, "10.9.0.1:50000"), Options{}).Files[0]
	if f.Flows != 3 || f.Hubble.Masked != 1 {
		t.Errorf("got %d records, and %d witnesses", f.Flows, f.Hubble.Masked)
	}
	again := hubbleEvent(1, client, outside, call, "SYN") + hubbleEvent(50, client, outside, call, "SYN")
	if f = mustLoad(t, again+node(1, "10.9.0.1:17345")+node(50, "10.9.0.1:17346"), Options{}).Files[0]; f.Flows != 4 || f.Hubble.Masked != 2 {
		t.Errorf("a pod's port that is used again gives %d records, and %d witnesses", f.Flows, f.Hubble.Masked)
	}
}
