package records

import (
	"fmt"
	"strings"
)

// Notes returns what a person should know about records that were left out or made up.
func (s *Set) Notes() []string {
	var notes []string
	for _, f := range s.Files {
		h := f.Hubble
		note := func(when bool, format string, args ...any) {
			if when {
				notes = append(notes, f.Name+": "+fmt.Sprintf(format, args...))
			}
		}
		note(f.Flows+f.Events+h.Connections == 0, "it has no flows and no lease events")
		note(len(f.IgnoredColumns) > 0, "columns ignored: %q", f.IgnoredColumns)
		note(f.SameAs != "", "it has the same flows as %s, so they count once", f.SameAs)
		note(f.RepeatedRequests > 0, "repeats of an earlier batch, counted once: %d", f.RepeatedRequests)
		note(h.Events > 0, "%d Hubble events on %d connections; %d connections are counted, as %d flows",
			h.Events, h.Connections, h.Connections-h.Unknown, f.Flows)
		note(h.Unknown > 0, "connections of unknown direction, not counted: %d, such as between %s", h.Unknown, strings.Join(h.Examples, "; "))
		note(h.Skipped > 0, "Hubble events without both ports, such as ICMP, skipped: %d", h.Skipped)
		note(h.Lost > 0, "events that Hubble reports as lost, so calls may be missing: %d", h.Lost)
	}
	if s.PodLeases > 0 {
		notes = append(notes, fmt.Sprintf("leases taken from Hubble's pod names: %d", s.PodLeases))
	}
	if s.DisputedPods > 0 {
		notes = append(notes, fmt.Sprintf("pods left without a lease, since another was seen at their address meanwhile: %d", s.DisputedPods))
	}
	return notes
}
