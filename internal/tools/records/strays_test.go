package records

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestAConnectionThatAnEndHasLostMakesNoFlow(t *testing.T) {
	heir := side{client.address, "mail-5f6b"}
	opened := func(then ...string) []string {
		return append([]string{hubbleEvent(1, client, server, call, "SYN"), hubbleEvent(1, server, client, reply, "SYN", "ACK"), hubbleEvent(2, client, server, call, "ACK")}, then...)
	}
	keepalive := func(second int, to side) string { return hubbleEvent(second, server, to, reply, "ACK") }
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"the next tenant resets it":        {opened(keepalive(45, heir), hubbleEvent(45, heir, server, call, "RST")), "1 10.0.0.2"},
		"the next tenant ignores it":       {opened(keepalive(35, heir), keepalive(45, heir)), "1 10.0.0.2"},
		"only the reset is seen":           {opened(hubbleEvent(45, heir, server, call, "RST")), "1 10.0.0.2"},
		"the capture begins after the pod": {[]string{keepalive(45, heir), hubbleEvent(45, heir, server, call, "RST")}, ""},
		"the server has a next tenant":     {opened(hubbleEvent(45, client, side{server.address, "mail-5f6b"}, call, "ACK")), "1 10.0.0.2"},
		"the address is vacant in between": {opened(keepalive(25, side{client.address, ""}), keepalive(45, heir)), "1 10.0.0.2, 25 10.0.0.2"},
		"the same server resets a request": {opened(hubbleEvent(45, client, server, call, "ACK"), hubbleEvent(45, server, client, reply, "RST")), "1 10.0.0.2, 45 10.0.0.2!"},
		"one end speaks to the same pod":   {opened(keepalive(45, client)), "1 10.0.0.2, 45 10.0.0.2"},
		"the next tenant has its own":      {opened(keepalive(45, heir), hubbleEvent(45, heir, server, call, "ACK")), "1 10.0.0.2, 45 10.0.0.2"},
		"an end speaks and then resets":    {opened(keepalive(45, client), hubbleEvent(45, client, server, call, "ACK"), hubbleEvent(46, client, server, call, "RST")), "1 10.0.0.2, 45 10.0.0.2"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestAResetOfAConnectionThatWasClosedFailsNothing(t *testing.T) {
	from := func(second int, flags ...string) string { return hubbleEvent(second, client, server, call, flags...) }
	back := func(second int, flags ...string) string { return hubbleEvent(second, server, client, reply, flags...) }
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"by its callee":    {[]string{back(6, "FIN", "ACK"), from(45, "ACK")}, "1 10.0.0.2"},
		"by its caller":    {[]string{from(45, "FIN", "ACK")}, "1 10.0.0.2"},
		"and opened again": {[]string{back(6, "FIN", "ACK"), from(21, "SYN"), back(21, "SYN", "ACK"), from(21, "ACK"), from(45, "ACK")}, "1 10.0.0.2, 21 10.0.0.2, 45 10.0.0.2!"},
	} {
		if got := describe(t, append(tc.events, from(1, "SYN"), back(1, "SYN", "ACK"), from(2, "ACK"), back(45, "RST"))); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestAnUnansweredSYNFailsUnderCiliumsAggregation(t *testing.T) {
	for first := range 10 {
		events := []string{hubbleEvent(first, client, server, call, "SYN"), hubbleEvent(first+7, client, server, call, "SYN")}
		if got, want := describe(t, events), fmt.Sprint(first, " 10.0.0.2!"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestALoneSYNFailsOnlyIfTheCaptureWouldHaveItsAnswer(t *testing.T) {
	other := side{"10.0.0.1:50001", client.pod}
	text := hubbleEvent(1, client, server, call, "SYN") + hubbleEvent(2, other, server, call, "SYN") + hubbleEvent(2, server, other, reply, "SYN", "ACK") +
		hubbleEvent(9, side{"10.0.0.1:50002", client.pod}, server, call, "SYN")
	for unfiltered, want := range map[bool]string{false: "[false false false]", true: "[true false false]"} {
		flows, _ := counted(t, mustLoad(t, text, Options{Unfiltered: unfiltered}))
		var failed []bool
		for _, f := range flows {
			failed = append(failed, f.Failed)
		}
		if fmt.Sprint(failed) != want {
			t.Errorf("unfiltered %v: the calls failed as %v, want %s", unfiltered, failed, want)
		}
	}
}

func TestAnICMPErrorFailsTheUnansweredCallBeforeIt(t *testing.T) {
	l4 := regexp.MustCompile(`"l4":.*?}}}`)
	icmp := func(second int, from side, kind string) string {
		return l4.ReplaceAllString(hubbleEvent(second, from, client, unknown), `"l4":{`+kind+`}`)
	}
	const refusal = `"ICMPv4":{"type":3,"code":3}`
	syn, router, elsewhere := hubbleEvent(1, client, server, call, "SYN"), side{"10.0.0.254:1", ""}, side{"10.0.0.3:80", "db-0"}
	datagram := strings.Replace(hubbleEvent(1, client, server, call), "TCP", "UDP", 1)
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"from the callee":     {[]string{syn, icmp(1, server, refusal)}, "1 10.0.0.2!"},
		"from a router":       {[]string{syn, icmp(1, router, refusal)}, "1 10.0.0.2!"},
		"for IPv6":            {[]string{syn, icmp(1, server, `"ICMPv6":{"type":1,"code":4}`)}, "1 10.0.0.2!"},
		"of a datagram":       {[]string{datagram, icmp(1, server, refusal)}, "1 10.0.0.2!"},
		"beside another call": {[]string{syn, hubbleEvent(1, client, elsewhere, call, "SYN"), icmp(1, server, refusal)}, "1 10.0.0.2!, 1 10.0.0.3"},
		"seen at two points": {[]string{syn, hubbleEvent(1, client, elsewhere, call, "SYN"), icmp(1, server, refusal),
			strings.Replace(icmp(2, server, refusal), `"l4"`, `"trace_observation_point":"TO_ENDPOINT","l4"`, 1)}, "1 10.0.0.2!, 1 10.0.0.3"},
		"after an answer":         {[]string{syn, hubbleEvent(1, server, client, reply, "SYN", "ACK"), icmp(1, server, refusal)}, "1 10.0.0.2"},
		"long after":              {[]string{syn, icmp(5, server, refusal)}, "1 10.0.0.2"},
		"asking for less at once": {[]string{syn, icmp(1, server, `"ICMPv4":{"type":3,"code":4}`)}, "1 10.0.0.2"},
	} {
		if got := describe(t, tc.events); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestAPodsNameLosesOnlyWhatKubernetesAdds(t *testing.T) {
	for pod, want := range map[string]string{
		"web-7c9d8b5f4-x2k4q": "web", "web-3fa91c0-b7n5m": "web-3fa91c0", "cache-4567-b7n5m": "cache-4567",
		"report-29990649-x2k4q": "report", "report-29990649-12-x2k4q": "report",
	} {
		if _, got, _ := parsePodName("shop/" + pod); got != "shop/"+want {
			t.Errorf("%s is of %s, want %s", pod, got, want)
		}
	}
}

func TestDroppedTrafficAndLoneResetsAreNoGoodCalls(t *testing.T) {
	from := func(second int, flags ...string) string { return hubbleEvent(second, client, server, call, flags...) }
	back := func(second int, flags ...string) string { return hubbleEvent(second, server, client, reply, flags...) }
	dropped := func(event string) string { return strings.Replace(event, `"l4"`, `"verdict":"DROPPED","l4"`, 1) }
	for name, tc := range map[string]struct {
		events []string
		want   string
	}{
		"requests are dropped":       {[]string{dropped(from(45, "ACK")), dropped(from(55, "ACK"))}, ", 45 10.0.0.2!, 55 10.0.0.2!"},
		"on the callee's node":       {[]string{from(45, "ACK"), dropped(from(45, "ACK"))}, ", 45 10.0.0.2!"},
		"while the callee pushes":    {[]string{back(45, "ACK"), dropped(from(45, "ACK"))}, ", 45 10.0.0.2!"},
		"both ways":                  {[]string{dropped(back(45, "ACK")), dropped(from(45, "ACK"))}, ", 45 10.0.0.2!"},
		"and then its FIN":           {[]string{dropped(from(45, "ACK")), dropped(from(55, "FIN", "ACK"))}, ", 45 10.0.0.2!"},
		"with its FIN":               {[]string{dropped(from(45, "ACK")), dropped(from(45, "FIN", "ACK")), dropped(from(55, "ACK"))}, ", 45 10.0.0.2!, 55 10.0.0.2!"},
		"in one segment with it":     {[]string{dropped(from(45, "FIN", "PSH", "ACK"))}, ", 45 10.0.0.2!"},
		"whose FIN left its node":    {[]string{from(45, "FIN", "ACK"), dropped(from(45, "FIN", "ACK")), dropped(from(55, "ACK"))}, ", 55 10.0.0.2!"},
		"a close to a gone pod":      {[]string{dropped(from(45, "FIN", "ACK")), dropped(from(55, "RST", "ACK"))}, ""},
		"that had closed first":      {[]string{back(45, "FIN", "ACK"), dropped(from(45, "ACK")), dropped(from(45, "FIN", "ACK"))}, ""},
		"and then its reset":         {[]string{dropped(from(45, "ACK")), dropped(from(55, "RST", "ACK"))}, ", 45 10.0.0.2!, 55 10.0.0.2!"},
		"one of many":                {[]string{dropped(from(45, "ACK")), from(46, "ACK"), back(46, "ACK")}, ", 45 10.0.0.2"},
		"a keepalive to a gone pod":  {[]string{dropped(back(45, "ACK"))}, ""},
		"a reset answers a late SYN": {[]string{from(49, "SYN"), back(50, "RST", "ACK")}, ", 49 10.0.0.2!"},
	} {
		if got := describe(t, append(tc.events, from(1, "SYN"), back(1, "SYN", "ACK"), from(2, "ACK"))); got != "1 10.0.0.2"+tc.want {
			t.Errorf("%s: got %q, want %q after the first", name, got, tc.want)
		}
	}
	if got := describe(t, []string{back(45, "RST", "ACK")}); got != "" {
		t.Errorf("a lone reset gives %q", got)
	}
}

func TestANextTenantIsKnownAcrossACutAtAWindowsEdge(t *testing.T) {
	heir := side{server.address, "mail-5f6b"}
	opened := hubbleEvent(1, client, server, call, "SYN") + hubbleEvent(1, server, client, reply, "SYN", "ACK") + hubbleEvent(2, client, server, call, "ACK")
	later := hubbleEvent(41, side{"10.0.0.1:50001", client.pod}, heir, call, "SYN")
	want, apart := readingTogether(t, opened, later)
	later += hubbleEvent(45, client, heir, call, "ACK") + hubbleEvent(45, heir, client, reply, "RST")
	apart[1] = mustLoad(t, later, Options{}).Files[0].ID
	if got, ids := readingTogether(t, opened, later); got != want || fmt.Sprint(ids) != fmt.Sprint(apart) {
		t.Errorf("got %s in %v, want %s in %v", got, ids, want, apart)
	}
}

func TestAFailingConnectionsPodsAreKnownAcrossACut(t *testing.T) {
	heir := side{server.address, "mail-5f6b"}
	failing := hubbleEvent(5, client, server, `"verdict":"DROPPED",`+call, "ACK")
	got, _ := readingTogether(t, failing, hubbleEvent(45, client, heir, call, "ACK")+hubbleEvent(45, heir, client, reply, "RST"))
	if got != "5 10.0.0.2 true" {
		t.Errorf("got %s", got)
	}
}

func TestAnOpenConnectionGivesTheSameFlowsWhereverItsCaptureIsCut(t *testing.T) {
	for seed := range uint64(150) {
		r, peer := rand.New(rand.NewPCG(seed, 0)), server
		windows := []string{hubbleEvent(1, client, server, call, "SYN") + hubbleEvent(1, server, client, reply, "SYN", "ACK") + hubbleEvent(2, client, server, call, "ACK")}
		for second := 15; second < 50; second += 10 {
			if r.IntN(6) == 0 {
				peer.pod = "mail-5f6b"
			}
			verdict := []string{"", `"verdict":"DROPPED",`}[r.IntN(2)]
			events := hubbleEvent(second, client, peer, verdict+call, []string{"ACK", "FIN"}[r.IntN(2)])
			if answer := r.IntN(5); answer < 3 {
				events += hubbleEvent(second, peer, client, reply, []string{"ACK", "FIN", "RST"}[answer])
			}
			windows = append(windows, events)
		}
		want, _ := readingTogether(t, strings.Join(windows, ""))
		if got, _ := readingTogether(t, windows...); got != want {
			t.Fatalf("seed %d: got %s, want %s", seed, got, want)
		}
	}
}

func TestAFINThatAnotherNodeDroppedClosesNothingAcrossACut(t *testing.T) {
	const dropped = `"verdict":"DROPPED",` + call
	sent := hubbleEvent(1, client, server, call, "ACK") + hubbleEvent(15, client, server, call, "FIN", "ACK")
	got, _ := readingTogether(t, sent, hubbleEvent(15, client, server, dropped, "FIN", "ACK"), hubbleEvent(25, client, server, dropped, "ACK"))
	if got != "1 10.0.0.2 false; 25 10.0.0.2 true" {
		t.Errorf("got %s", got)
	}
}

func TestANextTenantIsKnownAfterACaptureInWhichTheConnectionIsIdle(t *testing.T) {
	heir, other := side{server.address, "mail-5f6b"}, side{"10.0.0.1:50001", client.pod}
	got, _ := readingTogether(t, hubbleEvent(1, client, server, call, "ACK"), hubbleEvent(21, other, server, call, "ACK"),
		hubbleEvent(45, client, heir, call, "ACK")+hubbleEvent(45, heir, client, reply, "RST"))
	if got != "1 10.0.0.2 false; 21 10.0.0.2 false" {
		t.Errorf("got %s", got)
	}
}

func TestANextTenantIsKnownThoughItCameWithinAWindow(t *testing.T) {
	const dropped = `"verdict":"DROPPED",` + call
	for n := range 16 {
		heir := side{server.address, fmt.Sprint("mail-", n)}
		cutOff := []string{hubbleEvent(16, client, heir, dropped, "ACK"), hubbleEvent(25, client, heir, dropped, "ACK")}
		for _, flag := range []string{"SYN", "ACK"} {
			talk := []string{hubbleEvent(11, client, server, call, flag), hubbleEvent(12, client, server, call, "ACK"), hubbleEvent(12, server, client, reply, "ACK")}
			if got := describe(t, append(talk, cutOff...)); got != "11 10.0.0.2" {
				t.Errorf("%s after a %s: got %q", heir.pod, flag, got)
			}
		}
		anew := []string{hubbleEvent(11, client, server, call, "ACK"), hubbleEvent(15, client, heir, call, "SYN")}
		if got := describe(t, append(anew, cutOff...)); got != "11 10.0.0.2, 25 10.0.0.2!" {
			t.Errorf("%s with its own handshake: got %q", heir.pod, got)
		}
	}
}

func TestAStrayIsNoCallOnEitherSideOfAService(t *testing.T) {
	send := func(second int, to side, verdict, flag string) string {
		return hubbleEvent(second, client, side{"10.96.0.5:80", ""}, `"destination_service":{"namespace":"shop","name":"db"},`+call, flag) +
			hubbleEvent(second, client, to, verdict+call, flag)
	}
	for pod, want := range map[string]string{"mail-5f6b": "1 10.0.0.2", server.pod: "1 10.0.0.2, 45 10.0.0.2!"} {
		events := []string{send(1, server, "", "SYN"), send(2, server, "", "ACK"), send(45, side{server.address, pod}, `"verdict":"DROPPED",`, "ACK")}
		if got := describe(t, events); got != want {
			t.Errorf("at %s: got %q, want %q", pod, got, want)
		}
	}
}

func TestAFINSaysNothingAcrossTimeThatNoCaptureHas(t *testing.T) {
	for second, want := range map[int]string{15: "", 45: "; 45 10.0.0.2 true"} {
		reset := hubbleEvent(second, client, server, call, "ACK") + hubbleEvent(second, server, client, reply, "RST")
		if got, _ := readingTogether(t, hubbleEvent(1, client, server, call, "FIN", "ACK"), reset); got != "1 10.0.0.2 false"+want {
			t.Errorf("got %s", got)
		}
	}
}

func TestADropWithNoDirectionTakesThatOfItsServicesSide(t *testing.T) {
	opened := hubbleEvent(1, client, server, call, "SYN") + hubbleEvent(2, client, server, call, "ACK")
	for pod, want := range map[string]string{"mail-5f6b": "", server.pod: "; 45 10.0.0.2 true"} {
		later := hubbleEvent(45, client, side{"10.96.0.5:80", ""}, `"destination_service":{"namespace":"shop","name":"db"},`+call, "ACK") +
			hubbleEvent(45, client, side{server.address, pod}, `"verdict":"DROPPED"`, "ACK")
		if got, _ := readingTogether(t, opened, later); got != "1 10.0.0.2 false"+want {
			t.Errorf("at %s: got %s", pod, got)
		}
	}
}

func TestAServicesCallGivesNoDirectionToAnotherConnectionOfItsPort(t *testing.T) {
	events := []string{
		hubbleEvent(1, client, server, `"verdict":"DROPPED"`, "ACK"),
		hubbleEvent(3, client, side{"10.96.0.5:80", ""}, `"destination_service":{"namespace":"shop","name":"cache"},`+call, "ACK"),
	}
	if got := describe(t, events); got != "1 10.0.0.2?, 3 10.96.0.5" {
		t.Errorf("got %q", got)
	}
}
