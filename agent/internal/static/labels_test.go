package static

import (
	"strings"
	"testing"
)

func TestAMistakenLabelIsRefusedWithItsLine(t *testing.T) {
	for line, want := range map[string]string{
		"10.0.0.2 db team=other":                          "db has the team other here, and data earlier",
		"10.0.0.2,,team=data,tier=1":                      "needs a service before team=data",
		"10.0.0.2 db tier=":                               "tier= needs a value",
		"10.0.0.2 db zone=a zone=b":                       "db has the zone b here",
		"10.0.0.2 db teem=data":                           "teem=data",
		"10.0.0.2 db version=" + strings.Repeat("1", 129): "over 128 bytes",
	} {
		if _, err := parse([]byte("10.0.0.1 db team=data\n" + line)); err == nil || !strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), "line 2") {
			t.Errorf("%q gives %v, want %q", line, err, want)
		}
	}
}
