package records

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/wire"
)

// accessLog has the lines with some numbers, a little out of order. A line's duration is its number in milliseconds.
func accessLog(t *testing.T, middlebox string, numbers []int) *Set {
	var b strings.Builder
	for _, n := range numbers {
		fmt.Fprintf(&b, "leasemap=\"%.3f %.3f 10.0.0.7 %s 80 200 db 10.0.0.9:80\"\n", 1714532400+float64(n^2)/100, float64(n)/1e3, middlebox)
	}
	return mustLoad(t, b.String(), Options{Logs: []string{"standard input"}, LogFormat: "nginx"})
}

func requestsOf(t *testing.T, set *Set, f *File) (all []wire.Request) {
	for _, b := range f.Batches {
		some, err := set.Requests(nil, b)
		if all = append(all, some...); err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func TestAPartOfAnAccessLogIsTheLogOfItsLines(t *testing.T) {
	var all []int
	lines := map[bool][]int{}
	for n := range batchFlows + 9000 {
		all, lines[n%7 == 0] = append(all, n), append(lines[n%7 == 0], n)
	}
	set := accessLog(t, "10.0.0.2", all)
	keys, parts, err := Split(t.Context(), set, set.Files[0], func(_ *wire.Flow, _ wire.Scope, at Position) bool { return at.Row%7 == 0 })
	if err != nil || len(keys) != 2 {
		t.Fatal(keys, err)
	}
	for i, key := range keys {
		alone := accessLog(t, "10.0.0.2", lines[key])
		got, want := requestsOf(t, set, parts[i]), requestsOf(t, alone, alone.Files[0])
		if len(want) != len(lines[key]) || !slices.Equal(got, want) || parts[i].ID != alone.Files[0].ID {
			t.Errorf("a part has %d requests and the ID %s, and its lines %d and %s", len(got), parts[i].ID, len(want), alone.Files[0].ID)
		}
	}
}

func TestTheLogsOfTwoMiddleboxesNeverPassForOne(t *testing.T) {
	if a, b := accessLog(t, "10.0.0.2", []int{1}), accessLog(t, "10.0.0.3", []int{1}); a.Files[0].ID == b.Files[0].ID {
		t.Errorf("both are %s", a.Files[0].ID)
	}
}
