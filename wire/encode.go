package wire

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// An Encoder writes batches, and reuses its memory between them. The same header
// and flows always give the same bytes. The zero Encoder is ready to use.
type Encoder struct {
	sorted  []Flow
	columns [columnCount][]uint32
	writer  columnWriter
	// asRelease051 gives every witness its mark.
	asRelease051 bool
	// These serve requests.
	order   []timed
	details [requestColumns][]uint32
}

// AppendRequest appends r, which must have passed its Check, as a batch.
func (e *Encoder) AppendRequest(dst []byte, r *api.FlowRequest) []byte {
	if r.Requests != nil && len(r.Flows) == 0 {
		requests := make([]Request, len(r.Requests))
		for i := range requests {
			requests[i] = RequestFrom(r.Requests[i])
		}
		return e.AppendLog(dst, HeaderFrom(r), requests)
	}
	e.sorted = resize(e.sorted, len(r.Flows))
	for i, f := range r.Flows {
		e.sorted[i] = FlowFrom(f)
	}
	return e.Append(dst, HeaderFrom(r), e.sorted)
}

// HeaderFrom converts all of r but its flows. R must have passed its Check.
func HeaderFrom(r *api.FlowRequest) Header {
	return Header{
		Source: r.Source, Run: r.Run, Seq: r.Seq, CompleteBefore: nanos(r.CompleteBefore), Clock: nanos(r.Clock), Last: r.Last,
		ClockSlow: r.ClockSlow, Lost: r.Lost, WatchingSince: nanos(r.WatchingSince), Blind: r.Blind, Scope: ScopeFrom(r.Scope),
	}
}

// Append appends a batch to dst. The flows may be in any order, and are left so.
// A batch has the oldest version that can hold it.
func (e *Encoder) Append(dst []byte, h Header, flows []Flow) []byte {
	start := len(dst)
	dst = e.append(dst, h, flows)
	dst[start] = leastVersion(dst[start+1])
	return dst
}

func (e *Encoder) append(dst []byte, h Header, flows []Flow) []byte {
	le := binary.LittleEndian
	flagsAt := len(dst) + 1
	dst = append(dst, version, 0)
	dst = le.AppendUint16(le.AppendUint16(dst, uint16(len(h.Source))), uint16(len(h.Run)))
	dst = le.AppendUint64(dst, h.Seq)
	dst = le.AppendUint64(le.AppendUint64(dst, uint64(h.CompleteBefore)), uint64(h.Clock))
	dst = le.AppendUint32(dst, uint32(min(h.Lost, math.MaxUint32)))
	dst = append(append(dst, h.Source...), h.Run...)
	if h.Last {
		dst[flagsAt] |= lastFlag
	}
	if h.ClockSlow {
		dst[flagsAt] |= clockSlowFlag
	}
	if h.WatchingSince != 0 {
		dst[flagsAt] |= watchingFlag
		dst = le.AppendUint64(dst, uint64(h.WatchingSince))
	}
	if h.Blind != "" {
		dst[flagsAt] |= blindFlag
		dst = appendSized(dst, h.Blind)
	}
	if h.Scope != "" && len(flows) > 0 {
		dst[flagsAt] |= scopeFlag
		dst = appendSized(dst, string(h.Scope))
	}

	if len(flows) == 0 {
		return le.AppendUint32(dst, 0)
	}
	flows = e.inTimeOrder(flows)
	e.transpose(flows)
	highest := slices.Max(e.columns[marks])
	if highest > MarkFailed {
		dst[flagsAt] |= uncountedFlag
		dst = le.AppendUint32(dst, uint32(CountUncounted(e.columns[marks])))
	}
	dst = le.AppendUint32(dst, uint32(len(flows)))
	dst = le.AppendUint64(le.AppendUint64(dst, uint64(flows[0].Time)), uint64(flows[len(flows)-1].Time))
	for _, values := range e.columns[:marks] {
		dst = e.writer.append(dst, values)
	}
	if highest != 0 {
		dst[flagsAt] |= marksFlag
		dst = e.writer.append(dst, e.columns[marks])
	}
	return dst
}

func (e *Encoder) inTimeOrder(flows []Flow) []Flow {
	for i := 1; i < len(flows); i++ {
		if flows[i].Time < flows[i-1].Time {
			e.sorted = append(e.sorted[:0], flows...)
			slices.SortStableFunc(e.sorted, func(a, b Flow) int { return cmp.Compare(a.Time, b.Time) })
			return e.sorted
		}
	}
	return flows
}

func (e *Encoder) transpose(flows []Flow) {
	c := &e.columns
	for i := range c {
		c[i] = resize(c[i], len(flows))
	}
	previous := flows[0].Time
	for i := range flows {
		f := &flows[i]
		gap := uint64(f.Time - previous)
		previous = f.Time
		c[gapLow][i], c[gapHigh][i] = uint32(gap), uint32(gap>>32)
		c[srcWords][i], c[srcWords+1][i], c[srcWords+2][i], c[srcWords+3][i] = f.Src[0], f.Src[1], f.Src[2], f.Src[3]
		c[dstWords][i], c[dstWords+1][i], c[dstWords+2][i], c[dstWords+3][i] = f.Dst[0], f.Dst[1], f.Dst[2], f.Dst[3]
		c[srcPort][i], c[dstPort][i] = uint32(f.SrcPort), uint32(f.DstPort)
		c[marks][i] = f.marks()
	}
	for i := 0; e.asRelease051 && i < len(flows); i++ {
		c[marks][i] |= markIf(flows[i].Witness, MarkWitness)
	}
}

// AsRelease051 returns the batch that release 0.5.1 made of the same records, or nil if that has the same checksum.
// It differs in the marks of a translated witness that has failed.
func AsRelease051(h Header, flows []Flow) []byte {
	if !slices.ContainsFunc(flows, func(f Flow) bool { return f.Translated && f.Failed }) {
		return nil
	}
	return (&Encoder{asRelease051: true}).Append(nil, h, flows)
}

// Restamp replaces a batch's CompleteBefore and Clock in place. They are not part of
// its content, so a retry may carry new ones.
func Restamp(batch []byte, completeBefore, clock int64) {
	binary.LittleEndian.PutUint64(batch[completeBeforeAt:], uint64(completeBefore))
	binary.LittleEndian.PutUint64(batch[clockAt:], uint64(clock))
}

// SetLost replaces a batch's Lost in place. That is no part of its content either.
func SetLost(batch []byte, lost uint64) {
	binary.LittleEndian.PutUint32(batch[lostAt:], uint32(min(lost, math.MaxUint32)))
}

// SetClockSlow sets a batch's ClockSlow in place. That is no part of its content either.
func SetClockSlow(batch []byte) {
	if _, err := Parse(batch); err == nil {
		batch[0], batch[1] = max(batch[0], version3), batch[1]&knownFlags[batch[0]]|clockSlowFlag
	}
}

// nanos keeps zero for a time that is left out, so the epoch itself becomes 1 ns.
func nanos(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(1, t.UnixNano())
}

func timeFrom(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }
