package judge

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

// A Runner judges on one node, in memory, when it is asked.
type Runner struct {
	src  observe.Source
	lane platform.Lane

	// These belong to the lane. Book is as of the final windows, which showed that ended had.
	book    *observe.Book
	ended   []outage.Record
	running bool
	waiting []func(*View)

	mu   sync.Mutex
	view *View
}

// NewRunner returns a runner that knows nothing yet.
func NewRunner(env platform.Env, src observe.Source) *Runner {
	return &Runner{src: src, lane: env.NewLane("outages")}
}

// Close stops it.
func (r *Runner) Close() { r.lane.Close() }

func (r *Runner) latest() *View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.view
}

// Outages passes a view that meets the need if one more run gives that, or else the latest, or nil.
func (r *Runner) Outages(need Need, done func(*View)) {
	if v := r.latest(); v.Meets(need) {
		done(v)
		return
	}
	r.lane.Do(func() {
		r.waiting = append(r.waiting, done)
		r.start()
	})
}

func (r *Runner) start() {
	if r.running || len(r.waiting) == 0 {
		return
	}
	waiting := r.waiting
	r.running, r.waiting = true, nil
	finish := func() {
		for _, done := range waiting {
			done(r.latest())
		}
		r.running = false
		r.start()
	}
	if view := r.src.View(); view == nil {
		finish()
	} else {
		r.run(r.book, r.book.End(), view.Clock.Window()+2, &View{AsOf: hop.Forever, Settled: r.book.End(), Final: r.book.End()}, finish)
	}
}

func (r *Runner) run(book *observe.Book, from, to hop.Window, v *View, finish func()) {
	observe.Read(r.src, r.lane.Do, from, to, func(reading observe.Reading, err error) {
		r.lane.Do(func() {
			if err != nil {
				finish()
				return
			}
			for _, in := range reading.Inputs {
				book = book.Step(in)
				if in.Finality != outage.Open {
					v.Settled = in.End
				}
				if in.Finality == outage.Final {
					r.book, r.ended, v.Final = book, append(r.ended, book.Ended()...), in.End
				} else {
					v.ended = append(v.ended, book.Ended()...)
				}
			}
			if v.AsOf = min(v.AsOf, reading.AsOf); from < reading.To && reading.To < to {
				r.run(book, reading.To, to, v, finish)
				return
			}
			v.ended, v.ongoing = slices.Concat(r.ended, v.ended), book.Ongoing()
			r.mu.Lock()
			r.view = v
			r.mu.Unlock()
			finish()
		})
	})
}
