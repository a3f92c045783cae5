package shard

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A StoredHour is what a replica would give up with one hour of history.
type StoredHour struct {
	Start hop.Window
	// Bytes is at least the size of the files that begin in it, once all that is final is in files.
	Bytes int64
	// Flows says that it has records of any kind, counted or late. One without may still begin a day's file.
	Flows bool
}

// inventoryLocked lists the hours that have final or late rows of any class, or a file. For the final windows
// that have no file yet it makes a generous guess. After a restart or an import that may be all.
//
// Invariant: it walks the lists that setCatalog drops from, so no setting deletes a row that it has not listed.
func (s *state) inventoryLocked(view *control.View) []StoredHour {
	// As if no other window shared a file or a row: four files, each with every row twice.
	const perWindow, perRow = 4 * 100, 4 * 2 * 8
	hours := map[hop.Window]StoredHour{}
	add := func(w hop.Window, bytes int64, flows bool) {
		w = history.Floor(w, history.Hour)
		hours[w] = StoredHour{w, hours[w].Bytes + bytes, hours[w].Flows || flows}
	}
	for f := range s.catalog.All() {
		add(f.Start, f.Bytes, f.Length <= history.Hour)
	}
	// A spill file may have flows in any hour that it spans. Its size is put in the last, where it costs the most hours.
	final := max(s.marks.final, view.FinalBefore.Window())
	for class, list := range s.lists() {
		for _, p := range list.in(0, class.cutAt(final)) {
			last, each, rows := p.last(), int64(0), int64(0) // Late rows never go into files.
			if !class.Late {
				last, each, rows = min(last, final-1), perWindow, perRow*int64(segments{p}.length())
			}
			for w := history.Floor(p.window, history.Hour); w < history.Floor(last, history.Hour); w += history.Hour {
				add(w, each, true)
			}
			add(last, each*int64(segments{p}.windows())+rows, true)
		}
	}
	list := make([]StoredHour, 0, len(hours))
	for _, w := range slices.Sorted(maps.Keys(hours)) {
		list = append(list, hours[w])
	}
	return list
}

// StartWithin returns how far a budget pushes the start of a replica that has these hours, or 0.
// Like Catalog.Expire, it spares the hour that is being sealed.
func StartWithin(hours []StoredHour, budget int64, final hop.Window) hop.Window {
	for _, h := range slices.Backward(hours) {
		if budget -= h.Bytes; budget < 0 && h.Bytes > 0 && h.Start < history.Floor(final, history.Hour) {
			return h.Start + history.Hour
		}
	}
	return 0
}
