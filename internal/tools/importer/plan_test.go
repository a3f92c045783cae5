package importer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/internal/tools/records"
)

func TestAFileIsKnownWhateverRangesItsNetworkHas(t *testing.T) {
	in := func(network, local string) string {
		return "time,src,dst,network,local\n" + fmt.Sprintf("%d.5,10.0.0.1:40000,192.0.2.1:443,%s,%s\n", start, network, local)
	}
	cluster := startCluster(t)
	mustImport(t, cluster, in("east", "10.0.0.0/16"))
	wantRefused(t, cluster, in("east", "10.0.0.0/16 10.96.0.0/12"))
	mustImport(t, cluster, in("west", "10.0.0.0/16"))
}

func TestAnExcerptOfTwoFilesIsRefusedBesideThem(t *testing.T) {
	rows := fractional(log(0, 1000, noPort), 0)
	wantRefused(t, startCluster(t), file(rows[:500]), file(rows[500:]), file(rows[100:102], rows[700:720]))
}

func TestLogsWithAnEqualRowInTheSecondOfTheirCutMayBeCalledDistinct(t *testing.T) {
	cluster, next := startCluster(t), file(log(105, 106, onePort), log(106, 200, withPort))
	mustImport(t, cluster, file(log(0, 105, onePort)))
	if _, err := importTexts(t, cluster, next); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, Distinct: true}, next); err != nil {
		t.Fatal(err)
	}
}

func TestNoExcerptOfAnImportedFileCountsAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, rows := range [][]string{log(0, 3000, withPort), log(0, 3000, noPort), log(0, 3000, onePort), fractional(log(0, 3000, noPort), 0)} {
		cluster := startCluster(t)
		mustImport(t, cluster, file(rows))
		for range 10 {
			from := random.IntN(len(rows))
			stretch := rows[from : from+1+random.IntN(len(rows)-from)]
			wantRefused(t, cluster, file(stretch))
			wantRefused(t, cluster, file(stretch[:1]))
			wantRefused(t, cluster, file(stretch[:1], slices.DeleteFunc(slices.Clone(stretch[1:]), func(string) bool { return random.IntN(9) > 0 })))
		}
		wantRefused(t, cluster, file(rows[:100]))
		wantRefused(t, cluster, file(rows[2900:]))
		wantAllEnded(t, cluster, len(rows))
	}
}

func TestOverlappingStretchesWithNoPortsAreRefused(t *testing.T) {
	a, b := file(log(0, 105, noPort)), file(log(55, 200, noPort))
	for _, order := range [][]string{{a, b}, {b, a}} {
		cluster := startCluster(t)
		wantRefused(t, cluster, order...)
		mustImport(t, cluster, order[0])
		wantRefused(t, cluster, order[1])
	}
}

func TestAnExcerptOfSeveralImportedFilesIsRefused(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(0, 3000, withPort)))
	mustImport(t, cluster, file(log(3000, 6000, withPort)))
	wantRefused(t, cluster, file(log(100, 103, withPort), log(5000, 5003, withPort)))
}

func TestAnExcerptIsRefusedBesideItsImportedFile(t *testing.T) {
	cluster, whole := startCluster(t), file(log(0, 3000, noPort))
	mustImport(t, cluster, whole)
	wantRefused(t, cluster, whole, file(log(1000, 1030, noPort)))
}

func TestAFileWithALocalRangeMoreOrLessIsRefused(t *testing.T) {
	for _, row := range []func(int) string{withPort, noPort} {
		in := func(scope string) string {
			rows := strings.ReplaceAll(strings.Join(log(0, 100, row), ""), "\n", ","+scope+"\n")
			return "time,src_ip,src_port,dst_ip,dst_port,network,local\n" + rows
		}
		wide := in("east,10.0.0.0/16 10.96.0.0/12")
		for _, narrow := range []string{in("east,10.96.0.0/12"), in(",")} {
			for _, order := range [][]string{{narrow, wide}, {wide, narrow}} {
				cluster := startCluster(t)
				mustImport(t, cluster, order[0])
				wantRefused(t, cluster, order[1])
			}
		}
	}
}

func TestOneRepeatedLineAmongNewOnesIsRefused(t *testing.T) {
	old, others := log(0, 300, withPort), log(0, 400, func(i int) string { return strings.Replace(withPort(i), "10.0.0.1", "10.0.0.9", 1) })
	cluster := startCluster(t)
	mustImport(t, cluster, file(old))
	for _, line := range []int{10, 150, 289} {
		mixed := file(others, old[line:line+1])
		wantRefused(t, cluster, mixed)
		wantRefused(t, cluster, file(old), mixed)
		wantRefused(t, startCluster(t), mixed, file(old))
	}
	mustImport(t, cluster, file(others), file(old))
	wantAllEnded(t, cluster, 700)
}

func TestTheLogsOfNetworksWithTheSameRangesAllCount(t *testing.T) {
	cluster, rows := startCluster(t), log(0, 1000, func(i int) string { return fmt.Sprintf("10.0.%d.%d,40000", i/250, i%250) })
	for _, network := range []string{"east", "west", "north"} {
		mustImport(t, cluster, "time,src_ip,src_port,dst_ip,dst_port,network,local\n"+strings.ReplaceAll(strings.Join(rows, ""), "\n", ","+network+",10.0.0.0/16\n"))
	}
	wantAllEnded(t, cluster, 3000)
}

func TestTheLogsOfNetworksWhoseMachinesCallOneServerAllCount(t *testing.T) {
	cluster := startCluster(t)
	for n, network := range []string{"east", "west", "north"} {
		var rows []string
		for i := range 600 {
			ends := fmt.Sprintf([]string{"10.244.0.%[2]d,%[3]d,10.50.0.2", "fd00::%[2]d,%[3]d,2001:db8::2", "10.%d.0.%d,%d,10.50.0.2"}[i%3], 1+n, i%50, 40000+1000*n+i)
			rows = append(rows, fmt.Sprintf("%d,%s,443,%s,10.244.0.0/16 fd00::/8\n", start+i/10, ends, network))
		}
		const header = "time,src_ip,src_port,dst_ip,dst_port,network,local\n"
		mustImport(t, cluster, header+strings.Join(rows, ""))
		for _, row := range rows[300:303] {
			wantRefused(t, cluster, header+row)
		}
	}
	wantAllEnded(t, cluster, 1800)
	for name := range cluster.State().Sources {
		if len(name) > api.MaxNameBytes {
			t.Errorf("a name has %d bytes", len(name))
		}
	}
}

func TestAFileCountsOnceOrIsRefused(t *testing.T) {
	backwards := log(0, 100, withPort)
	slices.Reverse(backwards)
	// The totals are those of importing next after old, and of both in one command. They are 0 if that is refused.
	for name, tc := range map[string]struct {
		old, next       []string
		apart, together int
	}{
		"grown":                    {log(0, 100, withPort), log(0, 101, withPort), 101, 0},
		"grown, with no ports":     {log(0, 105, noPort), log(0, 150, noPort), 150, 0},
		"grown from one line":      {log(0, 1, withPort), log(0, 2, withPort), 2, 0},
		"grown at its start":       {log(50, 100, withPort), log(0, 100, withPort), 100, 0},
		"grown, out of order":      {backwards, slices.Concat(backwards, log(20, 120, onePort)), 200, 0},
		"sorted again":             {backwards, log(0, 100, withPort), 0, 0},
		"the last lines, later":    {log(0, 100, withPort), log(85, 185, withPort), 0, 0},
		"its head":                 {log(0, 100, withPort), log(0, 15, withPort), 0, 0},
		"from the last second on":  {log(0, 100, withPort), log(90, 200, withPort), 0, 0},
		"up to the first second":   {log(90, 200, withPort), log(0, 100, withPort), 0, 0},
		"its tail, with no ports":  {fractional(log(0, 100, noPort), 0), fractional(log(90, 100, noPort), 90), 0, 0},
		"its head, with no ports":  {fractional(log(0, 100, noPort), 0), fractional(log(0, 10, noPort), 0), 0, 0},
		"its ports left out":       {log(0, 100, withPort), log(0, 100, func(int) string { return "10.0.0.1," }), 0, 0},
		"its ports added":          {log(0, 100, func(int) string { return "10.0.0.1," }), log(0, 100, withPort), 0, 0},
		"new lines, with no ports": {fractional(log(0, 105, noPort), 0), fractional(log(105, 200, noPort), 105), 200, 200},
		"lines on both sides":      {log(50, 100, withPort), slices.Concat(log(0, 50, withPort), log(100, 150, withPort)), 150, 150},
		"cut within a second":      {log(0, 105, withPort), log(105, 200, withPort), 0, 200},
		"cut between equal rows":   {log(0, 105, onePort), log(105, 200, onePort), 0, 0},
		"the same, with no ports":  {log(0, 105, noPort), log(105, 200, noPort), 0, 0},
		"other calls at that time": {log(0, 100, withPort), log(0, 100, amidPorts), 0, 200},
	} {
		t.Run(name, func(t *testing.T) {
			try := func(cluster *ingesttest.Cluster, want, had int, texts ...string) {
				t.Helper()
				for range 2 {
					if _, err := importTexts(t, cluster, texts...); want > 0 && err != nil || want == 0 && !errors.Is(err, errMayRepeat) {
						t.Fatalf("got %v, want %d flows", err, want)
					}
					wantAllEnded(t, cluster, max(want, had))
				}
			}
			apart := startCluster(t)
			mustImport(t, apart, file(tc.old))
			try(apart, tc.apart, len(tc.old), file(tc.next))
			try(apart, max(tc.apart, tc.together), len(tc.old), file(tc.next), file(tc.old))
			try(startCluster(t), tc.together, 0, file(tc.next), file(tc.old))
		})
	}
}

func TestAnExcerptOfSeveralLogsWithWholeSecondsIsRefusedBesideThem(t *testing.T) {
	a, b := log(0, 300, noPort), log(0, 300, func(i int) string { return fmt.Sprintf("10.0.2.%d,", i%3) })
	wantRefused(t, startCluster(t), file(a), file(b), file(a[100:110], b[150:160]))
}

func TestFeedsAddUp(t *testing.T) {
	cluster := startCluster(t)
	for range 2 {
		for n, feed := range []string{"", "web-1", "web-2"} {
			mustImportWith(t, cluster, Options{Feed: feed}, file(log(n, 101+n, noPort)))
		}
	}
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, Feed: "web-3"}, file(log(1, 102, noPort))); !errors.Is(err, errMayRepeat) {
		t.Errorf("another feed's very file gave %v", err)
	}
	wantAllEnded(t, cluster, 303)
}

func TestTwoLogsThatShareAStreamOfCallsBothCountIfCalledDistinct(t *testing.T) {
	var logs [2][]string
	for i := range 540 {
		logs[i%2] = append(logs[i%2], fmt.Sprintf("%d,10.0.0.1,,10.0.0.2,443\n", start+i/9))
	}
	a, b, together, apart := file(logs[0]), file(logs[1]), startCluster(t), startCluster(t)
	wantRefused(t, together, a, b)
	mustImportWith(t, together, Options{Distinct: true}, a, b)
	mustImport(t, apart, a)
	wantRefused(t, apart, b)
	mustImportWith(t, apart, Options{Distinct: true}, b)
	for _, cluster := range []*ingesttest.Cluster{together, apart} {
		mustImport(t, cluster, a)
		mustImport(t, cluster, b, a)
		wantAllEnded(t, cluster, 540)
	}
}

func TestSkippingSaysWhatItLeavesOut(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(55, 100, withPort)))
	if got := mustImportWith(t, cluster, Options{SkipCovered: true}, file(log(0, 150, withPort))); got.Skipped != 50 || !got.Marked {
		t.Errorf("got %+v", got)
	}
	wantAllEnded(t, cluster, 145)
}

// importTogether lets no import begin before each has made its plan.
func importTogether(t *testing.T, cluster *ingesttest.Cluster, texts ...string) []error {
	var planned, imports sync.WaitGroup
	var heard sync.Map
	planned.Add(len(texts))
	cluster.OnImport = func(r api.ImportRequest) {
		if _, again := heard.LoadOrStore(r.Source, true); !again {
			planned.Done()
		}
		planned.Wait()
	}
	errs := make([]error, len(texts))
	for i, text := range texts {
		imports.Go(func() { _, errs[i] = importTexts(t, cluster, text) })
	}
	imports.Wait()
	return errs
}

func TestALogAndItsGrownCopyThatComeTogetherCountOnce(t *testing.T) {
	cluster := startCluster(t)
	errs := importTogether(t, cluster, file(log(0, 100, withPort)), file(log(0, 101, withPort)))
	if _, unfinished := errors.AsType[*Unfinished](errs[0]); errs[1] != nil || unfinished || errs[0] != nil && !errors.Is(errs[0], errMayRepeat) {
		t.Fatalf("got %v", errs)
	}
	wantAllEnded(t, cluster, 101)
}

func TestOtherLogsThatComeTogetherAllCount(t *testing.T) {
	cluster := startCluster(t)
	if err := errors.Join(importTogether(t, cluster, file(log(0, 100, withPort)), file(log(100, 200, withPort)))...); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster, 200)
}

func TestAFlowOfAFinalWindowDoesNotProveAFileNew(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(1000, 4000, withPort)))
	cluster.FinalBefore = time.Unix(start+100, 0)
	wantRefused(t, cluster, file(log(10, 12, withPort), log(2000, 2002, withPort)))
}

func TestAnExcerptOfFinalWindowsIsLeftToTheCluster(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(0, 300, noPort)))
	cluster.FinalBefore = time.Unix(start+20, 0)
	wantRefused(t, cluster, file(log(110, 201, noPort)))
	mustImport(t, cluster, file(log(110, 200, noPort)))
}

func TestALogMayGrowAgainByEqualRows(t *testing.T) {
	// A log of one second alone needs the user's word.
	for opts, earlier := range map[*Options][]string{{}: log(9, 10, noPort), {SkipCovered: true}: nil} {
		cluster, rows := startCluster(t), log(10, 20, noPort)
		for _, more := range [][]string{nil, rows[:2], rows[:1], rows[:1], {rows[0], rows[0]}, rows[:10]} {
			rows = append(rows, more...)
			for range 2 {
				mustImportWith(t, cluster, *opts, file(earlier, rows))
				wantAllEnded(t, cluster, len(earlier)+len(rows))
			}
		}
	}
}

func TestAGrownLogIsRefusedUnderAnotherFeedOrNetwork(t *testing.T) {
	in := func(network string, end int) string {
		return "time,src_ip,src_port,dst_ip,dst_port,network,local\n" + strings.ReplaceAll(strings.Join(log(0, end, withPort), ""), "\n", ","+network+",10.244.0.0/16\n")
	}
	for _, end := range []int{100, 120} {
		plain, local := startCluster(t), startCluster(t)
		mustImport(t, plain, file(log(0, 100, withPort)))
		if _, err := importWith(t, plain, Options{Patience: time.Minute, Feed: "web-2"}, file(log(0, end, withPort))); !errors.Is(err, errMayRepeat) {
			t.Errorf("another feed gave %v", err)
		}
		mustImport(t, local, in("east", 100))
		wantRefused(t, local, in("west", end))
	}
}

func TestOtherCallsOfAnImportedFilesTimeCountOnTheUsersWord(t *testing.T) {
	others := []string{
		file(log(100, 103, func(i int) string { return fmt.Sprint("10.0.0.9,", 40000+i) })),
		file(log(500, 1500, func(i int) string { return withPort(i + 5000) })),
		file(log(2900, 2901, func(int) string { return "10.0.0.1,39999" }), log(3000, 3100, withPort)),
		file(log(0, 100, noPort)),
		strings.ReplaceAll(file(log(0, 100, noPort)), "10.0.0.2", "10.0.0.3"),
	}
	byFeed, distinct := startCluster(t), startCluster(t)
	mustImport(t, byFeed, file(log(0, 3000, withPort)))
	mustImport(t, distinct, file(log(0, 3000, withPort)))
	for n, text := range others {
		mustImportWith(t, byFeed, Options{Feed: fmt.Sprint("web-", n)}, text)
		mustImportWith(t, distinct, Options{Distinct: true}, text)
	}
	wantAllEnded(t, byFeed, 4304)
	wantAllEnded(t, distinct, 4304)
}

func TestALogThatRepeatedTheOneBeforeKeepsItsNewRowsAsItGrows(t *testing.T) {
	cluster, skip := startCluster(t), Options{SkipCovered: true}
	mustImport(t, cluster, file(log(0, 600, withPort)))
	for _, end := range []int{1245, 1248, 1248, 1800, 1805} { // Most of these lie within a second.
		mustImportWith(t, cluster, skip, file(log(570, end, withPort)))
		wantAllEnded(t, cluster, end)
	}
}

func TestRunsOfOneJobThatOvertakeEachOtherCountEachRowOnce(t *testing.T) {
	for _, order := range [][2]int{{200, 300}, {300, 200}} {
		cluster, path, opts := startCluster(t), filepath.Join(t.TempDir(), "log"), Options{Patience: time.Minute, Distinct: true}
		run := func(rows int) {
			if err := os.WriteFile(path, []byte(file(log(0, rows, noPort))), 0o600); err != nil {
				t.Error(err)
			} else if _, err := importPaths(t, cluster, opts, path); err != nil && !errors.Is(err, errMayRepeat) {
				t.Error(err)
			}
		}
		run(100)
		var overtaken atomic.Bool
		cluster.OnImport = func(api.ImportRequest) {
			if !overtaken.Swap(true) { // The first run has made its plan.
				run(order[1])
			}
		}
		run(order[0])
		run(300)
		wantAllEnded(t, cluster, 300)
	}
}

func TestACaptureThatGoesOnInAnAbsentOnesWindowIsRefusedAndNotSkipped(t *testing.T) {
	cluster, skip := startCluster(t), Options{Patience: time.Minute, SkipCovered: true}
	var captures []string
	for n := range 3 {
		captures = append(captures, strings.ReplaceAll(capture(4*n, 4*n+4, time.Duration(3*n)*time.Second), "SYN", `SYN":true,"ACK`))
	}
	mustImportWith(t, cluster, skip, captures[0])
	mustImportWith(t, cluster, skip, captures[:2]...)
	if _, err := importWith(t, cluster, skip, captures[1:]...); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	mustImportWith(t, cluster, skip, captures...)
	wantAllEnded(t, cluster, 12)
}

// importAt writes a file's text at a path, and imports it.
func importAt(t *testing.T, cluster *ingesttest.Cluster, opts Options, path, text string) error {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	opts.Patience = time.Minute
	_, err := importPaths(t, cluster, opts, path)
	return err
}

// A log that was truncated within its only second, and written again, has the bytes and the inode of one that has grown.
func TestALogGrowsAtItsPathFromOneSecondByEqualRowsOnlyOnTheUsersWord(t *testing.T) {
	for _, opts := range []Options{{}, {Distinct: true}} {
		cluster, path, rows := startCluster(t), filepath.Join(t.TempDir(), "log"), log(0, 10, noPort)
		for _, more := range [][]string{nil, rows[:2], rows[:1], rows[:1], {rows[0], rows[0]}, rows[:10], log(10, 30, noPort)} {
			if rows = append(rows, more...); more != nil {
				if err := importAt(t, cluster, opts, path, file(rows)); !errors.Is(err, errMayRepeat) || !strings.Contains(err.Error(), "--skip-covered") {
					t.Fatalf("%+v, %d rows: got %v", opts, len(rows), err)
				}
			}
			for _, opts := range []Options{{SkipCovered: true}, opts} {
				if err := importAt(t, cluster, opts, path, file(rows)); err != nil {
					t.Fatal(err)
				}
				wantAllEnded(t, cluster, len(rows))
			}
		}
	}
}

func TestAnotherReadingOfAnImportedPathIsNotDistinct(t *testing.T) {
	late, early := log(50, 80, noPort), log(0, 30, noPort)
	for name, again := range map[string]string{"shorter and unsorted": file(late), "with a row left out": file(late[1:], early, log(90, 99, noPort))} {
		cluster, path, opts := startCluster(t), filepath.Join(t.TempDir(), "log"), Options{Distinct: true}
		if err := importAt(t, cluster, opts, path, file(late, early)); err != nil {
			t.Fatal(err)
		}
		if err := importAt(t, cluster, opts, path, again); !errors.Is(err, errMayRepeat) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALogThatIsRotatedOnTheMinuteHasNoRoundedTimes(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(50, 310, noPort)), file(log(600, 603, noPort)))
	wantAllEnded(t, cluster, 263)
}

func TestPipedLogsShareNoPath(t *testing.T) {
	piped := &records.File{Name: records.Stdin}
	if place, _ := locate(piped); readFrom(&api.Import{File: label(place)}, piped) {
		t.Errorf("%s passes for one file", place)
	}
}
