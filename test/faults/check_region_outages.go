package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// checkOutagesOf holds an answer about the fleet's outages to the calls of each region that it has reached.
// No failed call leaves its region, so that region's era has the truth about each victim.
func (c *fleetChecker) checkOutagesOf(a answer, stints []stint) {
	for _, s := range stints {
		own, e, q := *s.checker, *a.entry, *a.Question
		own.report, q.Backup, e.Question, e.Reply.Outages = c.report, s.before, &q, nil
		part := answer{entry: &e, all: slices.DeleteFunc(slices.Clone(a.all), func(start time.Time) bool { return !s.has(start) || start.Before(s.Start) })}
		for _, o := range a.Reply.Outages {
			if !strings.HasPrefix(o.Service, s.Prefix) || !slices.Contains(o.Regions, s.Region) {
				continue
			}
			c.counts["fleet: outages in answers"]++
			o.Victims = slices.DeleteFunc(slices.Clone(o.Victims), func(v victim) bool { return v.Region != s.Region && v.Caller != unattributed })
			for _, v := range o.Victims {
				if v.Caller != unattributed { // That is in no one region.
					own.checkVictim(part, &o, v)
				}
			}
			e.Reply.Outages = append(e.Reply.Outages, o)
		}
		own.checkListedOutages(part)
	}
}

// checkFleetsFinalOutages compares the answers, from any region, that have reached the same regions.
// Those that follow a restore may differ in what was not final in its backup.
func (c *fleetChecker) checkFleetsFinalOutages(answers []*entry) {
	alike := map[string][]*entry{}
	for _, asked := range answers {
		e, q, reached, sure := *asked, *asked.Question, []string(nil), true
		for _, label := range e.Reply.Regions {
			stints, known := c.stints(label.Name, asked)
			if sure = sure && known && !label.Partial; label.Reached {
				reached = append(reached, label.Name)
			}
			if label.Reached && len(stints) > 1 {
				q.Backup = stints[0].before
			}
		}
		if slices.Sort(reached); sure && q.regionFilter == (regionFilter{}) {
			key := fmt.Sprint(reached)
			e.Question = &q
			alike[key] = append(alike[key], &e)
			if !q.Backup.IsZero() {
				since, whole := e, q
				since.Question, whole.Backup = &whole, time.Time{}
				alike[key+" since the restore"] = append(alike[key+" since the restore"], &since)
			}
		}
	}
	for _, same := range alike {
		c.checkFinalOutages(same)
	}
}
