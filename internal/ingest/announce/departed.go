package announce

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// departAfter is how long a probe must be unheard before its machine's leases are
// taken for its end. It is several times what a change of leader takes.
const departAfter = 15 * time.Second

// An Owner returns who holds a lease on exactly this address at a time, or the zero Party.
type Owner func(network string, address netip.Prefix, at time.Time) hop.Party

// A machine has who last held each of a probe's own addresses, while it was heard.
type machine map[placed]hop.Party

type placed struct {
	network string
	address netip.Prefix
}

// Departed returns the probes that can't say that they have ended, as their machines
// are gone: they are unheard, and every lease of their own addresses is over. It names
// a probe until that is dismissed.
func (b *Board) Departed(owner Owner, now time.Time) []string {
	var departed []string
	for source, p := range b.probes {
		p.noteOwners(owner)
		if now.Sub(p.heard) >= departAfter && p.machine.gone(owner, now) {
			departed = append(departed, source)
		}
	}
	slices.Sort(departed)
	return departed
}

// Dismiss ends the announcements of a departed probe, once its source has been retired.
func (b *Board) Dismiss(source string, now time.Time) {
	if p := b.probes[source]; p != nil {
		b.withdraw(source, now)
		clear(p.machine)
	}
}

func (p *probe) noteOwners(owner Owner) {
	noted := machine{}
	for _, c := range p.announcements {
		if !c.Own || !c.Until.IsZero() {
			continue
		}
		at := placed{c.Network, c.Range}
		// A probe may outlive its machine's lease.
		party := cmp.Or(owner(at.network, at.address, p.heard), p.machine[at])
		if party != 0 {
			noted[at] = party
		}
	}
	p.machine = noted
}

func (m machine) gone(owner Owner, now time.Time) bool {
	for at, party := range m {
		if owner(at.network, at.address, now) == party {
			return false
		}
	}
	return len(m) > 0
}
