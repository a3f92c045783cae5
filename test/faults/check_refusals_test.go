package main

import (
	"testing"
	"time"
)

func TestRefusalsForSeveralSetsOfTargetsMustAddUp(t *testing.T) {
	front := func(failed, flows int) row { return row{Front: true, Failed: failed, Flows: flows} }
	for name, c := range map[string]struct {
		rows   []row
		broken bool
	}{
		"each set has its row":       {[]row{front(86, 1037), front(61, 1114)}, false},
		"a set has too few to list":  {[]row{front(100, 1037)}, false},
		"a set is hidden":            {[]row{front(86, 1037)}, true},
		"both are hidden":            {nil, true},
		"a refusal too few":          {[]row{front(86, 1037), front(60, 1114)}, true},
		"a refusal too many":         {[]row{front(86, 1037), front(62, 1114)}, true},
		"more calls than were there": {[]row{front(86, 1201), front(61, 1114)}, true},
	} {
		k := &checker{report: report{counts: map[string]int{}, breaches: map[string][]string{}}}
		if k.checkSplitRefusals(answer{entry: &entry{}}, c.rows, front(147, 1200), 2); (len(k.breaches) > 0) != c.broken {
			t.Errorf("%s: %v", name, k.breaches)
		}
	}
}

func TestEachRowAtAProxyHasTheCallsThatReachedItsTargets(t *testing.T) {
	atProxy := row{Flows: 30, Failed: 20}
	through := []row{{Callee: "db", Flows: 105, Failed: 5, Confirmed: true}, {Callee: "cache", Flows: 50, Confirmed: true}}
	for flows, broken := range map[int]bool{119: true, 120: false, 130: false, 131: true} {
		k := &checker{report: report{counts: map[string]int{}, breaches: map[string][]string{}}}
		got := row{Front: true, Confirmed: true, Targets: []string{"db"}, Failed: 20, Flows: flows}
		if k.checkServed(answer{entry: &entry{}}, []row{got}, atProxy, through); (len(k.breaches) > 0) != broken {
			t.Errorf("%d flows: %v", flows, k.breaches)
		}
	}
}

func TestAnOpenEdgeHasOneSetOfTargetsForEachOfItsWindows(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	front := func(failed, flows int) []row {
		return []row{{Caller: "web", Callee: "proxy", Front: true, Targets: []string{"db"}, Failed: failed, Flows: flows}}
	}
	for name, c := range map[string]struct {
		windows int
		rows    []row
		broken  bool
	}{
		"one window, and its row":             {1, front(30, 100), false},
		"one window, and a refusal too few":   {1, front(29, 99), true},
		"one window, and a call too few":      {1, front(30, 99), true},
		"two windows, and too few in one":     {2, front(29, 60), false},
		"two windows, and a refusal too many": {2, front(31, 100), true},
		"two windows, and one hidden":         {2, front(15, 50), true},
		"two windows, and both hidden":        {2, nil, true},
	} {
		for _, parked := range []*parking{nil, {}} {
			k := blankChecker(plan{Start: start, PassOver: time.Second})
			k.model = &model{roles: map[string]string{"proxy": "proxy"}}
			edge := row{Caller: "web", Callee: "proxy", Flows: 100, Failed: 30, FirstSeen: start, LastSeen: start.Add(time.Duration(c.windows) * windowLength)}
			k.checkRefusalsAgree(answer{
				entry: &entry{Reply: reply{Parking: parked, Edges: []row{edge}, Failing: c.rows}},
				all:   []time.Time{start, start.Add(windowLength)},
			})
			if (len(k.breaches) > 0) != c.broken {
				t.Errorf("%s, parked %v: %v", name, parked != nil, k.breaches)
			}
		}
	}
}

func TestAnOpenRowAtAProxyHasJustTheCallsThatReachedItsOwnTargets(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		open   bool
		target string
		flows  int
		broken bool
	}{
		{true, "cache", 2, false},
		{true, "cache", 1, true},
		{true, "cache", 193, true},
		{true, "db", 193, false},
		{true, "db", 2, true},
		{false, "cache", 2, true},
	} {
		k := blankChecker(plan{Start: start})
		k.model = &model{roles: map[string]string{"proxy": "proxy"}}
		k.checkRefusalsAgree(answer{all: []time.Time{start}, entry: &entry{Reply: reply{
			Edges: []row{
				{Caller: "web", Callee: "proxy", Flows: 2, Failed: 1, Provisional: c.open, FirstSeen: start, LastSeen: start.Add(windowLength)},
				{Caller: "web", Callee: "db", Via: []string{"proxy"}, Flows: 201, Failed: 10, Confirmed: true},
			},
			Failing: []row{{Caller: "web", Callee: "proxy", Front: true, Confirmed: true, Targets: []string{c.target}, Failed: 1, Flows: c.flows}},
		}}})
		if (len(k.breaches) > 0) != c.broken {
			t.Errorf("%+v: %v", c, k.breaches)
		}
	}
}
