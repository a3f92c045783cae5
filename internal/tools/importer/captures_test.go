package importer

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

func TestAnExcerptOfACaptureIsRefused(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, pooled(0, 60, 200))
	for _, seconds := range [][2]int{{13, 30}, {23, 25}, {55, 58}} {
		wantRefused(t, cluster, pooled(seconds[0], seconds[1], 200))
	}
}

func TestWitnessesCoverTheCallsThatAreNotCounted(t *testing.T) {
	from := func(events, address, endpoint string) string {
		return strings.ReplaceAll(strings.ReplaceAll(events, "10.0.0.1", address), `"verdict"`, `"source":`+endpoint+`,"verdict"`)
	}
	text := from(capture(7, 8, -8*time.Millisecond), "10.0.0.1", `{"namespace":"shop","pod_name":"cart"}`) + from(pooled(0, 60, 1), "10.9.0.1", `{"labels":["reserved:host"]}`)
	path := filepath.Join(t.TempDir(), "capture")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	set, err := records.Load(t.Context(), []string{path}, nil, records.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	sent, err := set.Flows(nil, set.Files[0].Batches[0])
	if witnesses := slices.DeleteFunc(sent, wire.Flow.Counts); err != nil || len(witnesses) != 6 || set.Files[0].Flows != 7 {
		t.Errorf("six windows have the witnesses %+v, of %d records: %v", witnesses, set.Files[0].Flows, err)
	}
}

func TestCapturesThatShareNoConnectionCountOnceInAnyCompany(t *testing.T) {
	a, b, c := capture(0, 500, 0), capture(500, 503, 0), capture(503, 900, 0)
	cluster := startCluster(t)
	for _, texts := range [][]string{{a}, {a, b, c}, {b}, {c, b}} {
		if _, err := importTexts(t, cluster, texts...); err != nil {
			t.Fatal(err)
		}
	}
	wantAllEnded(t, cluster, 900)
}

func TestACaptureThatWasJoinedIsRefusedInOtherCompany(t *testing.T) {
	a, b, c := capture(0, 500, 0)+capture(510, 900, 0), capture(498, 503, time.Microsecond), capture(502, 505, time.Millisecond)
	cluster := startCluster(t)
	for range 2 {
		if _, err := importTexts(t, cluster, a, b); err != nil {
			t.Fatal(err)
		}
	}
	for _, texts := range [][]string{{a}, {b}, {b, c}, {a, b, c}} {
		if _, err := importTexts(t, cluster, texts...); err == nil || !strings.Contains(err.Error(), "would count twice") {
			t.Errorf("got %v", err)
		}
	}
	wantAllEnded(t, cluster, 893)
}

func TestACaptureIsRefusedIfAnotherNodesEndsWithItsConnection(t *testing.T) {
	to := func(callee, text string) string { return strings.ReplaceAll(text, "10.0.0.2", callee) }
	ends := to("10.0.0.3", capture(0, 100, 0)) + capture(100, 101, 0)
	begins := capture(100, 101, 2*time.Microsecond) + to("10.0.0.3", capture(101, 200, 0))
	other := to("10.0.0.4", capture(300, 600, -300*time.Millisecond)) + capture(100, 101, time.Microsecond)
	for _, first := range []string{ends, begins} {
		cluster := startCluster(t)
		mustImport(t, cluster, first)
		wantRefused(t, cluster, other)
	}
}

func TestARotatedCaptureThatGoesOnWithAConnectionIsRefusedAlone(t *testing.T) {
	// Each has a window of its own too, and so is no excerpt.
	a, b, _ := rotation()
	a, b, next := capture(1000, 1010, -10*time.Second)+a, b+capture(2000, 2010, 10*time.Second), capture(300, 600, 0)+capture(2000, 2010, 10*time.Second)
	for _, order := range [][]string{{a, b}, {b, a}} {
		cluster := startCluster(t)
		mustImport(t, cluster, order[0])
		wantRefused(t, cluster, order[1])
	}
	for _, order := range [][]string{{a, next}, {next, a}} {
		cluster := startCluster(t)
		mustImport(t, cluster, order[0])
		mustImport(t, cluster, order...)
		wantAllEnded(t, cluster, 620)
	}
}

func TestRotatedCapturesThatShareAConnectionCountOnce(t *testing.T) {
	a, b, c := rotation()
	for _, commands := range [][][]string{{{a}, {a, b}, {a, b, c}}, {{b, a}, {c, a, b}}, {{a, b, c}}} {
		cluster := startCluster(t)
		for _, texts := range commands {
			mustImport(t, cluster, texts...)
		}
		wantRefused(t, cluster, b)
		mustImportWith(t, cluster, Options{SkipCovered: true}, a)
		mustImportWith(t, cluster, Options{SkipCovered: true}, a, b)
		mustImportWith(t, cluster, Options{SkipCovered: true}, b, c)
		wantAllEnded(t, cluster, 900)
	}
}

func TestARotatedCaptureIsRefusedIfAnImportedOneWouldChange(t *testing.T) {
	a, b, _ := rotation()
	for _, tc := range [][]string{{b, a}, {a, strings.Replace(b, "ACK", "RST", 1)}} {
		cluster := startCluster(t)
		mustImport(t, cluster, tc[0])
		wantRefused(t, cluster, tc...)
	}
}

func TestARotatedCaptureNeedsOnlyTheOneBeforeIt(t *testing.T) {
	cluster, all := startCluster(t), []string{capture(0, 300, 0)}
	mustImport(t, cluster, all[0])
	// Each begins in the window in which the last one ends, and goes on with its last connection.
	for n := 1; n < 4; n++ {
		at := time.Duration(n-1) * 10 * time.Second
		next := strings.Replace(capture(300*n-1, 300*n, at+time.Microsecond), "SYN", "ACK", 1) + capture(300*n, 300*n+100, at) + capture(300*n+100, 300*n+300, at+10*time.Second)
		wantRefused(t, cluster, next)
		for range 2 {
			if got := mustImportWith(t, cluster, Options{SkipCovered: true}, all[n-1], next); got.Marked {
				t.Errorf("got %+v", got)
			}
		}
		all = append(all, next)
		wantAllEnded(t, cluster, 300*len(all))
	}
	mustImport(t, cluster, all...)
	mustImportWith(t, cluster, Options{SkipCovered: true}, all[1:]...)
	wantAllEnded(t, cluster, 1200)
}

func TestACaptureIsNotEnoughIfAnEarlierOneSharesTheNextOnesWindow(t *testing.T) {
	a, b, _ := rotation()
	c := strings.Replace(capture(5, 6, 595*time.Millisecond), "SYN", "ACK", 1) + capture(601, 900, 0)
	cluster := startCluster(t)
	mustImport(t, cluster, a, b)
	wantRefused(t, cluster, b, c)
	mustImport(t, cluster, a, b, c)
	wantAllEnded(t, cluster, 899)
}

func TestTheRotatedCapturesOfTwoNodesCountOnce(t *testing.T) {
	cluster, first := startCluster(t), []string{pooled(0, 25, 20), pooled(0, 25, 30)}
	mustImport(t, cluster, first...)
	mustImport(t, cluster, append(first, pooled(25, 55, 20), pooled(25, 55, 30))...)
	wantAllEnded(t, cluster, 6*30)
}

func TestOfTwoCapturesThatShareOnlyAWindowAndComeTogetherOneCounts(t *testing.T) {
	a, b, _ := rotation()
	errs := importTogether(t, startCluster(t), a, b)
	if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs...), errMayRepeat) {
		t.Errorf("got %v", errs)
	}
}

func TestACaptureIsRefusedAfterItsExcerptThoughTheirFlowsHaveOtherTimes(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, pooled(23, 25, 20))
	wantRefused(t, cluster, pooled(0, 60, 20))
	mustImportWith(t, cluster, Options{SkipCovered: true}, pooled(0, 60, 20))
	wantAllEnded(t, cluster, 6*20)
}

func TestRotatedCapturesCountOnceThoughEventsAreOutOfOrderAtTheirCuts(t *testing.T) {
	cluster := startCluster(t)
	var all []string
	for n := range 3 {
		from, to := time.Duration(n)*25*time.Second, time.Duration(n+1)*25*time.Second
		all = append(all, capture(100+n, 101+n, from)+pooled(25*n, 25*(n+1), 20)+capture(200+n, 201+n, to))
		mustImport(t, cluster, all...)
	}
	wantAllEnded(t, cluster, 8*20+6)
}

func TestACaptureThatNeedsAnImportedOneIsNotDropped(t *testing.T) {
	high := func(text string) string { return strings.ReplaceAll(text, ":80,", ":50051,") }
	cluster, a, b := startCluster(t), high(pooled(0, 25, 1)), high(pooled(25, 60, 1))
	mustImport(t, cluster, a)
	mustImport(t, cluster, a, b)
	wantAllEnded(t, cluster, 6)
}

func TestSkippingTheRestOfAWindowIsRefused(t *testing.T) {
	a, b, c := rotation()
	cluster := startCluster(t)
	mustImport(t, cluster, a, b)
	if got, err := importWith(t, cluster, Options{Patience: time.Minute, SkipCovered: true}, c); !errors.Is(err, errMayRepeat) {
		t.Errorf("got %+v and %v", got, err)
	}
}
