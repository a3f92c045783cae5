package query

import (
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Notes outlast a restart of the node. A *replica.Host has them.
type Notes interface {
	Note(name string) []byte
	SaveNote(name string, data []byte, done func())
}

const highWaterNote = "watermarks"

type watermarks struct{ Settled, Final hop.Time }

// highWater keeps a status's watermarks from going back when a copy that lags is read in place of one that
// was further on, or none is after a restart. A status has no rows that they would then misdescribe.
type highWater struct {
	mu sync.Mutex
	watermarks
}

// raise calls done once the status may be shown. Notes may be nil.
func (h *highWater) raise(s *api.Status, notes Notes, done func()) {
	var saved watermarks
	if notes != nil {
		_ = codec.Decode(notes.Note(highWaterNote), &saved) // At first there is none.
	}
	h.mu.Lock()
	h.Settled, h.Final = max(h.Settled, saved.Settled, hop.At(s.SettledBefore)), max(h.Final, saved.Final, hop.At(s.FinalBefore))
	s.SettledBefore, s.FinalBefore = h.Settled.UTC(), h.Final.UTC()
	unsaved := notes != nil && h.watermarks != saved
	if unsaved {
		notes.SaveNote(highWaterNote, codec.Append(nil, h.watermarks), done) // Under the lock, so that the last is the highest.
	}
	h.mu.Unlock()
	if !unsaved {
		done()
	}
}
