package report

import (
	"fmt"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// causeNotes says what an outage's failures have in common.
func causeNotes(c api.Cause) (notes []string) {
	if c.SharedBy > 0 {
		notes = append(notes, fmt.Sprintf("in %s, with %s", c.Shared, several(int64(c.SharedBy-1), "other service")))
	} else if c.Shared != nil {
		notes = append(notes, "only in "+c.Shared.String())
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
