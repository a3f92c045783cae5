package report

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// labelled returns the table with a team and a tier after each column of services.
func (t table) labelled(labels map[string]api.Labels) table {
	if len(labels) == 0 {
		return t
	}
	t.rows = slices.Clone(t.rows)
	for column, header := range slices.Backward(t.headers) {
		if header != "SERVICE" && header != "CALLER" && header != "CALLEE" {
			continue
		}
		t.headers = slices.Insert(slices.Clip(t.headers), column+1, "TEAM", "TIER")
		for i, row := range t.rows {
			t.rows[i] = slices.Insert(slices.Clip(row), column+1, labels[row[column]].Team, labels[row[column]].Tier)
		}
	}
	return t
}

func (p *Page) labelsOf(service string) {
	if lines := caption(service, p.labels[service]); len(lines) > 1 {
		p.line(plain, "%s has %s", service, strings.Join(lines[1:], " and "))
	}
}

// caption returns a service's name, and then each of its labels in words.
func caption(service string, l api.Labels) []string {
	lines := []string{service}
	if l.Team != "" {
		lines = append(lines, "team "+l.Team)
	}
	if l.Tier != "" {
		lines = append(lines, "tier "+l.Tier)
	}
	return lines
}
