package replica

import (
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// noteTimeout bounds the wait for a disk that hangs.
const noteTimeout = 500 * time.Millisecond

// Note returns what SaveNote last made durable under a name, or nil.
func (h *Host) Note(name string) []byte {
	data, _ := h.notes.Load(name)
	note, _ := data.([]byte)
	return note
}

// SaveNote keeps a few bytes in this node's store, if it is running. They are not replicated. Done is called once
// they are durable, or won't be soon. It is called on any executor, and must not block.
func (h *Host) SaveNote(name string, data []byte, done func()) {
	l, finish := h.loop, sync.OnceFunc(done)
	l.Post(func() {
		if l.Stage != loop.Running || l.Stopping {
			finish()
			return
		}
		l.Executor.After(noteTimeout, finish)
		l.Store.WAL.Append(nil, []wal.Value{store.NoteValue(name, data)}, func(wal.Mark, []wal.Location) {
			h.notes.Store(name, data)
			finish()
		})
	})
}

func (h *Host) recallNotes(found map[string][]byte) {
	h.notes.Clear()
	for name, data := range found {
		h.notes.Store(name, data)
	}
}
