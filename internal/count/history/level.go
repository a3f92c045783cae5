// Package history keeps a shard's final windows in immutable files: one a minute,
// with a count for each window, and exact roll-ups of those for ten minutes, hours
// and days. docs/formats/history.md describes the bytes.
package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// The lengths of files, in windows. Each divides the next.
const (
	Minute     hop.Window = 6
	TenMinutes            = 10 * Minute
	Hour                  = 6 * TenMinutes
	Day                   = 24 * Hour
)

// Lengths lists the lengths of files, shortest first.
var Lengths = [...]hop.Window{Minute, TenMinutes, Hour, Day}

// Floor rounds w down to a multiple of length, and not below zero.
func Floor(w, length hop.Window) hop.Window { return max(0, w-w%length) }

// Ceil rounds w up to a multiple of length.
func Ceil(w, length hop.Window) hop.Window { return Floor(w+length-1, length) }

// A Span is the windows that one file covers. Start is a multiple of Length.
type Span struct {
	Start, Length hop.Window
	Draft         Draft `cbor:",omitempty"`
}

// End is the first window after the span.
func (s Span) End() hop.Window { return s.Start + s.Length }

// Name returns the file's name, which is the same on every replica.
func (s Span) Name() string {
	var draft string
	if s.Draft != 0 {
		draft = fmt.Sprintf(".draft%d", s.Draft-1)
	}
	return fmt.Sprintf("%s-%ds%s.hist", s.Start.Start().UTC().Format(nameLayout), int64(s.Length.Start())/1e9, draft)
}

const nameLayout = "20060102T1504Z"

// Totals sums hops, for the unattributed share.
type Totals struct {
	Flows        int64
	Unattributed int64 // Those with (unattributed) at either end.
}

// Add adds more to t.
func (t *Totals) Add(more Totals) {
	t.Flows += more.Flows
	t.Unattributed += more.Unattributed
}

// Count adds one hop's flows to t.
func (t *Totals) Count(k hop.Key, flows int64) {
	t.Flows += flows
	if k.Caller().Service() == hop.Unattributed || k.Callee().Service() == hop.Unattributed {
		t.Unattributed += flows
	}
}

// cells returns how many counts a row of the span's file has.
func (s Span) cells() int {
	if s.Length == Minute {
		return int(Minute)
	}
	return 1
}

// ParseName returns the span of a file from Span.Name, whatever follows that name.
func ParseName(name string) (Span, bool) {
	stamp, _, _ := strings.Cut(name, "-")
	start, err := time.Parse(nameLayout, stamp)
	for _, length := range Lengths {
		for draft := range Draft(Minute) + 1 {
			if s := (Span{hop.At(start).Window(), length, draft}); err == nil && strings.HasPrefix(name, s.Name()) {
				return s, true
			}
		}
	}
	return Span{}, false
}
