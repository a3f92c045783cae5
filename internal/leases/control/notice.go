package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A NoticeCode says why some windows deserve less trust.
type NoticeCode string

// The codes.
const (
	SourcesSilent NoticeCode = "sources_silent" // Closed without a silent flow source.
	LeaseTooLate  NoticeCode = "lease_too_late" // Settled before a lease event that might have changed them.
	ClockSkew     NoticeCode = "clock_skew"     // A source's clock was off.
	FlowsLost     NoticeCode = "flows_lost"     // A probe said that it missed flows.
	Restored      NoticeCode = "restored"       // Between a backup's watermark and its restore.

	ProbeBlind        NoticeCode = "probe_blind"        // A probe said that it could not see all calls.
	ConflictingLeases NoticeCode = "conflicting_leases" // Two sources held one address at once.
)

// A Notice marks the windows that touch [From, To).
type Notice struct {
	_    struct{} `cbor:",toarray"`
	Code NoticeCode
	// Source is empty if the notice is about several.
	Source   string
	From, To hop.Time
}

// Message says what the notice means, for people.
func (n Notice) Message() string {
	who := cmp.Or(n.Source, "one or more sources")
	switch n.Code {
	case SourcesSilent:
		return "closed without waiting for silent flow sources, whose callers may be missing"
	case LeaseTooLate:
		return fmt.Sprintf("lease events from %s came after settling, so flows may be charged to the wrong service", who)
	case ClockSkew:
		return fmt.Sprintf("the clock of %s was off, so flows near a change of owner may be charged to the wrong service", who)
	case Restored:
		return "the cluster was restored from an earlier backup, so flows and leases that were not sent again are missing"
	case FlowsLost:
		return fmt.Sprintf("%s missed flows, so callers may be missing", who)
	}
	return fmt.Sprintf("%s: %s", n.Code, who)
}

// maxNotices bounds the notices of the whole retention: 24 KB to copy for each
// change. Beyond it they are blurred, which marks more windows and never fewer.
const maxNotices = 512

// notices are whole windows, sorted by From. Those of one code and source do not
// touch. Views share the slice, so it is replaced and never changed.
type notices []Notice

// with returns the notices and n. Adding a notice again changes nothing.
func (all notices) with(n Notice) notices {
	if n.From = max(n.From, 0); n.To <= n.From {
		return all
	}
	n.From, n.To = n.From.Floor(), (min(n.To, hop.Forever.Floor()) - 1).Window().End()
	if all.cover(n) {
		return all
	}
	next := make(notices, 0, len(all)+1)
	for _, o := range all {
		if o.From <= n.To && n.From <= o.To && o.Code == n.Code && o.Source == n.Source {
			n.From, n.To = min(n.From, o.From), max(n.To, o.To)
		} else {
			next = append(next, o)
		}
	}
	i, _ := slices.BinarySearchFunc(next, n, byFrom)
	if next = slices.Insert(next, i, n); len(next) > maxNotices {
		return next.blurred()
	}
	return next
}

// cover reports whether one of the notices says all that n does.
func (all notices) cover(n Notice) bool {
	return slices.ContainsFunc(all, func(o Notice) bool {
		return o.From <= n.From && n.To <= o.To && o.Code == n.Code && (o.Source == n.Source || o.Source == "")
	})
}

// withSkipped marks the windows in [from, to) that a source stuck at skipped lacks.
func (all notices) withSkipped(skipped, from, to hop.Time) notices {
	return all.with(Notice{Code: SourcesSilent, From: max(from, skipped), To: to})
}

func byFrom(a, b Notice) int { return cmp.Compare(a.From, b.From) }

// blurred merges the commonest code's notices until at most half of them are left.
// It drops their sources first, and then bridges ever wider gaps.
func (all notices) blurred() notices {
	counts, code := map[NoticeCode]int{}, NoticeCode("")
	for _, n := range all {
		if counts[n.Code]++; counts[n.Code] > counts[code] {
			code = n.Code
		}
	}
	for gap := hop.Time(0); ; gap = 2*min(gap, hop.Forever/4) + hop.Time(hop.WindowLength) {
		next, last, left := notices(nil), -1, 0
		for _, n := range all {
			switch {
			case n.Code != code:
				next = append(next, n)
			case last >= 0 && (n.From-next[last].To <= gap || gap > hop.Forever/4):
				next[last].To = max(next[last].To, n.To)
			default:
				n.Source, last, left = "", len(next), left+1
				next = append(next, n)
			}
		}
		if left <= (counts[code]+1)/2 {
			return next
		}
	}
}

// since returns the notices that reach past t.
func (all notices) since(t hop.Time) notices {
	expired := func(n Notice) bool { return n.To <= t }
	if !slices.ContainsFunc(all, expired) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), expired)
}
