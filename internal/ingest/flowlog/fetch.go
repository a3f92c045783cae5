package flowlog

// fetchExecutors is how many reads of one log may wait for the disk at once.
const fetchExecutors = 4

// A fetch is a block's entries on their way from the disk. It belongs to the worker's executor.
// An entry that can't be read is left out, so its error comes up when it is needed.
type fetch struct {
	block   uint64
	entries map[uint64][]byte
	missing uint64
	done    func()
}

// fetch starts to read a block on executors of their own. Meanwhile the worker goes on counting.
func (w *worker) fetch(k block) *fetch {
	for len(w.fetchers) < fetchExecutors {
		w.fetchers = append(w.fetchers, w.l.m.cfg.Env.NewExecutor("fetch"))
	}
	f := &fetch{block: k.First, entries: map[uint64][]byte{}, missing: k.Last - k.First + 1}
	for index := k.First; index <= k.Last; index++ {
		w.fetchers[index%fetchExecutors].Do(func() {
			entry, err := w.reader.group.ReadEntry(index, nil)
			w.executor.Do(func() {
				if err == nil {
					f.entries[index] = entry
				}
				if f.missing--; f.missing == 0 && f.done != nil {
					f.done()
				}
			})
		})
	}
	return f
}

// await runs use in a later turn of the worker's executor, while its reader holds the entries.
func (w *worker) await(f *fetch, use func()) {
	if f.done = func() { w.holding(f.entries, use) }; f.missing == 0 {
		w.executor.Do(f.done)
	}
}

// holding runs f while the worker's reader has some entries in memory.
func (w *worker) holding(entries map[uint64][]byte, f func()) {
	w.reader.held = entries
	f()
	w.reader.held = nil
}
