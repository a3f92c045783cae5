package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// causeNotes says what an outage's failures have in common.
func causeNotes(c api.Cause, near time.Time) (notes []string) {
	if c.SharedBy > 0 {
		notes = append(notes, fmt.Sprintf("in %s, with %s", c.Shared, several(int64(c.SharedBy-1), "other service")))
	} else if c.Shared != nil {
		notes = append(notes, "only in "+c.Shared.String())
	}
	if d := c.Deploy; d != nil {
		note := fmt.Sprintf("%s deployed at %s", d.Version, clock(d.Since, near))
		if d.Confined {
			note = "only on " + d.Version + ", deployed at " + clock(d.Since, near)
		}
		var counts []string
		for _, v := range d.Versions {
			counts = append(counts, fmt.Sprintf("%s on %s", count(v.Failed), v.Version))
		}
		if len(counts) > 0 {
			note += " (failed: " + strings.Join(counts, ", ") + ")"
		}
		notes = append(notes, note)
	}
	return notes
}

// sharedPlaces has a line for each place that several services fail in.
func (p *Page) sharedPlaces(services []api.FailingService) {
	told := map[string]bool{}
	for _, s := range services {
		if s.PagesAs != "" && !told[s.PagesAs] {
			told[s.PagesAs] = true
			p.heading(alarm, "ONE CAUSE: %s began to fail together in %s. They page as one alert.", several(int64(s.SharedBy), "service"), strings.Trim(s.PagesAs, "()"))
		}
	}
}

func (p *Page) deploys(d api.Deploys, near time.Time) {
	p.section(tabulate(d.Latest, []string{"SERVICE", "AT", "VERSION", "AFTER", "REGION"}, func(d api.Deploy) []string {
		return []string{d.Service, clock(d.Since, near), d.Version, d.Previous, d.Region}
	}).of(d.TotalDeploys), "Deploys (%s)", count(d.TotalDeploys))
}
