package records

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/wire"
)

var skipNotes = [skipCauses]string{
	notTraffic:  "Hubble events about its own nodes and agents, skipped",
	noAddress:   "Hubble events without both addresses, skipped",
	noPorts:     "Hubble events without both ports, such as ICMP, skipped",
	unreachable: "ICMP errors, which fail the one unanswered call that they fit, or else give failed witnesses",
	socketOnly:  "Hubble socket events, skipped since packets show those calls",
}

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
		note(f.Flows+f.Events+h.Connections == 0 && f.JoinedTo == "", "it has no flows and no lease events")
		note(f.JoinedTo != "", "its Hubble events share windows with those of %s, and are counted with them", f.JoinedTo)
		note(len(f.Ignored) > 0, "fields ignored: %q", f.Ignored)
		note(len(f.Ignored) == maxIgnored, "only the first %d ignored fields are named", maxIgnored)
		note(f.SameAs != "", "it has the same flows as %s, so they count once", f.SameAs)
		note(f.RepeatedRequests > 0, "repeats of an earlier batch, counted once: %d", f.RepeatedRequests)
		note(f.RepeatedRows > 0, "rows that repeat another observer's report of a connection, counted once: %d", f.RepeatedRows)
		note(f.ICMPRows > 0, "rows of ICMP, which are no calls, skipped: %d", f.ICMPRows)
		note(f.Mirrored != "", "a few connections have rows in both directions, and each row counts as a call, such as between %s", f.Mirrored)
		note(h.Events > 0, "%d Hubble events on %d connections; %d connections are counted, and all make %d records",
			h.Events, h.Connections, h.Connections-h.Unknown-h.Translated, f.Flows-f.Strays-h.SocketOnly)
		note(h.Unknown > 0, "connections of unknown direction, not counted, whose ends are possible callers of each other: %d, such as between %s", h.Unknown, strings.Join(h.Examples, "; "))
		note(h.Translated > 0, "connections seen on both sides of a NAT or of Cilium's proxy, counted once: %d", h.Translated)
		note(h.Masked > 0, "connections of a node that may be another's, masqueraded, so the node is only a possible caller: %d", h.Masked)
		note(h.SocketOnly > 0, "calls to a Service that only a socket event shows, counted at the Service and not as failed: %d", h.SocketOnly)
		note(h.Unsure > 0, "calls to a Service whose packets can't be told from others, so calls may be missing: %d", h.Unsure)
		note(h.Denied > 0, "requests that a layer 7 policy denied, which make a flow failed if none beside them was allowed: %d", h.Denied)
		for _, g := range f.Gaps {
			note(g.Blind != "", "from %s to %s, calls may be missing, since %s",
				time.Unix(0, g.First).UTC().Format(time.RFC3339), time.Unix(0, g.Last+1).UTC().Format(time.RFC3339), g.Blind)
		}
		for cause, n := range h.Skipped {
			note(n > 0, "%s: %d", skipNotes[cause], n)
		}
		note(h.Lost > 0, "events that Hubble reports as lost, so calls may be missing: %d", h.Lost)
		for _, remark := range f.Log.Notes() {
			note(true, "%s", remark)
		}
		note(f.Log.Bad != nil, "the first that can't be read is %v", f.Log.Bad)
		note(h.Events == 0 && f.Log.Requests == 0 && f.Missed.Lost > h.Lost, "flows that its request bodies report as lost: %d", f.Missed.Lost)
		note(f.Missed.Blind != "", "it says that its probe was blind to some calls: %q", f.Missed.Blind)
	}
	if s.Untied != "" {
		notes = append(notes, s.Untied)
	}
	if unleased := s.unleasedNetworks(); len(unleased) > 0 {
		notes = append(notes, fmt.Sprintf("networks that flows name and no lease event does (names are case-sensitive): %q", unleased))
	}
	if s.HubbleLeases > 0 {
		notes = append(notes, fmt.Sprintf("leases taken from Hubble's names: %d", s.HubbleLeases))
	}
	if s.Disputed > 0 {
		notes = append(notes, fmt.Sprintf("names left without a lease, since another was seen at their address meanwhile: %d", s.Disputed))
	}
	return notes
}

// unleasedNetworks returns those of flows that no event shares, if there are events.
func (s *Set) unleasedNetworks() (names ignored) {
	networkOf := func(scope wire.Scope) string {
		checked, _ := scope.API()
		return checked.Network
	}
	leased := map[string]bool{}
	for scope := range s.leased {
		leased[networkOf(scope)] = true
	}
	for _, f := range s.Files {
		for _, b := range f.Batches {
			if network := networkOf(b.Scope); len(leased) > 0 && !leased[network] {
				names.add(network)
			}
		}
	}
	return names
}
