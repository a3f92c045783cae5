package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// answerWithin is the longest that a question may take while no node has a fault, whatever the links do.
// It is two rounds between the furthest regions, half a second for one that has gone, and time to work.
const answerWithin = time.Second

// checkNamed checks that an answer lists each region of the fleet, and says which of them it lacks.
func (c *fleetChecker) checkNamed(e *entry) {
	r := &e.Reply
	if len(r.Regions) == 0 {
		if !r.Partial || !r.warns("stale") {
			c.breach("regions-named", e, "it lists no region, and does not say that its node is starting: %v", r.Warnings)
		}
		return
	}
	for b := range border(c.Regions) {
		name := b.region()
		label := r.label(name)
		listed, lacked := c.expectOf(name, e)
		named := slices.ContainsFunc(r.Warnings, func(w coded) bool { return w.Code == "partial" && strings.Contains(w.Message, "region "+name+" ") })
		isAwaited := slices.ContainsFunc(r.Awaited, func(a awaited) bool { return a.Source == copySource(name) })
		if lacked {
			c.counts["fleet: answers that had to lack a region"]++
		}
		switch only := e.Question.Region; {
		case only != "" && only != name && label.Name != "":
			c.breach("regions-named", e, "it is about %s alone, and has %+v", only, label)
		case listed && label.Name == "" || lacked && label.Reached:
			c.breach("regions-named", e, "%s must be listed (%v) and lacking (%v), but the regions are %+v", name, listed, lacked, r.Regions)
		case label.Name != "" && !label.Reached && (!r.Partial || !named || !isAwaited && !label.Retired):
			c.breach("regions-named", e, "it lacks %s, and has partial %v, %v and awaits %v", name, r.Partial, r.Warnings, r.Awaited)
		}
	}
	settled, final := e.Done, e.Done
	for _, label := range r.Regions {
		settled, final = earlier(settled, label.SettledBefore), earlier(final, label.FinalBefore)
	}
	if !r.SettledBefore.Equal(settled) || !r.FinalBefore.Equal(final) || final.After(settled) {
		c.breach("least-watermarks", e, "settled before %s and final before %s, with %+v", stamp(r.SettledBefore), stamp(r.FinalBefore), r.Regions)
	}
}

// made gives the time that an answer speaks for. One that a busy node has kept began no more than a second before that.
func (e *entry) made() time.Time { return e.Sent.Add(-time.Duration(e.Age) * time.Second) }

// expectOf says whether an answer must list a region, and whether it must be without it. News may take until freshness.
func (c *fleetChecker) expectOf(region string, e *entry) (listed, lacked bool) {
	if only := e.Question.Region; only != "" && only != region {
		return false, false
	}
	due := e.made().Add(-freshness)
	cut := func(to string, since, until time.Time) bool {
		return slices.ContainsFunc(c.tidings, func(t *entry) bool {
			return t.Region == e.Region && t.Tiding.Kind == peerCut && t.Tiding.Peer == to && t.Sent.Before(since) && t.Done.After(until)
		})
	}
	follows := func(from, to string) bool {
		added := c.told(peerAdded, from, to)
		return added != nil && added.Done.Before(due)
	}
	added, retired := c.told(peerAdded, e.Region, region), c.told(peerRetired, e.Region, region)
	switch {
	case region == e.Region:
		return true, false
	case retired != nil && e.Done.After(retired.Sent):
		return e.Question.From.Before(retired.Sent.Add(-freshness)), true
	case added != nil && e.Done.After(added.Sent):
		return follows(e.Region, region), cut(region, due, e.Done)
	}
	return slices.ContainsFunc(e.Reply.Regions, func(peer regionLabel) bool {
		gone := c.told(peerRetired, peer.Name, region)
		return peer.Reached && follows(e.Region, peer.Name) && follows(peer.Name, region) &&
			(gone == nil || e.Done.Before(gone.Sent) || e.Question.From.Before(gone.Sent.Add(-freshness)))
	}), true
}

// A highMark is the furthest that some answers' watermark has been, and when one first gave that.
type highMark struct{ mark, seen time.Time }

// checkNeverBack checks that a node's watermarks never retreat, even if it restarts, nor fall behind what another node of its
// region gave a while ago. An answer is excused if it warns of a restore, or if its own node says that it is behind. One
// that is whole may trail within its range, as a single cluster's does when it reads a copy that lags.
// One that gives its Age is held to what had been given when it was worked out.
func (c *fleetChecker) checkNeverBack(answers []*entry) {
	type series struct {
		asked, about string
		final        bool
	}
	marks := map[series][]highMark{}
	for _, e := range slices.SortedFunc(slices.Values(answers), func(a, b *entry) int { return a.Done.Compare(b.Done) }) {
		q, r := e.Question, &e.Reply
		behind := slices.ContainsFunc(r.Warnings, func(w coded) bool { return w.Code == "stale" && strings.Contains(w.Message, "This node") })
		made := e.made()
		for final, mark := range map[bool]time.Time{false: r.SettledBefore, true: r.FinalBefore} {
			for asked, due := range map[string]time.Time{e.Node: made.Add(-answerWithin), e.Region: made.Add(-freshness)} {
				s := series{asked, q.Region, final}
				i := slices.IndexFunc(marks[s], func(h highMark) bool { return h.mark.After(mark) })
				if i < 0 {
					marks[s] = slices.CompactFunc(append(marks[s], highMark{mark, e.Done}), func(a, b highMark) bool { return a.mark.Equal(b.mark) })
					continue
				}
				was := marks[s][i]
				trails := !r.Partial && mark.Before(q.To) && (r.Stale || e.Sent.Sub(was.seen) < freshness || within(c.restarts, e.Done))
				switch {
				case r.warns("restored") && c.restoredBetween(was.seen, e.Done):
					marks[s] = marks[s][:i]
					c.counts["fleet: retreats after a restore"]++
				case was.seen.Before(due) && trails:
					c.counts["fleet: watermarks that trailed with a lagging copy"]++
				case was.seen.Before(due) && !behind:
					c.breach("never-back", e, "a watermark (final %v) is %s, and %s gave %s at %s; %+v", final, stamp(mark), asked, stamp(was.mark), stamp(was.seen), r.Regions)
				}
			}
		}
	}
}

// restoredBetween allows for a region that hears of the restore later.
func (c *fleetChecker) restoredBetween(from, to time.Time) bool {
	return slices.ContainsFunc(c.tidings, func(t *entry) bool {
		return t.Tiding.Kind == eraRestored && t.Sent.Before(to) && t.Done.Add(noticedWithin).After(from)
	})
}

// checkFleetWaits checks that no question waits for a lost region, and that a sound fleet lacks nothing.
func (c *fleetChecker) checkFleetWaits(answers []*entry) {
	var waits []time.Duration
	for _, t := range c.tidings {
		for _, e := range answers {
			switch took := e.Done.Sub(e.Sent); {
			case e.Sent.Before(t.Sent) || e.Done.After(t.Done):
			case t.Tiding.Kind == nodesSound:
				if waits = append(waits, took); took > answerWithin {
					c.breach("fleet-waits", e, "it took %v", took)
				}
			case t.Tiding.Kind == fleetSound && (len(e.Reply.Awaited) > 0 || e.Reply.Stale && !slices.ContainsFunc(e.Reply.Regions, func(l regionLabel) bool { return l.Retired })):
				c.breach("undisturbed", e, "a sound fleet awaits %v, and warns %v", e.Reply.Awaited, e.Reply.Warnings)
			}
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		c.figures = append(c.figures, fmt.Sprintf("%d answers for the fleet while no node had a fault: %v at the median, %v at worst",
			len(waits), waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)-1].Round(time.Millisecond)))
	}
}
