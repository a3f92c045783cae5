package flowlog

import (
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// RestoredState returns the snapshot that log n starts from, in a cluster that is
// founded with that many logs from a backup of the windows before final.
func RestoredState(n, founding int, final hop.Time) []byte {
	s := newState(n, founding)
	s.Closed, s.Final = final, final
	return codec.Append(nil, s)
}
