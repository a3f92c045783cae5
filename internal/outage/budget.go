package outage

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Invariant: what an outage costs grows with the callers that it has lately had, and not with its age. journal/bounds-of-the-judge.md has the reasons.

const (
	// A detector's members, and the callers behind them, share memberCells. Each has fewCells at least, which show a recovery at one call a window.
	memberCells, fewCells = 1000 * maxCells, 16
	// Where nearly all calls fail, those whose own have all failed share a part of that. They have fewCells at most, and fewestCells at least.
	failingCells, fewestCells = 1000 * fewCells, calmFor + 1
	// An outage names maxBygones of its members that have been idle for over an hour, and as many of the victims that left it so long ago.
	maxBygones = 10_000
)

// foldMembers drops the cells of members that are over their share, or that can date nothing since nearly all calls have failed.
func (j *judging) foldMembers() {
	sharers := 0
	for i := 0; len(j.Open) > 0 && i < len(j.Paths); i++ {
		if p := &j.Paths[i]; p.Outage != 0 {
			sharers++
			if c, _ := p.now(j.w.At); c.Relay != nil {
				sharers += len(c.Relay.Behind)
			}
		}
	}
	share, failingShare := max(memberCells/max(sharers, 1), fewCells), min(max(failingCells/max(sharers, 1), fewestCells), fewCells)
	for i := range j.Open {
		o := &j.Open[i]
		total := o.Kind != Unrelayed && sum(o.Cells).share() >= maxLevel
		for _, p := range j.members(o.ID) {
			if c, called := p.now(j.w.At); called && total && p.Hurt != nil && c.Bad == c.Calls {
				p.fold(o, failingShare)
			} else if p.Last == j.w.At {
				p.fold(o, share)
			}
		}
	}
}

// sumBygones keeps the oldest of each outage's bygones only as a sum, which is a victim named Others.
func (j *judging) sumBygones() {
	for i := range j.Open {
		o := &j.Open[i]
		if len(j.Paths) > maxBygones {
			j.sumIdleMembers(o)
		}
		if len(o.Victims) > maxBygones {
			o.sumLeavers(j.w.At - hour)
		}
	}
}

// surplus returns the oldest of some bygones, if they are too many. It takes a tenth more, so that it is seldom needed.
func surplus[T any](bygones []T, last func(T) hop.Window) []T {
	if len(bygones) <= maxBygones {
		return nil
	}
	slices.SortStableFunc(bygones, func(a, b T) int { return cmp.Compare(last(a), last(b)) })
	return bygones[:len(bygones)-maxBygones*9/10]
}

// sumIdleMembers forgets their paths. It keeps those that the outage's severity needs: no more than its stretch has calls.
func (j *judging) sumIdleMembers(o *open) {
	members := j.members(o.ID)
	spare := recentBad(members) - o.Recent
	idle := slices.DeleteFunc(members, func(p *path) bool { return p.Last >= j.w.At-hour || p.Relay })
	var gone []Victim
	for _, p := range surplus(idle, func(p *path) hop.Window { return p.Last }) {
		if p.Recent.Bad <= max(spare, 0) {
			spare, gone = spare-p.Recent.Bad, append(gone, p.victims(o, len(p.Cells), p.Last+1)...)
			p.Outage = forgotten
		}
	}
	j.Paths = slices.DeleteFunc(j.Paths, func(p path) bool { return p.Outage == forgotten })
	if len(gone) > 0 {
		o.Victims = withSum(slices.Clone(o.Victims), gone)
	}
}

// forgotten is the ID of no outage.
const forgotten = -1

// sumLeavers sums the surplus of the victims that left before a window.
func (o *open) sumLeavers(before hop.Window) {
	var old []*Victim
	for i := range o.Victims {
		if v := &o.Victims[i]; v.Until < before && !v.Relay && v.Caller != Others {
			old = append(old, v)
		}
	}
	var gone []Victim
	isGone := map[*Victim]bool{}
	for _, v := range surplus(old, func(v *Victim) hop.Window { return v.Until }) {
		if isGone[v] = true; !v.Behind { // Its relay has those calls.
			gone = append(gone, *v)
		}
	}
	if len(isGone) == 0 {
		return
	}
	kept := make([]Victim, 0, len(o.Victims)-len(isGone)+1)
	for i := range o.Victims {
		if !isGone[&o.Victims[i]] {
			kept = append(kept, o.Victims[i])
		}
	}
	o.Victims = withSum(kept, gone)
}

// withSum adds some victims that have ended to the one named Others, in a list that is not shared.
func withSum(victims, gone []Victim) []Victim {
	at := slices.IndexFunc(victims, func(v Victim) bool { return v.Path == Path{Caller: Others} })
	for _, v := range gone {
		if at < 0 {
			at, victims = len(victims), append(victims, Victim{Path: Path{Caller: Others}, Since: v.Since})
		}
		all := &victims[at]
		all.Since, all.Until, all.Count = min(all.Since, v.Since), max(all.Until, v.Until), all.plus(v.Count)
		all.Ports = head(inserted(all.Ports, v.Ports...), maxPorts)
	}
	return victims
}
