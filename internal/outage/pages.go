package outage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/digraph"
)

// Invariant: if any outage is due a page, it pages or a cause of it does. From such an outage, causes lead only to others that may
// page. A finite graph has a sink, so root analysis chooses the page and can never lose it.

// Pages reports whether somebody should be woken.
func (r *Ranked) Pages() bool { return r.Root && r.mayPage() }

// mayPage is Pages, whatever explains the outage. A fresh one's cause may take a window longer to show, and one that is recovering may be only slower than its cause.
func (r *Ranked) mayPage() bool {
	return (r.isFailing() || r.Held) && r.Critical && !r.Fresh && !r.Imported
}

func (r *Ranked) isFailing() bool { return r.Until == 0 && !r.Recovering }

// isDue leaves out those that are only held, which keeps a page and is no reason for a new one.
func (r *Ranked) isDue() bool { return r.isFailing() && r.mayPage() }

// findRoots returns the outages that nothing explains, once it has dropped the causes that would lose a page.
func findRoots(outages []Ranked, causes map[int][]int) map[int]bool {
	all, followed := make([]int, len(outages)), map[int]bool{}
	takesPage := map[int]bool{} // Each asks all its victims, and may be the cause of as many outages.
	isPassedOver := func(cause int) bool {
		takes, known := takesPage[cause]
		if !known {
			takes = outages[cause].takesPage()
			takesPage[cause] = takes
		}
		return !takes
	}
	var follow func(effect int)
	follow = func(effect int) {
		if followed[effect] {
			return
		}
		followed[effect] = true
		causes[effect] = slices.DeleteFunc(causes[effect], isPassedOver)
		for _, cause := range causes[effect] {
			follow(cause)
		}
	}
	for i := range outages {
		if all[i] = i; outages[i].isDue() {
			follow(i)
		}
	}
	return digraph.Sinks(all, causes)
}

// takesPage reports whether an outage may page for one that it explains. That one has waited a window for its cause, so a cause that no redeploy would give waits no longer.
// A service that answers whoever tries is no reason for another to go on failing.
func (r *Ranked) takesPage() bool {
	var bad int64
	for i := range r.Victims {
		bad += r.Victims[i].Recent.Bad
	}
	r.Fresh = r.Fresh && !r.isUnlikeRedeploy(bad)
	return r.mayPage() && !r.Untried
}

// assertPaged checks the invariant, in tests.
func assertPaged(outages []Ranked, causes map[int][]int) {
	if !testing.Testing() {
		return
	}
	var leadsToPage func(i int, seen map[int]bool) bool
	leadsToPage = func(i int, seen map[int]bool) bool {
		seen[i] = true
		return outages[i].Pages() || slices.ContainsFunc(causes[i], func(cause int) bool { return !seen[cause] && leadsToPage(cause, seen) })
	}
	for i := range outages {
		if outages[i].isDue() && !leadsToPage(i, map[int]bool{}) {
			panic(fmt.Sprintf("BUG: the outage of %s is due a page, and neither it nor a cause has one", outages[i].Service))
		}
	}
}
