package importer

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALogOfSeveralObserversCountsEachCallOnceWhereverItIsCut(t *testing.T) {
	var rows []string
	for call, second := range []int{0, 30, 200} {
		rows = append(rows, firewallRow(second, "a", 40000+call, "tcp,allow"), firewallRow(second+1, "b", 40000+call, "tcp,allow"))
	}
	text := func(rows []string) string { return firewallHeader + file(rows)[len(file()):] }
	for cut := 1; cut < len(rows); cut++ {
		for _, opts := range []Options{{Patience: time.Minute}, {Patience: time.Minute, SkipCovered: true}} {
			cluster := startCluster(t)
			mustImport(t, cluster, text(rows[:cut]))
			if _, err := importWith(t, cluster, opts, text(rows[cut:])); errors.Is(err, errMayRepeat) != (cut != 4) {
				t.Errorf("cut at %d: got %v", cut, err)
			}
			if cut%2 == 0 {
				mustImport(t, cluster, text(rows[:cut]), text(rows[cut:]))
			} else {
				mustImportWith(t, cluster, opts, text(rows))
			}
			if got := countedCalls(cluster); len(got) != 3 {
				t.Errorf("cut at %d: got %v", cut, got)
			}
		}
	}
}

func TestOneObserversLogMayBeCutAnywhere(t *testing.T) {
	cluster := startCluster(t)
	for second := range 3 {
		mustImport(t, cluster, firewallHeader+firewallRow(second, "a", 40000, "tcp,allow"))
	}
	wantAllEnded(t, cluster, 3)
}

func TestACaptureThatRepeatsAnImportedOnesHandshakeIsRefusedAlone(t *testing.T) {
	for _, open := range []int{1, 100} {
		cluster, first := startCluster(t), capture(0, open, 8*time.Second)+capture(0, open, 9*time.Second)
		next := capture(0, open, 11*time.Second) + capture(500, 501, 12*time.Second)
		mustImport(t, cluster, first)
		wantRefused(t, cluster, next)
		for range 2 {
			mustImportWith(t, cluster, Options{SkipCovered: true}, first, next)
		}
		mustImport(t, cluster, capture(0, open, time.Minute))
		wantAllEnded(t, cluster, 2*open+1)
	}
	cluster := startCluster(t)
	mustImport(t, cluster, capture(0, 1, 9*time.Second))
	mustImport(t, cluster, capture(1, 2, 11*time.Second))
}

func TestAnOverlappingCutOfALogIsRefusedUnderAnotherFeed(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(100, 200, withPort)))
	for _, rows := range [][2]int{{198, 300}, {0, 102}, {0, 300}} {
		if _, err := importWith(t, cluster, Options{Patience: time.Minute, Feed: "other"}, file(log(rows[0], rows[1], withPort))); !errors.Is(err, errMayRepeat) {
			t.Errorf("rows %v: got %v", rows, err)
		}
	}
	mustImportWith(t, cluster, Options{Feed: "other"}, file(log(100, 200, amidPorts)))
	wantAllEnded(t, cluster, 200)
}

// No import has a hash of every row, and two machines behind one address may log equal rows. The answer goes by the user's word.
func TestUnderAnotherFeedOnlyAnExactCopyIsRefused(t *testing.T) {
	cluster, other := startCluster(t), Options{Patience: time.Minute, Feed: "other"}
	mustImport(t, cluster, file(log(0, 300, noPort)))
	if _, err := importWith(t, cluster, other, file(log(0, 300, noPort))); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	mustImportWith(t, cluster, other, file(log(100, 130, noPort)))
	wantAllEnded(t, cluster, 330)
}

func TestATenthOfALogIsRefusedUnderAnotherFeedWhereverItLies(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, file(log(0, 300, withPort)))
	for first := 0; first <= 270; first += 5 {
		if _, err := importWith(t, cluster, Options{Patience: time.Minute, Feed: "other"}, file(log(first, first+30, withPort))); !errors.Is(err, errMayRepeat) {
			t.Fatalf("rows from %d: got %v", first, err)
		}
	}
	wantAllEnded(t, cluster, 300)
}

func TestALogThatHasLostItsFirstRowsIsNotDistinctButItsSuccessorIs(t *testing.T) {
	for _, row := range []func(int) string{withPort, noPort, onePort} {
		cluster, path, opts := startCluster(t), filepath.Join(t.TempDir(), "log"), Options{Distinct: true}
		for _, rows := range [][2]int{{0, 105}, {10, 120}, {105, 200}} {
			if err := importAt(t, cluster, opts, path, file(log(rows[0], rows[1], row))); errors.Is(err, errMayRepeat) != (rows[0] == 10) {
				t.Errorf("rows %v: got %v", rows, err)
			}
		}
		wantAllEnded(t, cluster, 200)
	}
}

func TestACaptureNeedsOnlyTheOneBeforeItThoughEachCutHasAHandshake(t *testing.T) {
	cluster, before := startCluster(t), []string(nil)
	for n := range 4 {
		at := time.Duration(n) * time.Minute
		next := capture(n, n+1, at+time.Second) + capture(100+n, 101+n, at) + capture(n+1, n+2, at+56*time.Second)
		mustImportWith(t, cluster, Options{SkipCovered: true}, append(before, next)...)
		before = []string{next}
	}
	wantAllEnded(t, cluster, 9)
}

func TestNoCallCountsIfAnotherObserversRowOfItIsSkipped(t *testing.T) {
	export := func(first, end int, newestFirst bool) string {
		var rows []string
		for second := first; second < end; second++ {
			rows = append(rows, firewallRow(second, "a", 40005+second, "tcp,allow"), firewallRow(second, "b", 40000+second, "tcp,allow"))
		}
		if newestFirst {
			slices.Reverse(rows)
		}
		return firewallHeader + strings.Join(rows, "")
	}
	cluster, skip := startCluster(t), Options{Patience: time.Minute, SkipCovered: true}
	mustImport(t, cluster, export(0, 180, true))
	if _, err := importWith(t, cluster, skip, export(60, 300, true)); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	mustImportWith(t, cluster, skip, export(60, 300, false))
	if got := len(countedCalls(cluster)); got != 305 {
		t.Errorf("%d calls count", got)
	}
}
