package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// failures is empty for none, so that a table without any loses the column.
func failures(failed int64) string {
	if failed == 0 {
		return ""
	}
	return count(failed)
}

// failing says who is failing to reach whom, and since when.
func (p *Page) failing(a *api.Failures, c api.Coverage) {
	p.unlogged(a)
	headers := []string{"CALLER", "CALLEE", ">LAST 30S", ">FAILED", ">OF FLOWS", ">ERRORS", ">OF REQUESTS", "SINCE", "UNTIL", "REGIONS", "NOTE"}
	// Old history is kept by the hour, and probes may have fallen silent. The last flows seen are then not those of the last 30 s.
	now, past := "Failing now", !slices.ContainsFunc(a.Failing, func(f api.Failing) bool {
		return f.Ongoing && (f.LastFailed.IsZero() || c.To.Sub(f.LastFailed) <= time.Minute || c.AsOf.Sub(f.LastFailed) <= time.Minute)
	})
	if past {
		now, headers[2] = "Failing among the last flows seen", ">OF THOSE"
	}
	row := func(f api.Failing) []string {
		var recent, last string
		if f.Ongoing && f.AsJudged().RecentFlows > 0 {
			recent = percent(f.AsJudged().RecentFailed, f.AsJudged().RecentFlows)
		}
		if (!f.Ongoing || past) && !f.LastFailed.IsZero() {
			last = clock(f.Until(), c.To)
		}
		since := clock(f.Since, c.To)
		if f.OrEarlier {
			since += " or earlier"
		}
		return []string{f.Caller, f.Callee, recent, ofFlows(f.Flows, count(f.Failed)), ofFlows(f.Flows, count(f.Flows)), failures(f.Errors), failures(f.Requests), since, last, regions(f.Regions), failingNote(f)}
	}
	confirmed, unconfirmed := partition(a.Failing, func(f api.Failing) bool { return f.Confirmed })
	ongoing, over := partition(confirmed, func(f api.Failing) bool { return f.Ongoing })
	t := tabulate(ongoing, headers, row).of(a.TotalOngoing)
	t.mark = failingMark
	how := "are refused or have no answer"
	if slices.ContainsFunc(ongoing, func(f api.Failing) bool { return f.ByRequests }) {
		how = "are refused, have no answer or get an error"
	}
	p.section(t, "%s (%s): calls that %s", now, count(t.total), how)
	spared, hitting := partition(ongoing, func(f api.Failing) bool { return f.Spared })
	t = callersBehind(hitting, string(api.CallHit))
	t.mark = failingMark
	p.section(t, "Hit (%s): their calls go through a middlebox that is failing, so they have no failures of their own", count(t.total))
	few, over := partition(over, func(f api.Failing) bool { return f.Inconclusive })
	t = callersBehind(slices.Concat(spared, few), "may be hit").doubted()
	p.section(t, "May be hit (%s): some of their middlebox's relays fail, but perhaps none of theirs", count(t.total))
	t = tabulate(over, headers, row).of(a.TotalFailing - a.TotalOngoing - a.TotalInconclusive - a.TotalFailingUnconfirmed)
	p.section(t, "Failed earlier (%s): outages that ended in the range, with their own counts and times", count(t.total))
	t = callersBehind(over, "was hit")
	p.section(t, "Hit earlier (%s): their calls went through a middlebox while it was failing", count(t.total))
	t = tabulate(few, headers, row).of(a.TotalInconclusive).doubted()
	p.section(t, "Too few calls to judge (%s): the failures may be chance, or an outage that goes on", count(t.total))
	t = tabulate(unconfirmed, headers, row).of(a.TotalFailingUnconfirmed).doubted()
	p.section(t, "Failures on unconfirmed paths (%s): a new call's, or those of an address's next tenant", count(t.total))
}

func failingNote(f api.Failing) string {
	var notes []string
	if f.LastKnown {
		notes = append(notes, "last known")
	} else if !f.Confirmed {
		notes = append(notes, labelled(string(api.Unconfirmed), f.Likely))
	}
	if f.Parked {
		notes = append(notes, "has parked flows")
	}
	switch {
	case f.Uncertain:
		notes = append(notes, "rejected in front, perhaps of another service")
	case f.Front:
		notes = append(notes, "rejected in front of the service")
	}
	if len(f.Via) > 0 {
		notes = append(notes, "via "+path(f.Via))
	}
	if f.Expected != "" {
		notes = append(notes, "expected: "+f.Expected)
	}
	if f.Spared {
		notes = append(notes, "enough get through for its callers")
	}
	switch named := f.Behind[:min(len(f.Behind), foldedNames)]; {
	case f.TotalBehind > len(named):
		notes = append(notes, fmt.Sprintf("relays for %s and %s more", strings.Join(named, ", "), count(f.TotalBehind-len(named))))
	case len(named) > 0:
		notes = append(notes, "relays for "+strings.Join(named, ", "))
	case f.Relay:
		notes = append(notes, "relays")
	}
	if f.Unrecovered {
		notes = append(notes, "an outage, and nothing shows that it is over")
	}
	return strings.Join(notes, "; ")
}

// callersBehind lists the callers behind the middleboxes among some rows.
func callersBehind(rows []api.Failing, state string) table {
	t := table{headers: []string{"CALLER", "CALLEE", "STATE", "BEHIND", "REGIONS"}}
	for _, f := range rows {
		for _, caller := range f.Behind {
			t.rows = append(t.rows, []string{caller, f.Callee, state, f.Caller, regions(f.Regions)})
		}
		t.total += f.TotalBehind
	}
	return t
}

// A victims has the confirmed rows that are ongoing, by caller and callee, and by caller and target. A pair's own rows come last.
type victims map[[2]string][]api.Failing

func victimsOf(a *api.Failures) victims {
	v := victims{}
	for _, f := range a.Failing {
		for i := 0; i < len(f.Targets) && f.Confirmed && f.Ongoing && !f.Uncertain; i++ {
			v[[2]string{f.Caller, f.Targets[i]}] = []api.Failing{f}
		}
	}
	for _, f := range a.Failing {
		if pair := [2]string{f.Caller, f.Callee}; f.Confirmed && f.Ongoing {
			v[pair] = append(v[pair], f.AsJudged())
		}
	}
	return v
}

// of says what is wrong with an edge now, or returns "".
func (v victims) of(e api.Edge) string {
	if !e.Confirmed {
		return ""
	}
	for _, f := range slices.Backward(v[[2]string{e.Caller, e.Callee}]) {
		switch own := f.Callee == e.Callee && e.Failed+e.Errors > 0; {
		case own && f.Outage == "": // The row's share is that of all the pair's paths.
			return "failing now"
		case e.NoBackend > 0 && f.Front && slices.Contains(e.Via, f.Callee):
			return failingNow(f.RecentFailed, f.RecentFlows)
		case !slices.Equal(f.Via, e.Via):
		case own && len(e.Regions) > 1:
			return failingNow(f.RecentFailed, f.RecentFlows) + " in " + regions(f.Regions)
		case own, f.Callee != e.Callee:
			return failingNow(f.RecentFailed, f.RecentFlows)
		}
	}
	stops := append(slices.Clone(e.Via), e.Callee)
	for i, middlebox := range e.Via {
		if slices.ContainsFunc(v[[2]string{middlebox, stops[i+1]}], func(f api.Failing) bool { return hits(f, e.Caller, stops[i+1:]) }) {
			return hitBehind(middlebox)
		}
	}
	if !e.UnrelayedSince.IsZero() {
		return hitBehind(e.UnrelayedBy)
	}
	return ""
}

// hits reports whether a relay's row hits a caller's edge that goes on by some stops.
func hits(f api.Failing, caller string, stops []string) bool {
	return !f.Spared && (slices.Contains(f.Behind, caller) || f.TotalBehind > len(f.Behind)) &&
		(f.Onward == nil || f.Callee != stops[0] || slices.ContainsFunc(f.Onward, func(path []string) bool { return slices.Equal(path, stops) }))
}

func failingNow(failed, flows int64) string {
	if flows == 0 {
		return "failing now"
	}
	return percent(failed, flows) + " failing now"
}

func hitBehind(middlebox string) string { return "hit behind " + middlebox }

// marking gives the rows of the edges that are in trouble their mark.
func (v victims) marking(t table, edges []api.Edge) table {
	for _, e := range edges {
		if t.marks = append(t.marks, t.mark); v.of(e) != "" {
			t.marks[len(t.marks)-1] = failingMark
		}
	}
	return t
}
