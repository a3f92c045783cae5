package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestTheEndOfARenewedTermIsNoRelease(t *testing.T) {
	const origin = 1714532400
	for terms, want := range map[string]string{
		"0-10 10-20": "[20]", "5-20 0-10": "[20]", "0-30 10-20": "[20]", "0-10 10-": "[]", "0-10 10-20 20-30": "[30]",
		"0-10 11-20": "[10 20]", "0- 0-10": "[10]", "0- 5-10": "[10]",
	} {
		table := "workload,service,address,start,end\nother,s,10.0.0.1,1714532401,\n"
		for term := range strings.FieldsSeq(terms) {
			var start, end int
			if n, _ := fmt.Sscanf(term, "%d-%d", &start, &end); n == 2 {
				table += fmt.Sprintf("w,s,10.0.0.1,%d,%d\n", origin+start, origin+end)
			} else {
				table += fmt.Sprintf("w,s,10.0.0.1,%d,\n", origin+start)
			}
		}
		_, events := contents(t, mustLoad(t, table, Options{}))
		var got []int64
		for _, e := range events {
			if e.Event.Kind == api.Release {
				got = append(got, e.Event.Time.Unix()-origin)
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("the terms %s are released at %v, want %s", terms, got, want)
		}
	}
}
