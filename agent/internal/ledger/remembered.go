package ledger

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A virtual IP with no backends remembers its last ones, since the calls that it rejects were meant for them.
//
// Invariant: a remembered backend is sure only if the source has seen that it was among the last. Otherwise it
// is only possible, until the virtual IP has backends again. No backend is sure for a gap in which they may have changed.

// doubtBackends applies that to a virtual IP, whose owner may be the one on record. It returns the owner to go on with.
func (r *round) doubtBackends(h *Holder, owner Owner) Owner {
	var last []string
	if h.Front.Missed && h.Unsure && owner != h.Owner {
		last, owner = []string{owner.Service}, h.Owner
	}
	for former, at := range h.Front.Left {
		if at > r.Known {
			last = append(last, former.Service)
		}
	}
	slices.Sort(last)
	for _, l := range h.Front.Listeners {
		to, wanted := r.wanted[l]
		remembers, remembered := wanted && to.Service == "", r.sureBackends(l)
		changed := r.followsGap() && (len(last) > 0 || h.Front.Edited > r.Known)
		if !h.Front.Missed && (remembers && !r.missedLast(l, h.Front, remembered, last) || !remembers && !changed) {
			continue
		}
		r.endRouteClaims(l, r.Known, routeClaim.sure)
		for _, service := range slices.Concat(remembered, last) {
			has := func(c routeClaim) bool { return c.lasts() && c.To.Service == service }
			if remembers && !slices.ContainsFunc(r.routes[l], has) {
				r.addRouteClaim(l, routeClaim{Span: Span{r.now, hop.Forever}, To: Backend{Service: service}, Unsure: true, VirtualIP: h.Workload})
			}
		}
	}
	return owner
}

// missedLast reports whether no snapshot shows which backends a listener had last, given those on record and those that have left since.
func (r *round) missedLast(l Listener, f *VirtualIP, remembered, left []string) bool {
	stranger := slices.ContainsFunc(left, func(service string) bool {
		return !slices.ContainsFunc(r.routes[l], func(c routeClaim) bool { return c.To.Service == service })
	})
	return len(remembered) > 0 && stranger || len(remembered) > 1 && r.followsGap() && (len(left) > 0 || f.Rerouted.Unordered > r.Known)
}

// sureBackends returns the services that a listener is on record as leading to.
func (b *state) sureBackends(l Listener) (services []string) {
	for _, c := range b.routes[l] {
		if c.lasts() && c.sure() {
			services = append(services, c.To.Service)
		}
	}
	return services
}
