package flowlog

// fetchLanes is how many reads of one log may wait for the disk at once.
const fetchLanes = 4

// fetch reads a block's entries on lanes of their own, and runs done with them on the
// worker's. Meanwhile the worker goes on counting. An entry that can't be read is left
// out, so its error comes up when it is needed.
func (w *worker) fetch(k block, done func(entries map[uint64][]byte)) {
	for len(w.fetchers) < fetchLanes {
		w.fetchers = append(w.fetchers, w.l.m.cfg.Env.NewLane("fetch"))
	}
	entries, missing := map[uint64][]byte{}, k.Last-k.First+1
	for index := k.First; index <= k.Last; index++ {
		w.fetchers[index%fetchLanes].Do(func() {
			entry, err := w.reader.group.ReadEntry(index, nil)
			w.lane.Do(func() {
				if err == nil {
					entries[index] = entry
				}
				if missing--; missing == 0 {
					done(entries)
				}
			})
		})
	}
}

// holding runs f while the worker's reader has some entries in memory.
func (w *worker) holding(entries map[uint64][]byte, f func()) {
	w.reader.held = entries
	f()
	w.reader.held = nil
}
