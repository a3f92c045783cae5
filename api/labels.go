package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// MaxLabelBytes bounds a team, tier, zone or version. It is twice what Kubernetes allows.
	MaxLabelBytes = 128
	// MaxLabelledServices bounds the services that have a team or a tier. One counts once for each source that labels it.
	MaxLabelledServices = 200_000
	// LabelSeparator joins the teams or tiers of a service on which sources disagree.
	LabelSeparator = ","
)

// Labels say whom to page for a service, and how much it matters. Either may be empty.
type Labels struct {
	Team string `json:"team,omitempty"`
	Tier string `json:"tier,omitempty"`
}

// Has reports whether the labels have the team and the tier of a filter, where it gives them.
func (l Labels) Has(filter Labels) bool {
	has := func(values, wanted string) bool {
		return wanted == "" || values == wanted || strings.Contains(values, LabelSeparator) && slices.Contains(strings.Split(values, LabelSeparator), wanted)
	}
	return has(l.Team, filter.Team) && has(l.Tier, filter.Tier)
}

// ServiceLabels are one source's word on a service. They replace its last, and with no team or tier take that back.
// They have no time: every answer has the labels that stand as it is given.
type ServiceLabels struct {
	Service string `json:"service"`
	Labels
}

// Check returns why the labels can't be stored.
func (s ServiceLabels) Check() error {
	return cmp.Or(CheckName("service", s.Service), CheckLabel("team", s.Team), CheckLabel("tier", s.Tier))
}

// CheckLabel returns why text can't be a team, tier, zone or version.
func CheckLabel(field, text string) error {
	if len(text) > MaxLabelBytes || strings.Contains(text, LabelSeparator) {
		return fmt.Errorf("%s %.60q is over %d bytes long, or has a comma", field, text, MaxLabelBytes)
	}
	return checkOptionalLabel(field, text)
}
