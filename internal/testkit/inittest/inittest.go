// Package inittest stands in for "leasemap init" in a simulated world.
package inittest

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

// A Founder is a node that can be told to found a cluster. A *replica.Host is one.
type Founder interface {
	Init(membership.Ticket, func(membership.Progress, error))
}

// Start asks a founder in the background, until it knows of a cluster or refuses.
func Start(w *sim.World, f Founder) { StartOn(w, func() Founder { return f }) }

// StartOn is Start for a founder that may be restarted meanwhile.
func StartOn(w *sim.World, current func() Founder) {
	var ticket membership.Ticket
	var over bool
	var ask func()
	ask = func() {
		if over {
			return
		}
		current().Init(ticket, func(p membership.Progress, err error) {
			ticket, over = cmp.Or(ticket, p.Ticket), p.Cluster != 0 || err != nil
		})
		w.After(20*time.Millisecond, ask)
	}
	ask()
}
