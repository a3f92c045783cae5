package main

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestCutOffNodeMustRefuseTheListOfSourcesAndNothingElse(t *testing.T) {
	cut := &entry{Node: "a", Sent: now(), Done: now().Add(time.Minute)}
	for _, tc := range []struct {
		path   string
		status int
		breach bool
	}{
		{"sources", http.StatusServiceUnavailable, false},
		{"sources", http.StatusOK, true},
		{"sources", noAnswer, true},
		{"whois", http.StatusOK, false},
		{"whois", http.StatusServiceUnavailable, true},
		{"edges", http.StatusServiceUnavailable, true},
	} {
		t.Run(fmt.Sprint(tc.path, " ", tc.status), func(t *testing.T) {
			c := checker{report: report{breaches: map[string][]string{}, counts: map[string]int{}}, cuts: []*entry{cut}}
			at := cut.Sent.Add(2 * freshness)
			c.checkMinority(&entry{Node: "a", Sent: at, Done: at, Status: tc.status, Question: &question{Path: tc.path}})
			if got := c.breaches["minority"]; len(got) > 0 != tc.breach {
				t.Errorf("the breaches are %q", got)
			}
		})
	}
}
