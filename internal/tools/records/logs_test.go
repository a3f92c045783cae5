package records

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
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

func TestAnErrorThatComesAfterItsRequestFailsItWhereverItLies(t *testing.T) {
	const clients = 5000
	var b strings.Builder
	for n := range clients + 3 {
		fmt.Fprintf(&b, "T stdout F leasemap=\"1714532400.000 0 10.1.%d.%d 10.0.0.2 80 200 db 10.0.0.9:80 | 200 | - - - - *%d\"\n", n/256, n%256, n)
		if n >= 3 {
			fmt.Fprintf(&b, "T stderr F 2024/05/01 05:00:00 [error] 8#8: *%d reset while reading upstream, client: 192.0.2.1, server: , upstream: \"http://10.0.0.9:80/\"\n", n-3)
		}
	}
	set := mustLoad(t, b.String(), Options{Logs: []string{"standard input"}, LogFormat: "nginx"})
	all := requestsOf(t, set, set.Files[0])
	if good := slices.DeleteFunc(slices.Clone(all), func(r wire.Request) bool { return wire.IsError(r.Status) }); len(all) != clients+3 || len(good) != 3 {
		t.Errorf("%d of %d requests are good", len(good), len(all))
	}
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

func TestARotatedLogHasTheSilencesOfOneFile(t *testing.T) {
	var lines []string
	for n := range 60 {
		status := map[bool]int{true: 200, false: 502}[n%25 == 3]
		lines = append(lines, fmt.Sprintf("leasemap=\"%d.000 0 10.0.0.7 10.0.0.2 80 %d db 10.0.0.9:80\"\n", 1714532400+n, status))
	}
	dir := t.TempDir()
	var paths []string
	for part := range slices.Chunk(lines, 10) {
		paths = slices.Insert(paths, 0, filepath.Join(dir, fmt.Sprint(len(paths))))
		if err := os.WriteFile(paths[0], []byte(strings.Join(part, "")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	set, err := Load(t.Context(), paths, nil, Options{Logs: paths, LogFormat: "nginx"})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	var got []wire.Request
	for _, f := range slices.Backward(set.Files) {
		got = append(got, requestsOf(t, set, f)...)
	}
	whole := mustLoad(t, strings.Join(lines, ""), Options{Logs: []string{"standard input"}, LogFormat: "nginx"})
	if want := requestsOf(t, whole, whole.Files[0]); !slices.Equal(got, want) || got[0].SilentSeconds != 0 || got[20].SilentSeconds != 20-3+1 {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestABackendThatAnswersDuringARequestIsNotSilentSinceAnOlderLog(t *testing.T) {
	line := func(second, took, status int) string {
		return fmt.Sprintf("leasemap=\"%d.000 %d 10.0.0.7 10.0.0.2 80 %d db 10.0.0.9:80\"\n", 1714532400+second, took, status)
	}
	old, answer, timeout := line(0, 0, 200), line(98, 0, 200), line(100, 5, 504)
	for _, texts := range [][]string{{old, answer + timeout + line(200, 0, 200)}, {old, answer, timeout}} {
		var paths []string
		for _, text := range texts {
			paths = slices.Insert(paths, 0, filepath.Join(t.TempDir(), "log"))
			if err := os.WriteFile(paths[0], []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		set, err := Load(t.Context(), paths, nil, Options{Logs: paths, LogFormat: "nginx"})
		if err != nil {
			t.Fatal(err)
		}
		got := requestsOf(t, set, set.Files[0])
		if i := slices.IndexFunc(got, func(r wire.Request) bool { return r.Status == 504 }); i < 0 || got[i].SilentSeconds != 0 {
			t.Errorf("%d files give %v", len(texts), got)
		}
		set.Close()
	}
}

func TestTheLogsOfTwoMiddleboxesNeverPassForOne(t *testing.T) {
	if a, b := accessLog(t, "10.0.0.2", []int{1}), accessLog(t, "10.0.0.3", []int{1}); a.Files[0].ID == b.Files[0].ID {
		t.Errorf("both are %s", a.Files[0].ID)
	}
}

func TestBadLinesAndFilesStopNoOthersAndAreTold(t *testing.T) {
	const good, combined = `leasemap="1714532400.000 0 10.0.0.7 10.0.0.2 80 200 db 10.0.0.9:80"`, `10.0.0.7 - - [08/Jan/2027:07:42:01 +0000] "GET / HTTP/1.1" 200 2 "-" "curl"`
	dir := t.TempDir()
	paths := []string{filepath.Join(dir, "default.log"), filepath.Join(dir, "mixed.log")}
	for i, text := range []string{combined, strings.Join([]string{good, good[:30], "starting", strings.Repeat("x", 3*accesslog.MaxLine), good}, "\n")} {
		if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	opts := Options{Logs: paths, LogFormat: "nginx", Whole: true}
	if _, err := Load(t.Context(), paths[:1], nil, opts); !accesslog.IsLack(err) {
		t.Errorf("the default log alone gives %v", err)
	}
	set, err := Load(t.Context(), paths, nil, opts)
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if f := set.Files[1]; f.Flows != 2 || f.Missed.Lost != 2 {
		t.Errorf("%d requests count, and %d are lost", f.Flows, f.Missed.Lost)
	}
	notes := strings.Join(set.Notes(), "\n")
	for _, want := range []string{"default.log: lines that can't be read, left out: 1", "mixed.log: lines that can't be read, left out: 2", "diagnostics, left out: 1", "is line 2: "} {
		if !strings.Contains(notes, want) {
			t.Errorf("the notes lack %q:\n%s", want, notes)
		}
	}
}
