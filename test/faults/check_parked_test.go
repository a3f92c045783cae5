package main

import (
	"net/http"
	"testing"
	"time"
)

func TestOnlyALongSilencePutsAScopeInDoubtUnseen(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	heard := func(at time.Time) entry {
		return entry{Sent: at, Done: at, Status: http.StatusOK, Leases: &leaseRequest{Source: "annex", CompleteBefore: at, Scope: []string{"198.19.0.1"}}}
	}
	for length, doubted := range map[time.Duration]bool{6 * time.Second: false, 7 * time.Second: true} {
		k := blankChecker(plan{Start: start, PassOver: 8 * time.Second})
		k.followDoubts([]entry{heard(start), {Sent: start, Done: start.Add(length), Silenced: "annex"}, heard(start.Add(length + time.Second))})
		if got := k.window(start).inDoubt(site{}.place("198.19.0.1")); got != doubted {
			t.Errorf("after a silence of %v, in doubt is %v", length, got)
		}
	}
}

func TestASilentSourceIsDueAfterTenSecondsInWhichItCouldHaveBeenHeard(t *testing.T) {
	at := func(second int) time.Time { return time.Date(2027, 1, 1, 0, 0, second, 0, time.UTC) }
	for _, c := range []struct {
		outage, asked int
		broken        bool
	}{{1, 9, false}, {1, 10, true}, {5, 14, false}, {5, 15, true}} {
		entries := []entry{{Sent: at(0), Done: at(0), Status: http.StatusOK, Leases: &leaseRequest{Source: annexSource}}}
		for second := c.outage; second < 30; second++ {
			entries = append(entries, entry{Sent: at(second), Done: at(second), Status: http.StatusOK, Leases: &leaseRequest{Source: steadySource}})
		}
		entries = append(entries, entry{Sent: at(c.asked), Done: at(c.asked), Status: http.StatusOK, Question: &question{To: at(10)}})
		k := blankChecker(plan{})
		if k.checkSilence(&entry{Sent: at(0), Done: at(30), Silenced: annexSource}, entries); (len(k.breaches) > 0) != c.broken {
			t.Errorf("%+v: %v", c, k.breaches)
		}
	}
}
