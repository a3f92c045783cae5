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
	// Deferred gives the silence [deferred] to a backend that has not answered, for [LastAnswers.Settle] to look for in other logs.
	Deferred bool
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

// answererOf takes the port in place of a missing upstream, since that is all that may tell two tenants of an address apart.
func answererOf(upstream uint32, r *wire.Request) uint64 {
	key := binary.LittleEndian.AppendUint32(make([]byte, 0, 22), upstream)
	for _, word := range r.Backend {
		key = binary.LittleEndian.AppendUint32(key, word)
	}
	if upstream == anyUpstream {
		key = binary.LittleEndian.AppendUint16(key, r.BackendPort)
	}
	return xxhash.Sum64(key)
}

// silence returns the SilentSeconds of a request, or notes its answer. A proxy may go on calling a dead backend's address, which then gets a new tenant.
func (a *Answers) silence(r *wire.Request, unanswered bool) uint32 {
	if r.Backend == (wire.Addr{}) {
		return 0
	}
	began, ended := startOf(r), r.Time/int64(time.Second)
	if r.Status != noReply && !isGateways(int64(r.Status)) && !unanswered {
		for _, upstream := range [...]uint32{r.Upstream, anyUpstream} {
			answerer := answererOf(upstream, r)
			if last := a.last[answerer]; last < began || last > ended+maxDisorder {
				a.note(answerer, began)
			}
		}
	} else if last, has := a.last[answererOf(r.Upstream, r)]; has && last <= began {
		return silentSeconds(last, began)
	} else if a.Deferred && !has {
		return deferred
	}
	return 0
}

// isAnswering reports whether a request's backend has answered another that began no earlier than the second before it.
func (a *Answers) isAnswering(r *wire.Request) bool {
	last, has := a.last[answererOf(r.Upstream, r)]
	return has && last >= startOf(r)-1
}

func startOf(r *wire.Request) (second int64) {
	return (r.Time - r.Duration - r.Precision) / int64(time.Second)
}

func silentSeconds(answered, began int64) uint32 { return uint32(min(began-answered+1, deferred-1)) }

const deferred = math.MaxUint32

// LastAnswers has each answerer's last second in each of some logs that were read apart, in order.
type LastAnswers map[uint64][]int64

// Add adds those of a log that has been read.
func (l LastAnswers) Add(a *Answers) {
	for answerer, second := range a.last {
		i, _ := slices.BinarySearch(l[answerer], second)
		l[answerer] = slices.Insert(l[answerer], i, second)
	}
}

// Settle replaces a request's silence if that was deferred.
func (l LastAnswers) Settle(r *wire.Request) {
	if r.SilentSeconds != deferred {
		return
	}
	seconds, began := l[answererOf(r.Upstream, r)], startOf(r)
	r.SilentSeconds = 0
	later, _ := slices.BinarySearch(seconds, began+1)
	if answeredSince := later < len(seconds) && seconds[later] < r.Time/int64(time.Second); later > 0 && !answeredSince {
		r.SilentSeconds = silentSeconds(seconds[later-1], began)
	}
}
