package accesslog

import (
	"encoding/binary"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/wire"
)

// maxAnswerers bounds Answers at about 4 MB, and 2 MB on disk. Beyond it the older half is forgotten.
const maxAnswerers = 1 << 17

// Answers has when each backend last answered, for each upstream and for any, and each of Traefik's services for a router. The parsers of
// several logs may share one. A time that is too early does no harm, so a copy is whole until another answerer comes.
type Answers struct {
	// last has Unix seconds, by a hash of the two.
	last map[uint64]int64
	// Grown is set when an answerer is added.
	Grown bool
}

func (a *Answers) note(answerer uint64, second int64) {
	if a.last == nil {
		a.last = map[uint64]int64{}
	}
	before := len(a.last)
	if a.last[answerer] = second; len(a.last) > before {
		a.Grown = true
	}
	if len(a.last) > maxAnswerers {
		middle := slices.Sorted(maps.Values(a.last))[maxAnswerers/2]
		maps.DeleteFunc(a.last, func(_ uint64, at int64) bool { return at <= middle })
	}
}

// Append appends their encoding, which [Answers.Load] reads.
func (a *Answers) Append(dst []byte) []byte {
	for answerer, second := range a.last {
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, answerer), uint64(second))
	}
	return dst
}

// Load adds those of an encoding.
func (a *Answers) Load(data []byte) {
	for ; len(data) >= 16; data = data[16:] {
		a.note(binary.LittleEndian.Uint64(data), int64(binary.LittleEndian.Uint64(data[8:])))
	}
}

// isGateways reports whether a status is one that a proxy gives when its backend gives none.
func isGateways(status int64) bool {
	return status == http.StatusBadGateway || status == http.StatusGatewayTimeout
}

const (
	// anyUpstream is that of a line that names none, as after nginx has made an error page.
	anyUpstream = 0
	// An answer that is noted over maxDisorder seconds after a later line's end had a wrong clock.
	maxDisorder = 60
)

func answererOf(upstream uint32, backend wire.Addr) uint64 {
	key := binary.LittleEndian.AppendUint32(make([]byte, 0, 20), upstream)
	for _, word := range backend {
		key = binary.LittleEndian.AppendUint32(key, word)
	}
	return xxhash.Sum64(key)
}

// silence returns the SilentSeconds of a request, or notes its answer. A proxy may go on calling a dead backend's address, which then gets a new tenant.
func (a *Answers) silence(r *wire.Request, unanswered bool) uint32 {
	if r.Backend == (wire.Addr{}) {
		return 0
	}
	began, ended := (r.Time-r.Duration-r.Precision)/int64(time.Second), r.Time/int64(time.Second)
	if r.Status != noReply && !isGateways(int64(r.Status)) && !unanswered {
		for _, upstream := range [...]uint32{r.Upstream, anyUpstream} {
			answerer := answererOf(upstream, r.Backend)
			if last := a.last[answerer]; last < began || last > ended+maxDisorder {
				a.note(answerer, began)
			}
		}
	} else if last, has := a.last[answererOf(r.Upstream, r.Backend)]; has && last <= began {
		return uint32(min(began-last+1, math.MaxUint32))
	}
	return 0
}
