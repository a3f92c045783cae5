package probed

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// maxHistory bounds a History while leases don't settle. It otherwise goes back to their horizon, a few minutes.
const maxHistory = 30 * time.Minute

// A History has when each range was lately on a machine with a probe. Leases come late, so they are compared
// with this and not with the present's Table. It is safe for concurrent use, and its zero value has seen nothing.
type History struct {
	mu sync.RWMutex
	// last was read at readAt. No reading has been missed since from.
	last         *Table
	from, readAt hop.Time
	// delay is the longest that a range may be on a machine before a reading has it.
	delay  time.Duration
	ranges map[netRange]rangeHistory
	// widths has the lengths of their prefixes.
	widths []int
}

// A rangeHistory's last span has no end exactly while some running machines have the range.
type rangeHistory struct {
	spans    progress.Spans
	machines int
}

// Add takes a reading of all machines, made at a time by probes that query once in every. It forgets what ended before horizon.
func (h *History) Add(t *Table, at hop.Time, every time.Duration, horizon hop.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.last == nil {
		h.last, h.ranges = &Table{}, map[netRange]rangeHistory{}
	}
	h.delay = max(Slack, every+2*Round(every))
	from := max(h.from, horizon, at.Add(-maxHistory))
	if at > h.readAt.Add(h.delay-every) || at < h.readAt {
		from = at
	}
	forgets := from != h.from
	if h.from = from; forgets {
		h.forget()
	}
	for source, was := range h.last.probes {
		if !was.Stopped && !t.hasAlike(source, was) {
			h.end(was)
		}
	}
	for source, p := range t.probes {
		// A lease may outlast its machine's probe for longer than the history lasts.
		if !h.last.hasAlike(source, p) || p.Stopped && forgets {
			h.begin(p)
		}
	}
	h.last, h.readAt = t, at
}

func (t *Table) hasAlike(source string, p *Probe) bool {
	return t.Has(source, p.Machine) && t.Stored(source).Stopped == p.Stopped
}

func (h *History) forget() {
	for key, r := range h.ranges {
		if kept := r.spans.Since(h.from); len(kept) == 0 && r.machines == 0 {
			delete(h.ranges, key)
		} else if len(kept) < len(r.spans) {
			h.ranges[key] = rangeHistory{kept, r.machines}
		}
	}
}

// begin adds a description that the last reading lacked.
func (h *History) begin(p *Probe) {
	// Its ranges came no sooner than this.
	seen := progress.Span{From: max(p.Since, min(h.last.Stored(p.Source).Reached, h.readAt).Add(-h.delay)), To: hop.Forever}
	if p.Stopped {
		seen = progress.Span{From: p.Since, To: p.Reached}
	}
	for stated := range p.Machine.Ranges() {
		if stated.Passing {
			continue
		}
		s, key := seen, rangeOf(p.Machine, stated)
		r := h.ranges[key]
		if stated.Until != 0 {
			s.To = min(s.To, hop.Time(stated.Until))
		} else if !p.Stopped {
			r.machines++
		}
		h.ranges[key] = rangeHistory{r.spans.With(s), r.machines}
		if !slices.Contains(h.widths, stated.Prefix.Bits()) {
			h.widths = append(h.widths, stated.Prefix.Bits())
		}
	}
}

// end takes away a running probe's description, which the last reading was the last to have.
func (h *History) end(p *Probe) {
	for stated := range p.Machine.Ranges() {
		if stated.Passing || stated.Until != 0 {
			continue
		}
		key := rangeOf(p.Machine, stated)
		r := h.ranges[key]
		if r.machines--; r.machines == 0 {
			r.spans = r.spans.Within(0, h.readAt+1)
		}
		h.ranges[key] = r
	}
}

// probedFrom returns the first span with a probe that an address has had since a time. It starts at hop.Forever if there is none.
func (h *History) probedFrom(network string, a netip.Addr, since hop.Time) progress.Span {
	first := progress.Span{From: hop.Forever}
	if network == "" && holds(h.last.Elsewhere, a) {
		return progress.Span{To: hop.Forever} // That region keeps its own record.
	}
	for _, bits := range h.widths {
		if p, err := a.Prefix(bits); err == nil {
			if spans := h.ranges[netRange{network, p}].spans.Since(since); len(spans) > 0 && spans[0].From < first.From {
				first = spans[0]
			}
		}
	}
	return first
}

// Search finds when the chosen services were unprobed. A lease is that from its start, or the start of the fleet's
// first probe, until it ends or a probed machine has its address. A machine that loses its probe has notices instead.
//
// A probed machine may take a while to describe a new address. So the time counts only if more than
// that lies before a time that is sure, and in the history. What is recorded as going on needs no such proof.
func (h *History) Search(leases *lease.Table, view *control.View, chosen func(hop.ServiceID) bool, sure hop.Time) control.UnprobedSearch {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.last == nil || h.last.IsEmpty() {
		return control.UnprobedSearch{From: view.Clock}
	}
	names, horizon := leases.Names(), leases.Horizon()
	s := control.UnprobedSearch{From: max(h.from, horizon), Found: control.Unprobed{}}
	probedFrom := func(a address.Address, since hop.Time) progress.Span {
		return h.probedFrom(leases.NetworkName(a.Network), a.IP.Netip(), since)
	}
	mayCount := func(service hop.ServiceID, a address.Address) bool {
		if !chosen(service) {
			return false
		}
		probed := probedFrom(a, horizon)
		return probed.From > max(horizon, h.last.firstSince) || probed.To != hop.Forever
	}
	isMachine := func(id hop.ServiceID) bool { return kubename.IsNode(names.Name(id)) }
	for _, t := range leases.Placements(mayCount, isMachine, max(horizon, h.last.firstSince)) {
		service, sure := names.Name(t.Service), min(sure, h.readAt, view.Doubts.From(t.Address))
		unprobed := progress.Span{From: t.From, To: min(t.To, probedFrom(t.Address, t.Began).From)}
		goesOn := unprobed.From <= s.From && s.From < unprobed.To && view.Unprobed.IsOpen(service)
		proven := min(unprobed.To, sure) > max(unprobed.From, s.From).Add(h.delay)
		if own, _ := leases.Service(service); own != t.Service || !goesOn && !proven {
			continue
		}
		if !proven {
			unprobed.From = s.From
		}
		if unprobed.To > sure {
			unprobed.To = hop.Forever
		}
		s.Found[service] = s.Found[service].With(unprobed)
	}
	return s
}
