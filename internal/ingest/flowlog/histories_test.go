package flowlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// A history has a probe that does as the manual says, and a network that delays and repeats.
type history struct {
	*incident
	*rand.Rand
	states bool

	runs, since int
	seq         uint64
	// unstored has the batches that no copy of has arrived, and flying every copy on its way.
	unstored []*request
	flying   []flight
	// heard says that a request of the present run has arrived, and retired that the operator
	// has since told the log not to wait.
	heard, retired bool
	story          []string
}

type flight struct {
	*request
	due int
}

func (h *history) run() string { return fmt.Sprint("run", h.runs) }

// owed returns the time of the earliest flow that the log lacks, or the present.
func (h *history) owed() int {
	owed := h.clock
	for _, r := range h.unstored {
		owed = min(owed, r.flows[0])
	}
	return owed
}

func (h *history) post(withFlow, last bool) *request {
	r := &request{run: h.run(), since: h.since, last: last}
	if h.states {
		r.states = h.owed()
	}
	if withFlow {
		h.seq++
		r.seq, r.flows = h.seq, []int{h.clock}
		h.unstored = append(h.unstored, r)
	}
	for range 1 + h.IntN(3)/2 {
		h.flying = append(h.flying, flight{r, h.clock + []int{0, 0, h.IntN(10), h.IntN(140)}[h.IntN(4)]})
	}
	return r
}

func (h *history) deliver(r *request) {
	h.story = append(h.story, fmt.Sprintf("%d: %+v", h.clock, *r))
	h.apply(r.header(), r.flows...)
	h.unstored = slices.DeleteFunc(h.unstored, func(u *request) bool { return u == r })
	h.heard = h.heard || r.run == h.run()
	src := h.Sources[0]
	if h.retired = h.retired && src.Stopped(); !h.heard || h.retired {
		return
	}
	if src.Stopped() && (len(h.unstored) > 0 || h.since != 0) || !src.Stopped() && src.Progress > at(h.owed()) {
		h.Fatalf("the source is %s at %d, and owes a flow of %d, after %q", src.State, (src.Progress-at(0))/1e9, h.owed(), h.story)
	}
}

func (h *history) wait(seconds int) {
	for range seconds {
		for _, i := range h.Perm(len(h.flying)) {
			if h.flying[i].due <= h.clock {
				h.deliver(h.flying[i].request)
			}
		}
		h.flying = slices.DeleteFunc(h.flying, func(f flight) bool { return f.due <= h.clock })
		h.clock++
		h.view.Clock, h.view.Delivered = at(h.clock), h.lastStep().Number
		h.count(&h.view)
	}
}

// stop ends a run, cleanly or not. The log can't know of batches after the last that it has, so
// a "last", and the next run of a probe that states nothing, wait for the newest to be stored.
func (h *history) stop(cleanly bool) {
	if n := len(h.unstored); n > 0 && (cleanly || !h.states) {
		h.deliver(h.unstored[n-1])
	}
	if cleanly {
		for len(h.unstored) > 0 && h.states {
			h.deliver(h.unstored[0])
		}
		end := h.post(h.IntN(2) == 0, true)
		h.since = 0
		h.deliver(end)
	}
}

func (h *history) start() {
	h.runs, h.seq, h.since, h.heard = h.runs+1, 0, h.clock, false
}

func TestProgressWaitsForAllThatASoundProbeOwesAndThenMoves(t *testing.T) {
	for seed := range uint64(400) {
		h := &history{incident: newIncident(t, 0), Rand: rand.New(rand.NewPCG(seed, 0)), states: seed%2 == 0}
		h.view.SkipSilent = true
		h.start()
		for range 40 {
			switch kind := h.IntN(20); {
			case kind < 3:
				h.stop(kind < 2)
				h.wait(1 + h.IntN(3))
				h.start()
			case kind == 3 && len(h.Sources) > 0:
				h.story, h.retired = append(h.story, "retire"), true
				_ = h.changeSource(&api.SourceChange{Name: "a", Action: api.Retire})
			default:
				h.post(kind > 8 || !h.states, false)
				h.wait(1 + h.IntN(30))
			}
		}
		sent := h.clock
		h.deliver(h.post(true, false))
		if seed%4 < 2 {
			h.stop(true)
		}
		h.wait(150)
		src, want := h.Sources[0], at(sent).Add(-h.Settings.Slack)
		if h.states && h.since != 0 {
			h.deliver(h.post(false, false))
			want = at(h.clock)
		}
		if h.since == 0 && src.State != api.SourceEnded || src.Progress < want {
			t.Fatalf("seed %d: all is in, and the source is %s at %d, after %q", seed, src.State, (src.Progress-at(0))/1e9, h.story)
		}
	}
}
