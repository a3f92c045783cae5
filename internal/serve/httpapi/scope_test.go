package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAScopeIsReadOrRefusedWithItsPlace(t *testing.T) {
	for fields, want := range map[string]string{
		`"scope":null`: "false [] []",
		`"scope":[]`:   "true [] []",
		`"scope":["10.0.0.5","::ffff:10.1.0.0/112"],"scope_ranges":["::/0"]`: "true [10.0.0.5/32 10.1.0.0/16] [::/0]",
		`"scope":["10.0.0.0/8","10.0.0.5/24"]`:                               "scope[1]: address 10.0.0.5/24 has bits set past its length",
		`"scope_ranges":[null]`:                                              "scope_ranges[0] is missing",
		`"scope":"10.0.0.0/8"`:                                               "scope: is not a list",
		`"scope":[` + strings.Repeat(`"::1",`, api.MaxScope) + `"::1"]`:      "a scope has at most 50000 prefixes",
	} {
		var got string
		if req, refusal := decodeLeases([]byte(`{"source":"s",` + fields + `}`)); refusal != nil {
			got = refusal.Message
		} else {
			got = fmt.Sprint(req.IsStated(), req.Prefixes, req.Ranges)
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%.70s gives %q, want %q", fields, got, want)
		}
	}
}
