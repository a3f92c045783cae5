package ledger

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// maxStrays bounds the work of a round. Past it, all count as one that may have been anywhere.
const maxStrays = 2000

// maxSavedStrays bounds what each round writes, at about 170 bytes a stray.
const maxSavedStrays = 100

// An unseenRun is a time in which a workload may have run at addresses that no snapshot shows.
type unseenRun struct {
	Span
	// These are empty if they are not known.
	Workload string `json:"workload,omitempty"`
	Service  string `json:"service,omitempty"`
	Node     string `json:"node,omitempty"`
}

func (r *round) noteStray(s unseenRun) {
	if s.From = max(s.From, r.Complete); s.From < s.Until {
		r.strays = append(r.strays, s)
	}
	if len(r.strays) > maxStrays {
		r.strays = []unseenRun{{Span: r.hull()}}
	}
}

// noteUnseen notes the last times of a holder whose end was not reported. One that stays listed is noted once.
func (r *round) noteUnseen(h *Holder, owner Owner) {
	r.noteOnce(unseenRun{Span{max(h.Unseen.From, h.proven()), h.Unseen.Until}, h.Workload, owner.Service, h.Node})
}

func (r *round) noteOnce(s unseenRun) {
	covers := func(o unseenRun) bool {
		return o.Until == s.Until && o.Workload == s.Workload && o.From <= max(s.From, r.Complete)
	}
	if s.Until > r.Complete && !slices.ContainsFunc(r.strays, covers) {
		r.noteStray(s)
	}
}

// noteUnplacedRuns notes the runs of a holder that has finished, if no status has said where they were.
func (r *round) noteUnplacedRuns(h *Holder, owner Owner) {
	if h.Finished == 0 || len(h.Addresses) > 0 || h.Unseen == (Span{}) || h.proven() <= 0 || r.after(h.Finished) <= r.Complete ||
		slices.ContainsFunc(r.staysOf(h.Workload), func(t placed) bool { return t.Listed && !h.restartedSince(max(t.Started, t.Proven)) }) {
		return
	}
	from := cmp.Or(h.Earliest, h.Started, h.Unseen.From)
	r.noteOnce(unseenRun{Span{from, r.after(h.Finished)}, h.Workload, owner.Service, h.Node})
}

// silenced returns the members whose machines have stopped reporting, as strays. Any may have moved just before
// that was noticed, and one that had no address by then may run at any for as long as it is listed.
// A machine that has been deleted was noticed in an earlier round, or is among the past holders.
func silenced(holders, past []*Holder) (strays []unseenRun) {
	noticed := map[string]hop.Time{}
	for _, list := range [][]*Holder{past, holders} {
		for _, h := range list {
			if h.UnreachableSince != 0 {
				noticed[h.Node] = h.UnreachableSince.Add(Rounding)
			} else if h.Machine && h.Unreachable {
				noticed[h.Node] = hop.Forever
			}
		}
	}
	for _, h := range holders {
		if !h.Unreachable || h.Finished != 0 || h.Deleted || h.Unseen == (Span{}) {
			continue
		}
		s := Span{max(h.Unseen.From, h.proven()), noticed[h.Node]}
		if (s.Until == 0 || !s.isEmpty()) && h.awaitsAddress() {
			s.Until = hop.Forever
		}
		strays = append(strays, unseenRun{Span: s, Node: h.Node})
	}
	return strays
}

func (b *state) straysToSave() []unseenRun {
	if len(b.strays) > maxSavedStrays {
		return nil
	}
	return slices.Clone(b.strays)
}

// noteEarlierRuns notes the time in which a newcomer may have run before a start, but for a last run whose address is known.
//
// Invariant: a stray has all of the second in which its run ended, also if the next run starts in that second.
func (r *round) noteEarlierRuns(n newcomer, s Span) {
	ended := max(s.Until, r.after(min(cmp.Or(n.LastRun.Until, hop.Forever), s.Until)))
	if s.From >= ended {
		return
	}
	for _, t := range r.staysOf(n.Workload) {
		if !t.Listed && t.Basis == Assigned && t.Started != 0 && t.Started <= n.LastRun.From && n.LastRun.From <= t.Proven {
			s.From, ended = max(s.From, min(n.LastRun.Until, t.Latest)), s.Until
		}
	}
	r.noteStray(unseenRun{n.unplaced(Span{s.From, ended}), n.Workload, n.owner.Service, n.Node})
}

// noteRunsBetween notes the time from t's last proof to h's last start, if a whole run lies in it. That h is back at t's address says nothing of that run.
func (r *round) noteRunsBetween(t *tenancy, h *Holder) {
	between := Span{max(t.Started, t.Proven, t.Earliest) + 1, min(max(h.Running, h.LastRun.From), r.now)}
	note := func(run Span) {
		if h.Earliest != 0 && between.From < run.From && (run.From < between.Until || run.From == h.Running) && run.Until <= between.Until {
			r.noteOnce(unseenRun{h.unplaced(Span{between.From, max(between.Until, r.after(run.Until))}), h.Workload, t.Service, h.Node})
		}
	}
	note(h.LastRun)
	for _, run := range h.OtherRuns {
		note(run)
	}
}

// firstUnplaced returns the time from which any workload that is then found to be gone may have been a stray.
func (b *state) firstUnplaced(holders []*Holder) hop.Time {
	first := b.Known
	for _, h := range holders {
		if len(h.Addresses) == 0 && h.Finished == 0 && h.Unseen != (Span{}) {
			first = min(first, max(h.Unseen.From, h.proven()))
		}
	}
	return max(first, b.Complete)
}

// hull returns a time that holds all the strays.
func (b *state) hull() (all Span) {
	for _, s := range b.strays {
		if s.Until > b.Complete {
			all = Span{min(cmp.Or(all.From, hop.Forever), max(s.From, b.Complete)), max(all.Until, s.Until)}
		}
	}
	return all
}

// isPod reports whether t is of a workload that a machine runs, and gives an address to.
func (t *tenancy) isPod(address netip.Prefix) bool {
	return t.Node != "" && !t.Machine && address.IsSingleIP()
}

// fences holds each node's pod ranges. They say nothing of a node whose pods have other addresses.
type fences struct {
	ranges map[string][]netip.Prefix
	// used has the nodes at which a pod has an address of those.
	used map[string]bool
	// ignored is true if a pod has an address outside its node's ranges.
	ignored bool
}

func fencesOf(holders []*Holder) fences {
	f := fences{ranges: map[string][]netip.Prefix{}, used: map[string]bool{}}
	for _, h := range holders {
		if !h.Member && !h.Machine && h.Node != "" {
			for _, a := range h.Addresses {
				f.ranges[h.Node] = append(f.ranges[h.Node], a.Range)
			}
		}
	}
	for _, h := range holders {
		if h.Member && len(h.Addresses) > 0 && f.has(h.Node, h.Addresses[0].Range) {
			f.used[h.Node] = true
		}
		outside := func(a Address) bool { return a.Basis == Assigned && !f.has(h.Node, a.Range) }
		f.ignored = f.ignored || h.Member && len(f.ranges[h.Node]) > 0 && slices.ContainsFunc(h.Addresses, outside)
	}
	return f
}

// confine reports whether a node's pods have only addresses of its ranges.
func (f fences) confine(node string) bool { return len(f.ranges[node]) > 0 && !f.ignored }

func (f fences) has(node string, address netip.Prefix) bool {
	return slices.ContainsFunc(f.ranges[node], address.Overlaps)
}

// mayMeet reports whether s may have had t's address.
func (f fences) mayMeet(s unseenRun, t placed) bool {
	if t.Machine {
		return s.Node != t.Node && (!f.used[s.Node] || f.has(s.Node, t.address))
	}
	return s.Workload != t.Workload && s.Service != t.Service && (s.Node == "" || s.Node == t.Node || !f.has(t.Node, t.address))
}

// unproven returns the parts of t that rest on there being no other tenant: its first second, which is
// rounded, and the time from its last known run to its end. While it lasts, an end is yet to be reported,
// unless its machine has stopped reporting. Only then is a machine's own time unproven.
func (t *tenancy) unproven() (start, end Span) {
	if !t.Machine {
		start = Span{t.From, t.From.Add(Rounding)}
	}
	if t.Unreachable || !t.lasts() && !t.Machine {
		end = Span{max(t.From, t.Proven+1), t.Until}
	}
	return start, end
}

// shaded reports whether t gives up a time to a stray.
func (t *tenancy) shaded(at hop.Time) bool {
	start, end := t.unproven()
	return t.Shade.has(at) && (start.has(at) || end.has(at))
}

// shade has the tenancies of members and machines give up their unproven times in which there was a stray.
func (r *round) shade(holders []*Holder) {
	r.strays = slices.DeleteFunc(r.strays, func(s unseenRun) bool { return s.Until <= r.Complete })
	if len(r.strays) == 0 {
		return
	}
	fences := fencesOf(holders)
	for address, ts := range r.addresses {
		for _, t := range ts {
			start, end := t.unproven()
			if !t.isPod(address) && !t.Machine || max(start.Until, end.Until) <= r.Complete {
				continue
			}
			for _, s := range r.strays {
				if s.From = max(s.From, r.Complete); (s.meets(start) || s.meets(end)) && fences.mayMeet(s, placed{address, t}) {
					r.widenShade(placed{address, t}, s.Span)
				}
			}
		}
	}
}

func (r *round) widenShade(t placed, s Span) {
	if start, _ := t.unproven(); t.Shade.Until <= r.Complete {
		// To join a shade that is past would take all the time since. What it took of the first second stays lost.
		if start.meets(t.Shade) {
			t.From = min(start.Until, t.Shade.Until)
		}
	} else {
		s = Span{min(s.From, t.Shade.From), max(s.Until, t.Shade.Until)}
	}
	if s != t.Shade {
		t.Shade = s
		r.touch(t.address)
	}
}
