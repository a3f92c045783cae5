package flowlog

import (
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Restored is the state that a log starts from, in a cluster that is founded from a backup.
type Restored struct{ state *state }

// NewRestored returns that of log n, given how many logs the cluster is founded with. The backup has the windows before
// final. It names no batch, so a flow for one of those may be a repeat, and is late even if the window has parked ones.
func NewRestored(n, founding int, final hop.Time) Restored {
	s := newState(n, founding)
	s.Closed, s.Final = final, final
	return Restored{s}
}

// Adopt takes a ledger that Machine.Ledger wrote. It returns the new names of those of its files that are needed.
func (r Restored) Adopt(backedUp []byte) (renamed map[string]string, _ error) {
	var old ledger
	if err := codec.Decode(backedUp, &old); err != nil {
		return nil, err
	}
	own, final := &r.state.Parked, r.state.Closed
	renamed = map[string]string{}
	for _, g := range old.Segments {
		if g.Earliest >= final {
			continue
		}
		was := g.file()
		own.Made++
		g.ID, g.Full, g.Latest, g.Until = own.Made, true, min(g.Latest, final-1), earliest(g.Until, final)
		own.Segments, renamed[was] = append(own.Segments, g), g.file()
	}
	return renamed, nil
}

// Snapshot returns the log's first.
func (r Restored) Snapshot() []byte { return codec.Append(nil, r.state) }
