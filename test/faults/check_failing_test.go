package main

import (
	"slices"
	"testing"
	"time"
)

func TestARelaysRowMayBeAbsentOnlyIfItsLastOutageHitNobody(t *testing.T) {
	const windows, flows = 20, 100
	for _, c := range []struct {
		name     string
		failed   map[int]int
		idle     []int // The windows in which the caller sent nothing.
		mustShow bool
	}{
		{"the caller was away", map[int]int{2: 99, 19: 2}, []int{2}, false},
		{"the caller was there", map[int]int{2: 99, 19: 2}, nil, true},
		{"it met the outage's start", map[int]int{1: 60, 2: 60, 19: 2}, []int{2}, true},
		{"it met the outage's end", map[int]int{1: 60, 2: 60, 19: 2}, []int{1}, true},
		{"it met a later outage", map[int]int{2: 99, 10: 40, 19: 2}, []int{2}, true},
		{"it meets an outage now", map[int]int{2: 99, 17: 8, 18: 8, 19: 8}, []int{2}, true},
	} {
		p, through := &pairing{course: newCourse(windows), behind: map[edge][]time.Time{}}, edge{caller: "web", callee: "db", via: "gateway"}
		var starts []time.Time
		for i := range windows {
			starts = append(starts, time.Unix(0, 0).Add(time.Duration(i)*windowLength))
			if p.add(i, flows, c.failed[i]); !slices.Contains(c.idle, i) {
				p.behind[through] = append(p.behind[through], starts[i])
			}
		}
		due, _ := p.due(rowName{}, starts, windows-recentWindows)
		if due.Behind = p.hit(due); p.concerns(due, false, starts) != c.mustShow {
			t.Errorf("%s: the row must be shown: %v", c.name, !c.mustShow)
		}
	}
}

func TestARowAtAProxyMayHaveSeveralWaysOnlyAsTheirSumAmidParkedFlows(t *testing.T) {
	edges := []row{{Caller: "web", Callee: "proxy", Flows: 146, Failed: 52}, {Caller: "web", Callee: "proxy", Via: []string{"gateway"}, Flows: 8, Failed: 1}}
	for _, c := range []struct {
		got     row
		parking *parking
		right   bool
	}{
		{row{Flows: 154, Failed: 53}, &parking{}, true},
		{row{Flows: 154, Failed: 53}, nil, false},
		{row{Flows: 154, Failed: 53, Front: true}, &parking{}, false},
		{row{Flows: 155, Failed: 53}, &parking{}, false},
		{row{Flows: 154, Failed: 52}, &parking{}, false},
		{row{Flows: 146, Failed: 52}, &parking{}, false},
	} {
		c.got.Caller, c.got.Callee = "web", "proxy"
		wrong := plan{}.disagreements(&question{To: time.Time{}.Add(windowLength)}, &reply{Edges: edges, Failing: []row{c.got}, Parking: c.parking})
		if (len(wrong) == 0) != c.right {
			t.Errorf("%s, parking %v: %v", describeFailing(c.got), c.parking, wrong)
		}
	}
}

func TestAFailingWayIntoAProxyMayLackARowOnlyIfNoTargetIsKnown(t *testing.T) {
	other := row{Caller: "cart", Callee: "proxy", Flows: 2, Failed: 2, Front: true}
	for name, c := range map[string]struct {
		reply
		direct int
		right  bool
	}{
		"the pair is well":   {reply{Parking: &parking{}}, 100, true},
		"the pair fails":     {reply{Parking: &parking{}}, 1, false},
		"nothing is parked":  {reply{}, 100, false},
		"it has its backend": {reply{Parking: &parking{}, Edges: []row{other}, Failing: []row{other}}, 100, false},
	} {
		c.Edges = append(c.Edges, row{Caller: "web", Callee: "proxy", Flows: c.direct}, row{Caller: "web", Callee: "proxy", Via: []string{"gateway"}, Flows: 15, Failed: 1})
		if wrong := (plan{}).disagreements(&question{To: time.Time{}.Add(windowLength)}, &c.reply); (len(wrong) == 0) != c.right {
			t.Errorf("%s: %v", name, wrong)
		}
	}
}

func TestASpellFollowsAMinuteThatIsTooGoodToBePartOfIt(t *testing.T) {
	failed := []int{2, 0, 0, 4, 0, 0, 1, 0, 0, 3, 0, 6, 1, 0, 0, 4}
	for name, c := range map[string]struct {
		course
		start int
	}{
		"a lull that may be chance": {course{[]int{7, 9, 6, 8, 1, 7, 38, 4, 9, 15, 10, 14, 9, 22, 12, 15}, failed}, 0},
		"a calm minute":             {course{[]int{7, 90, 60, 80, 10, 70, 38, 40, 90, 15, 10, 14, 9, 22, 12, 15}, failed}, 9},
	} {
		if got := c.spellStart(0, len(c.flows)); got != c.start {
			t.Errorf("%s: it starts in window %d", name, got)
		}
	}
}
