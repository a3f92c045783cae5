package observe

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// blinding has the notices that say that some calls went unreported.
var blinding = []control.NoticeCode{control.SourcesSilent, control.FlowsLost, control.ProbeBlind, control.Restored, control.NodeOutOfReach}

// facts has what the control state says of the windows of one reading.
type facts struct {
	view    *control.View
	table   Leases
	names   Names
	notices []control.Notice
	watched []control.Span
	// abandoned has the windows from which the probes that are now passed over have been silent, and stalled those that awaited ones
	// stand still in. Notices cover only closed windows.
	abandoned, stalled []hop.Window
	ranges             func() map[hop.ServiceID]bool
	// lacksArchive reports whether some of those may be in a file that can't be read.
	lacksArchive func() bool
	// summed has the crowds whose callers the rows give as others.
	summed map[crowd]bool
	// namesakes has each name's services of all regions. It and holding are nil until they are needed.
	namesakes     map[string][]hop.ServiceID
	namesakesByID hop.PerService[[]hop.ServiceID]
	holding       func(hop.ServiceID, hop.Time) bool
}

// holds reports whether a service has an address at a time.
func (f *facts) holds(s hop.ServiceID, at hop.Time) bool {
	if f.holding == nil {
		f.holding = f.table.Holding()
	}
	return f.holding(s, at)
}

func newFacts(view *control.View, table *lease.Table, names lease.Names, from, to hop.Window) *facts {
	ranges := sync.OnceValues(func() (map[hop.ServiceID]bool, error) { return table.RangeHolders(from.Start(), to.Start()) })
	return &facts{
		view: view, table: table, names: names, watched: view.Watched(from.Start(), to.Start()), abandoned: abandonedSince(view), stalled: stalledSince(view),
		notices: slices.DeleteFunc(view.NoticesIn(from.Start(), to.Start()), func(n control.Notice) bool { return !slices.Contains(blinding, n.Code) }),
		ranges: func() map[hop.ServiceID]bool {
			holders, _ := ranges()
			return holders
		},
		lacksArchive: func() bool {
			_, err := ranges()
			return err != nil
		},
	}
}

func abandonedSince(view *control.View) (since []hop.Window) {
	for _, n := range view.Notices {
		if view.Fleet.Abandoned > 0 && n.Code == control.SourcesSilent && n.To >= view.FinalBefore {
			since = append(since, n.Onset())
		}
	}
	return since
}

// stalledSince returns how far the sources had got whose progress has stood still for a window.
func stalledSince(view *control.View) (since []hop.Window) {
	for _, s := range view.Fleet.Behind {
		reached := hop.At(s.Progress)
		if reached <= 0 || s.IdleSeconds < hop.WindowLength.Seconds() {
			continue
		}
		if !s.Stated {
			reached = reached.Add(view.Settings.WithDefaults().Slack)
		}
		since = append(since, reached.Window())
	}
	return since
}

// party returns a service as an input names it.
func (f *facts) party(s hop.ServiceID) party {
	p := party{Name: Name{Service: f.names.Name(s)}}
	if f.view.Regions.Name != "" {
		p.Region, p.Service = f.view.Regions.Locate(p.Service)
	}
	p.Many = p.Service == api.Unattributed || kubename.IsNode(p.Service) || f.ranges()[s]
	return p
}

// partyIn is party, with what the leases say of a window.
func (f *facts) partyIn(s hop.ServiceID, at hop.Window, idle bool) party {
	p := f.party(s)
	p.Unready, _ = f.table.UnreadyIn(s, at)
	p.Idle = idle && p.Service != api.Unattributed
	return p
}

// named returns the services of a name in all regions.
func (f *facts) named(service string) []hop.ServiceID {
	if f.namesakes == nil {
		f.namesakes = map[string][]hop.ServiceID{}
		for id := range hop.ServiceID(f.names.Len()) {
			_, name := f.view.Regions.Locate(f.names.Name(id))
			f.namesakes[name] = append(f.namesakes[name], id)
		}
	}
	return f.namesakes[service]
}

// namesakesOf returns a service, and those of its name in other regions.
func (f *facts) namesakesOf(s hop.ServiceID) []hop.ServiceID {
	known := f.namesakesByID.At(s)
	if *known != nil {
		return *known
	}
	if _, name := f.view.Regions.Locate(f.names.Name(s)); name != "" && name != api.Unattributed && slices.Contains(f.named(name), s) {
		*known = f.named(name)
	} else {
		*known = []hop.ServiceID{s}
	}
	return *known
}

// watch returns which sources were missing in a window.
func (f *facts) watch(at hop.Window, hasRows bool, finality outage.Finality) (w outage.Watch) {
	touches := func(from, to hop.Time) bool { return from < at.End() && to > at.Start() }
	for _, n := range f.notices {
		if !touches(n.From, n.To) {
			continue
		}
		if w.Missing = append(w.Missing, n.Onset()); n.Code == control.SourcesSilent {
			w.Silent = append(w.Silent, n.Onset())
		} else if n.Code == control.ProbeBlind || n.Code == control.Restored {
			w.Blinded = append(w.Blinded, n.Onset())
		}
	}
	if fleet := &f.view.Fleet; finality != outage.Final && fleet.HoldAll < at.End() && f.isBehind() { // No notice says so until the window closes.
		w.Behind = []hop.Window{fleet.HoldAll.Window(), min(fleet.HoldLive.Window(), at)}
	}
	for _, since := range f.abandoned {
		if finality != outage.Final && at >= since {
			w.Missing, w.Silent = append(w.Missing, since), append(w.Silent, since)
		}
	}
	for _, since := range f.stalled {
		if finality != outage.Final && at >= since {
			w.Silent = append(w.Silent, min(at, since+1)) // Its last flows may be past its progress.
		}
	}
	slices.Sort(w.Missing)
	w.Missing = slices.Compact(w.Missing)
	w.Blind = !hasRows && !slices.ContainsFunc(f.watched, func(s control.Span) bool { return touches(s.From, s.To) })
	w.Logs = !f.allHaveEnded(at)
	w.Ended = w.Blind && len(w.Missing)+len(w.Behind) == 0 && (f.allHaveEnded(at) || f.probesHaveEnded(at))
	return w
}

// allHaveEnded reports whether the cluster has had flow sources, and a window lies after the end of the last. Having none yet, as after a restore, is no end.
func (f *facts) allHaveEnded(at hop.Window) bool {
	fleet := &f.view.Fleet
	return fleet.Sources+fleet.Abandoned == 0 && fleet.Newest > 0 && at > fleet.Newest.Window()
}

// probesHaveEnded reports whether probes stopped watching before a window, and not just because a backup was taken then.
func (f *facts) probesHaveEnded(at hop.Window) bool {
	spans := f.view.WatchedSpans
	earlier := sort.Search(len(spans), func(i int) bool { return spans[i].To > at.Start() })
	return earlier > 0 && !slices.ContainsFunc(f.view.Notices, func(n control.Notice) bool {
		return n.Code == control.Restored && n.From < at.End() && n.To > spans[earlier-1].To
	})
}

// isBehind reports whether some flow source has stopped, or trails the clock by more than sound ones do.
func (f *facts) isBehind() bool {
	return f.view.Fleet.Quiet > 0 || f.view.Fleet.HoldAll < f.view.Clock.Add(-f.view.Settings.WithDefaults().Slack-time.Minute)
}

// nextChange returns the first window after one whose watch may differ.
func (f *facts) nextChange(at hop.Window) hop.Window {
	next := hop.Forever.Window()
	note := func(from, to hop.Time) {
		for _, w := range []hop.Window{from.Window(), (to - 1).Window() + 1} {
			if w > at {
				next = min(next, w)
			}
		}
	}
	for _, n := range f.notices {
		note(n.From, n.To)
	}
	for _, s := range f.watched {
		note(s.From, s.To)
	}
	for _, since := range f.stalled {
		note(since.Start(), since.Start())
	}
	note(f.view.Fleet.HoldAll, f.view.Fleet.Newest+1)
	return next
}
