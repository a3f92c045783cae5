package main

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestChanceIsTheBinomialTail(t *testing.T) {
	for _, c := range []struct {
		toll
		odds   float64
		beyond bool
	}{
		{toll{calls: 3, failed: 3}, 9e-6, true}, {toll{calls: 3, failed: 3}, 7e-6, false},
		{toll{calls: 100, failed: 10}, 4e-5, true}, {toll{calls: 100, failed: 10}, 3e-5, false},
		{toll{calls: 1000, failed: 1}, 0.5, false}, {toll{}, 0.5, false},
	} {
		if c.isBeyondChance(c.odds) != c.beyond {
			t.Errorf("%+v", c)
		}
	}
}

func TestARowIsOverOnlyAfterWindowsThatWereWatched(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(1_000_000+int64(second), 0).UTC() }
	probed := checker{newestFlow: at(85), statedEnd: at(100)}
	for _, c := range []struct {
		to, ended      int
		ongoing, wrong bool
	}{
		{100, 70, true, true}, {100, 80, true, false}, {100, 80, false, false}, {100, 100, false, true},
		{60, 30, true, true}, {130, 70, true, true}, {130, 80, true, false}, {130, 100, true, false},
	} {
		a := answer{entry: &entry{Question: &question{To: at(c.to)}}, settled: true}
		if probed.beliesItsTimes(a, row{Ended: at(c.ended), Ongoing: c.ongoing}) != c.wrong {
			t.Errorf("%+v", c)
		}
	}
}

func anyAnswer(e *entry) bool  { return e.Question != nil }
func openAnswer(e *entry) bool { return anyAnswer(e) && !e.Question.From.Before(e.Reply.SettledBefore) }

func eachOutage(in func(*entry) bool, change func(*outage)) func(*entry) bool {
	return when(in, func(e *entry) {
		for i := range e.Reply.Outages {
			change(&e.Reply.Outages[i])
		}
	})
}

func eachVictim(in func(*entry) bool, change func(*victim)) func(*entry) bool {
	return eachOutage(in, func(o *outage) {
		for i := range o.Victims {
			change(&o.Victims[i])
		}
	})
}

func withoutOutages(in func(*entry) bool, drop func(outage) bool) func(*entry) bool {
	return when(in, func(e *entry) { e.Reply.Outages = slices.DeleteFunc(e.Reply.Outages, drop) })
}

func withoutVictims(drop func(victim) bool) func(*entry) bool {
	return eachOutage(anyAnswer, func(o *outage) { o.Victims = slices.DeleteFunc(o.Victims, drop) })
}

func ofService(suffix string) func(outage) bool {
	return func(o outage) bool { return strings.HasSuffix(o.Service, suffix) }
}

func isFinal(o outage) bool { return o.State == "final" }

// afterRestore reports whether an entry follows the restore. It must be given a record's entries in order.
func afterRestore() func(*entry) bool {
	restored := false
	return func(e *entry) bool {
		restored = restored && e.Plan == nil || strings.HasPrefix(e.Fault, "restore:")
		return restored
	}
}

func eachFailing(in func(*entry) bool, change func(*row)) func(*entry) bool {
	return when(in, func(e *entry) {
		for i := range e.Reply.Failing {
			change(&e.Reply.Failing[i])
		}
	})
}

// withoutRows keeps the headline in step.
func withoutRows(in func(*entry) bool, drop func(row) bool) func(*entry) bool {
	return when(in, func(e *entry) {
		e.Reply.Failing = slices.DeleteFunc(e.Reply.Failing, func(r row) bool {
			if drop(r) && r.Confirmed && r.Ongoing {
				e.Reply.TotalOngoing--
			}
			return drop(r)
		})
	})
}

// eachVictimRow changes those of final answers that are in an outage.
func eachVictimRow(change func(*row)) func(*entry) bool {
	return eachFailing(finalEdges, func(r *row) {
		if r.Outage != "" {
			change(r)
		}
	})
}

func atVirtualIP(r row) bool { return r.VirtualIP && strings.HasSuffix(r.Callee, "front") }
func atProxy(r row) bool     { return strings.HasSuffix(r.Callee, "proxy") }

func eachRejection(change func(*row)) func(*entry) bool {
	return eachFailing(finalEdges, func(r *row) {
		if atVirtualIP(*r) {
			change(r)
		}
	})
}

var verdictPlants = []plant{
	{"a standing outage that is hidden", "outage-listed", withoutOutages(anyAnswer, ofService("db"))},
	{"a brief outage that is hidden", "outage-listed", withoutOutages(anyAnswer, func(o outage) bool {
		return ofService("s1")(o) || ofService("s2")(o) || ofService("s3")(o) // By chance, one may have too few failures to be due.
	})},
	{"an outage that the front hides", "outage-listed", withoutOutages(anyAnswer, ofService("quiet-backend"))},
	{"an outage that open windows hide", "outage-listed", when(anyAnswer, func(e *entry) {
		for i, o := range e.Reply.Outages { // Each still covers its settled windows.
			e.Reply.Outages[i].Until = earlier(cmp.Or(o.Until, e.Reply.SettledBefore), e.Reply.SettledBefore)
		}
	})},
	{"a victim that is hidden", "outage-listed", withoutVictims(func(v victim) bool { return v.Relay })},
	{"hidden victims behind a middlebox", "outage-listed", withoutVictims(func(v victim) bool { return v.Failed == nil })},
	{"a victim that is dated too late", "outage-listed", eachVictim(anyAnswer, func(v *victim) { v.Since = v.Since.Add(windowLength) })},
	{"a victim that is called well too soon", "outage-listed", eachVictim(anyAnswer, func(v *victim) {
		if !v.Until.IsZero() {
			v.Until = v.Until.Add(-windowLength)
		}
	})},
	{"an outage that is dated too early", "outage-times", eachOutage(anyAnswer, func(o *outage) { o.Since = o.Since.Add(-datedWithin - windowLength) })},
	{"an outage that is called over too late", "outage-times", eachOutage(anyAnswer, func(o *outage) {
		if isFinal(*o) {
			o.Until = o.Until.Add(datedWithin + windowLength)
		}
	})},
	{"a victim from before its outage", "outage-times", eachVictim(anyAnswer, func(v *victim) { v.Since = v.Since.Add(-windowLength) })},
	{"a ghost that is a victim", "victims-true", eachVictim(openAnswer, func(v *victim) { v.Caller, v.Relay = "ghost", false })},
	{"a victim whose calls all got through", "victims-true", eachOutage(anyAnswer, func(o *outage) {
		if prefix, ours := strings.CutSuffix(o.Service, "quiet-backend"); ours && isFinal(*o) {
			o.Victims = append(o.Victims, victim{Caller: prefix + "cron", Since: o.Since, Until: o.Until, Calls: 1, Failed: new(1)})
		}
	})},
	{"a victim behind a relay that it never used", "victims-true", eachVictim(anyAnswer, func(v *victim) {
		if v.Failed == nil {
			v.Via = []string{"elsewhere"}
		}
	})},
	{"a victim that passes a middlebox twice", "victims-true", eachVictim(anyAnswer, func(v *victim) {
		if v.Failed == nil {
			v.Via = append(slices.Clip(v.Via), v.Via[0])
		}
	})},
	{"a victim with a good call too many", "victims-true", eachVictim(anyAnswer, func(v *victim) { v.Calls++ })},
	{"a victim with a failure too few", "victims-true", eachVictim(anyAnswer, func(v *victim) {
		if v.Failed != nil && *v.Failed > 1 {
			v.Calls, v.Failed = v.Calls-1, new(*v.Failed-1)
		}
	})},
	{"an outage with a call too many", "outage-true", eachOutage(anyAnswer, func(o *outage) { o.Calls++ })},
	{"an outage of a service that was well", "outage-true", eachOutage(anyAnswer, func(o *outage) {
		if prefix, ours := strings.CutSuffix(o.Service, "quiet-backend"); ours {
			o.Service, o.Released, o.Victims = prefix+"busy-backend", true, []victim{{Caller: prefix + "s1", Since: o.Since, Until: o.Until, Calls: 60, Failed: new(2)}}
		}
	})},
	{"an outage that is final too soon", "outage-final", eachOutage(openAnswer, func(o *outage) { o.State = "final" })},
	{"a final outage that differs by its range", "outage-final", eachOutage(func(e *entry) bool { return anyAnswer(e) && e.Question.To.Sub(e.Question.From) == windowLength },
		func(o *outage) { o.Victims = o.Victims[1:] })},
	{"a final outage that a restore changes", "outage-final", eachOutage(afterRestore(), func(o *outage) { o.NotSeenToRecover = !o.NotSeenToRecover })},
	{"a final outage that a restore loses", "outage-final", withoutOutages(afterRestore(), isFinal)},
	{"a final outage that a restore reopens", "outage-final", eachOutage(afterRestore(), func(o *outage) { o.State = "provisional" })},
	{"a final outage that lacks a rare victim everywhere", "outage-recomputes", eachOutage(anyAnswer, func(o *outage) { o.Victims = o.Victims[:len(o.Victims)-1] })},
	{"a row that differs from its final outage", "outage-final", eachVictimRow(func(r *row) { r.Since = r.Since.Add(-windowLength) })},

	{"hidden failing pairs", "failing-listed", withoutRows(finalEdges, func(row) bool { return true })},
	{"victims that are called inconclusive", "failing-listed", eachVictimRow(func(r *row) { r.Outage, r.Ongoing, r.Inconclusive = "", false, true })},
	{"an outage that is called over", "failing-listed", eachVictimRow(func(r *row) { r.Ongoing = false })},
	{"a recent failure that is left out", "failing-listed", eachVictimRow(func(r *row) { r.RecentFailed-- })},
	{"a row that is dated too late", "failing-listed", eachVictimRow(func(r *row) { r.Since = r.Since.Add(windowLength) })},
	{"hidden rejections", "failing-listed", withoutRows(finalEdges, atVirtualIP)},
	{"rejections for the wrong target", "failing-listed", eachRejection(func(r *row) { r.Targets = []string{"x"} })},
	{"rejections that open windows hide", "failing-agrees", withoutRows(openEdges, func(r row) bool { return strings.HasSuffix(r.Callee, "front") })},
	{"hidden refusals at a proxy", "failing-listed", withoutRows(finalEdges, func(r row) bool { return atProxy(r) || len(r.Via) > 0 })},
	{"refusals that open windows hide", "failing-agrees", withoutRows(openEdges, func(r row) bool { return atProxy(r) || len(r.Via) > 0 })},
	{"refusals without the calls that got through", "failing-listed", eachVictimRow(func(r *row) {
		if atProxy(*r) {
			r.Flows = r.Failed
		}
	})},
	{"hidden callers behind a middlebox", "failing-listed", eachVictimRow(func(r *row) { r.Behind = nil })},
	{"a caller that is called hit and was not", "failing-listed", eachVictimRow(func(r *row) { r.Behind = append(slices.Clip(r.Behind), "x") })},
	{"a callee that is called a front", "failing-agrees", eachFailing(finalEdges, func(r *row) { r.VirtualIP = true })},
	{"a row that is uncertain with no warning", "failing-agrees", eachFailing(finalEdges, func(r *row) { r.Uncertain = true })},
	{"an alarm that no outage has", "failing-agrees", eachFailing(finalEdges, func(r *row) { r.Outage = "" })},
	{"a failure too many in no outage", "failing-agrees", eachFailing(openEdges, func(r *row) { r.Failed++ })},
	{"a ghost's failures in a confirmed row", "failing-agrees", eachFailing(openEdges, func(r *row) { r.Confirmed = true })},
	{"failing pairs that open windows hide", "failing-agrees", withoutRows(openEdges, func(row) bool { return true })},
	{"a headline that counts every row", "failing-agrees", when(openEdges, func(e *entry) { e.Reply.TotalOngoing = len(e.Reply.Failing) })},
}
