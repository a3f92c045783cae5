package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// log has a row for each number from first up to end, ten a second.
func log(first, end int, row func(int) string) []string {
	var rows []string
	for i := first; i < end; i++ {
		rows = append(rows, fmt.Sprintf("%d,%s,10.0.0.2,443\n", start+i/10, row(i)))
	}
	return rows
}

func withPort(i int) string { return fmt.Sprint("10.0.0.1,", 40000+i) }
func noPort(i int) string   { return fmt.Sprintf("10.0.1.%d,", i%3) }
func onePort(int) string    { return "10.0.0.1,514" }

// fractional gives each row a tenth of its second.
func fractional(rows []string, first int) []string {
	for i := range rows {
		rows[i] = strings.Replace(rows[i], ",", fmt.Sprintf(".%d5,", (first+i)%10), 1)
	}
	return rows
}

func file(rows ...[]string) string {
	return "time,src_ip,src_port,dst_ip,dst_port\n" + strings.Join(slices.Concat(rows...), "")
}

func TestAFileThatRepeatsAnothersFlowsIsRefused(t *testing.T) {
	backwards := log(0, 100, withPort)
	slices.Reverse(backwards)
	for name, tc := range map[string]struct {
		old, next []string
		refused   bool
	}{
		"grown":                    {log(0, 100, withPort), log(0, 101, withPort), true},
		"grown, with no ports":     {log(0, 100, noPort), log(0, 150, noPort), true},
		"grown from one line":      {log(0, 1, withPort), log(0, 2, withPort), true},
		"sorted again":             {backwards, log(0, 100, withPort), true},
		"the last lines, later":    {log(0, 100, withPort), log(85, 185, withPort), true},
		"its head":                 {log(0, 100, withPort), log(0, 15, withPort), true},
		"from the last second on":  {log(0, 100, withPort), log(90, 200, withPort), true},
		"up to the first second":   {log(90, 200, withPort), log(0, 100, withPort), true},
		"its tail, with no ports":  {fractional(log(0, 100, noPort), 0), fractional(log(90, 100, noPort), 90), true},
		"its head, with no ports":  {fractional(log(0, 100, noPort), 0), fractional(log(0, 10, noPort), 0), true},
		"new lines, with no ports": {fractional(log(0, 105, noPort), 0), fractional(log(105, 200, noPort), 105), false},
		"only the new lines":       {log(0, 105, withPort), log(105, 200, withPort), false},
		"cut between equal rows":   {log(0, 105, onePort), log(105, 200, onePort), false},
		"the same, with no ports":  {log(0, 105, noPort), log(105, 200, noPort), false},
		"other calls at that time": {log(0, 100, withPort), log(0, 100, onePort), false},
	} {
		t.Run(name, func(t *testing.T) {
			apart, together := ingesttest.Start(t), ingesttest.Start(t)
			if _, err := importTexts(t, apart, file(tc.old)); err != nil {
				t.Fatal(err)
			}
			_, errApart := importTexts(t, apart, file(tc.next))
			_, errTogether := importTexts(t, together, file(tc.next), file(tc.old))
			for _, err := range []error{errApart, errTogether} {
				if (err != nil) != tc.refused || err != nil && !strings.Contains(err.Error(), "would count twice") {
					t.Fatalf("got %v, want refused = %v", err, tc.refused)
				}
			}
			if tc.refused {
				wantAllEnded(t, apart.State(), len(tc.old))
				wantAllEnded(t, together.State(), 0)
			} else {
				wantAllEnded(t, apart.State(), len(tc.old)+len(tc.next))
			}
		})
	}
}

func TestALogThatGrewSinceAnInterruptedImportIsRefused(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if len(a.Flows) > 0 {
			return ingesttest.Fault{Save: true, Refuse: api.CodeUnavailable}
		}
		return ingesttest.Fault{}
	})
	if _, err := importWith(t, cluster, Options{Patience: time.Second}, file(log(0, 100, withPort))); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
	if _, err := importTexts(t, cluster, file(log(0, 101, withPort))); err == nil || !strings.Contains(err.Error(), "a file of 100 flows") {
		t.Fatalf("got %v", err)
	}
	if _, err := importTexts(t, cluster, file(log(0, 100, withPort)), file(log(100, 101, withPort))); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster.State(), 101)
}

func TestFlowsThatWereRefusedAsTooOldMayComeAgain(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.ExpiredBefore = time.Unix(start+1, 0)
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if len(a.Flows) > 0 && a.Flows[0].Time < cluster.ExpiredBefore.UnixNano() {
			return ingesttest.Fault{Refuse: api.CodeExpired}
		}
		return ingesttest.Fault{}
	})
	for _, first := range []int{0, 10} {
		if _, err := importTexts(t, cluster, file(log(first, 100, withPort))); err != nil {
			t.Fatal(err)
		}
	}
	wantAllEnded(t, cluster.State(), 90)
}
