package client

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// A loss is some flows that the cluster has yet to hear were missed, or a spell of blindness. No progress
// past since is stated ahead of its report, or their windows could become final without a notice.
type loss struct {
	flows uint64
	// since is the earliest that they can be, or 0 if that is not known.
	since int64
	blind string
	// first, unless 0, is the time of a flow of a batch that was given up. Later batches may be stored, so only a heartbeat can date it.
	first int64
	// dated counts those of the flows that first is about. No batch need report them.
	dated uint64
}

// earlier returns the lesser of two times, of which 0 is none.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (l loss) any() bool { return l.flows > 0 || l.blind != "" }

// undated returns the part that a batch can report.
func (l loss) undated() loss { return loss{flows: l.flows - l.dated, since: l.since, blind: l.blind} }

// report puts the loss in a request.
func (l loss) report(h *wire.Header) { h.Lost, h.Blind = h.Lost+l.flows, cmp.Or(h.Blind, l.blind) }

// losses has those that are in no parcel.
type losses struct {
	waiting loss
	// reporting has those in heartbeats in flight, and in batches on their way to push.
	reporting []loss
}

func (l *losses) add(more loss) {
	switch {
	case !l.waiting.any():
		l.waiting = more
	case more.any():
		w := l.waiting
		l.waiting = loss{w.flows + more.flows, min(w.since, more.since), cmp.Or(more.blind, w.blind), earlier(w.first, more.first), w.dated + more.dated}
	}
}

// take returns the loss that the next request is to report. It must be given to reported.
func (l *losses) take() (taken loss) {
	if taken, l.waiting = l.waiting, taken; taken.any() {
		l.reporting = append(l.reporting, taken)
	}
	return taken
}

func (l *losses) reported(taken loss) {
	if i := slices.Index(l.reporting, taken); i >= 0 {
		l.reporting = slices.Delete(l.reporting, i, i+1)
	}
}

// hold lowers progress to what may be stated ahead of the losses.
func (l *losses) hold(progress int64) int64 {
	if l.waiting.any() {
		progress = min(progress, l.waiting.since)
	}
	for _, taken := range l.reporting {
		progress = min(progress, taken.since)
	}
	return progress
}
