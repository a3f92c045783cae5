package control

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A NoticeCode says why some windows deserve less trust.
type NoticeCode string

// The codes.
const (
	SourcesSilent NoticeCode = "sources_silent" // Closed without a silent flow source.
	LeaseTooLate  NoticeCode = "lease_too_late" // Settled before a lease event that might have changed them.
	ClockSkew     NoticeCode = "clock_skew"     // A source's clock was off.
	FlowsLost     NoticeCode = "flows_lost"     // A probe missed flows, or was not running.
	Restored      NoticeCode = "restored"       // Between a backup's watermark and its restore.

	ProbeBlind        NoticeCode = "probe_blind"        // A probe said that it could not see all calls.
	RefusalsUnseen    NoticeCode = "refusals_unseen"    // A source can never see calls that are refused at the socket.
	ConflictingLeases NoticeCode = "conflicting_leases" // Two sources held one address at once.
	OverlappingLeases NoticeCode = "overlapping_leases" // One source's acquire ended a lease that another still held.
	LeasesUnwatched   NoticeCode = "leases_unwatched"   // A lease source may have missed changes that left no trace.
	LeasesEnded       NoticeCode = "leases_ended"       // A source was retired after a long silence.
	ParkOverflow      NoticeCode = "park_overflow"      // Ends that were in doubt were given up.
	NodeOutOfReach    NoticeCode = "node_out_of_reach"  // A node was silent, and windows no longer waited for probes beyond it.
)

// A Notice marks the windows that touch [From, To).
type Notice struct {
	_    struct{} `cbor:",toarray"`
	Code NoticeCode
	// Source is empty if the notice is about several.
	Source   string
	From, To hop.Time
	// Detail is a blind probe's reason, the other source of a conflict, or the window in which some silent sources were last heard.
	Detail string
	// Lost is the most flows that one request said were lost. A sum could count a repeat twice.
	Lost uint64
}

// NewNotice returns a notice on the windows that s touches.
func NewNotice(code NoticeCode, source string, s Span) Notice {
	s = s.Windows()
	return Notice{Code: code, Source: source, From: s.From, To: s.To}
}

// NewSilence returns a notice on the windows that closed without a flow source which had reached a time. Sources that fell silent
// together share one, and no other silence takes it in.
func NewSilence(reached hop.Time, s Span) Notice {
	n := NewNotice(SourcesSilent, "", s)
	n.Detail = strconv.FormatInt(int64(reached.Window()), 10)
	return n
}

// Onset returns the window from which a notice's sources have been missing.
func (n Notice) Onset() hop.Window {
	if !n.hasOnset() {
		return n.From.Window()
	}
	w, _ := strconv.ParseInt(n.Detail, 10, 64)
	return hop.Window(w)
}

func (n Notice) hasOnset() bool { return n.Code == SourcesSilent && n.Detail != "" }

// UnmarshalCBOR also reads the notices of earlier releases, which have fewer fields.
func (n *Notice) UnmarshalCBOR(data []byte) error {
	type fields Notice
	return codec.DecodeGrown(data, (*fields)(n))
}

// Message says what the notice means, for people.
func (n Notice) Message() string {
	who := cmp.Or(n.Source, "one or more sources")
	switch n.Code {
	case SourcesSilent:
		return "closed without waiting for silent flow sources, whose callers may be missing"
	case NodeOutOfReach:
		return "a node was out of reach for longer than outage-pause, so if it was only cut off, the callers of unannounced probes that " +
			"started beyond it may be missing; if it is stopped or gone, drain it"
	case LeaseTooLate:
		return fmt.Sprintf("lease events from %s came after settling, so flows may be charged to the wrong service", who)
	case LeasesEnded:
		return fmt.Sprintf("%s was retired after a long silence, so its leases end at its progress, and its callers are unattributed", who)
	case LeasesUnwatched:
		if n.Detail != "" {
			return fmt.Sprintf("%s %s, so workloads may have come and gone unrecorded, and addresses that they may have had are unattributed", who, n.Detail)
		}
		return fmt.Sprintf("%s was not watching, and can't know of workloads or labels that came and went, so flows may be charged to the wrong service", who)
	case ParkOverflow:
		return fmt.Sprintf("parked flows outgrew their budget while %s was passed over, so their ends in its scope are unattributed", who)
	case ClockSkew:
		return fmt.Sprintf("the clock of %s was off, so flows near a change of owner may be charged to the wrong service", who)
	case Restored:
		return "the cluster was restored from an earlier backup, so flows and leases that were not sent again are missing"
	case FlowsLost:
		if n.Lost > 1 { // A probe that can't count them says 1.
			return fmt.Sprintf("%s missed at least %d flows, so callers may be missing", who, n.Lost)
		}
		return fmt.Sprintf("%s missed flows, so callers may be missing", who)
	case RefusalsUnseen:
		return fmt.Sprintf("%s can't see calls that are refused at the caller's socket, so a Service with no backend shows only as quiet callers", who)
	case ProbeBlind:
		return fmt.Sprintf("%s could not see all calls, so callers may be missing: %s", who, cmp.Or(n.Detail, "the list of sources gives the reasons"))
	case OverlappingLeases:
		return fmt.Sprintf("%s and %s leased the same addresses at once, and each acquire ended the other's lease, so flows may be charged to the "+
			"wrong service; give each its own network, or send until_released", who, cmp.Or(n.Detail, "another"))
	case ConflictingLeases:
		return fmt.Sprintf("%s and %s leased the same addresses at once, so those have no owner; if they are clusters whose "+
			"ranges overlap, give each its own network (the agents' --cluster NAME with --local CIDR)", who, cmp.Or(n.Detail, "another"))
	}
	return fmt.Sprintf("%s: %s", n.Code, who)
}

// saysTheSame reports whether the two differ only in their windows and their counts.
func (n Notice) saysTheSame(o Notice) bool {
	return n.Code == o.Code && n.Source == o.Source && n.Detail == o.Detail
}

// maxNotices bounds the notices of the whole retention: 64 KB to copy for each change.
const maxNotices = 1024

// Notices are whole windows, sorted by From. No method but Since unmarks a window: where
// there are too many they are blurred, which marks more windows and never fewer. Views and
// snapshots share the slice, so it is replaced and never changed.
type Notices []Notice

// With returns the notices and n. Adding a notice again changes nothing.
func (all Notices) With(n Notice) Notices {
	windows := Span{From: n.From, To: n.To}.Windows()
	n.From, n.To = windows.From, windows.To
	if windows.Empty() || all.Cover(n) {
		return all
	}
	next := make(Notices, 0, len(all)+1)
	for _, o := range all {
		if o.From <= n.To && n.From <= o.To && o.saysTheSame(n) {
			n.From, n.To, n.Lost = min(n.From, o.From), max(n.To, o.To), max(n.Lost, o.Lost)
		} else {
			next = append(next, o)
		}
	}
	i, _ := slices.BinarySearchFunc(next, n, byFrom)
	return slices.Insert(next, i, n).Within(maxNotices)
}

// Cover reports whether one of the notices says all that n does.
func (all Notices) Cover(n Notice) bool {
	return slices.ContainsFunc(all, func(o Notice) bool {
		isAboutAny := o.Code == n.Code && o.Source == "" && !o.hasOnset()
		return o.From <= n.From && n.To <= o.To && (o.saysTheSame(n) && o.Lost >= n.Lost || isAboutAny)
	})
}

func byFrom(a, b Notice) int { return cmp.Compare(a.From, b.From) }

// Within returns the notices, blurred until there are at most limit, or one of each code.
func (all Notices) Within(limit int) Notices {
	for len(all) > limit {
		code, count := all.commonest()
		if count == 1 {
			break
		}
		all = all.blurred(code, max(2, count/2))
	}
	return all
}

func (all Notices) commonest() (code NoticeCode, count int) {
	counts := map[NoticeCode]int{}
	for _, n := range all {
		counts[n.Code]++
		if counts[n.Code] > count {
			code, count = n.Code, counts[n.Code]
		}
	}
	return code, count
}

// blurred merges the oldest count notices of a code into at most half as many. It drops
// their sources first, and then bridges ever wider gaps. The newer ones, which live answers
// show, stay exact.
func (all Notices) blurred(code NoticeCode, count int) Notices {
	for gap := hop.Time(0); ; gap = 2*min(gap, hop.Forever/4) + hop.Time(hop.WindowLength) {
		var next Notices
		seen, left, last := 0, 0, -1
		for _, n := range all {
			if n.Code != code {
				next = append(next, n)
				continue
			}
			seen++
			switch {
			case last >= 0 && n.To <= next[last].To: // It is covered.
			case seen > count:
				next = append(next, n)
			case last >= 0 && (n.From-next[last].To <= gap || gap > hop.Forever/4):
				next[last].To = n.To
			default:
				left, last = left+1, len(next)
				next = append(next, Notice{Code: code, From: n.From, To: n.To})
			}
		}
		if left <= count/2 {
			return next
		}
	}
}

// Since returns the notices that reach past t.
func (all Notices) Since(t hop.Time) Notices {
	return all.Without(func(n Notice) bool { return n.To <= t })
}

// Without returns the notices for which drop is false.
func (all Notices) Without(drop func(Notice) bool) Notices {
	if !slices.ContainsFunc(all, drop) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), drop)
}
