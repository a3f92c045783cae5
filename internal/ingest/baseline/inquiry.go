package baseline

import "slices"

const (
	// An inquiry keeps maxWitnesses, and a few of any one interval: an address shows its character
	// only after a flow, so a busy pair's newest flows alone would prove nothing.
	maxWitnesses         = 16
	witnessesPerInterval = 4

	// An inquiry is weighed in the round after it opens, and then pauses for one part in agePerPause
	// of its age, from minPause to maxPause. Once no witness comes, the pause is the time since
	// the last, up to quietPause. A round is about a quarter of a second.
	agePerPause, minPause, maxPause, quietPause = 4, 2, 16, 64
	// A round weighs at most maxWeighed witnesses, in a few milliseconds, and looks at maxVisited
	// inquiries. Only a fleet whose calls all churn has more, and its labels then come later.
	maxWeighed, maxVisited = 20_000, 100_000
)

// A witness is a stray, by the tenants at its source and its destination.
type witness struct {
	at   interval
	ends [2]tenantID
}

// An inquiry is held into a pair while it has strays that no suspect explains.
type inquiry struct {
	pairKey
	// These are the rounds of its first and its last witness, and that in which it is next weighed.
	opened, heard, due uint32
	// filled is an interval from which it needs no more witnesses.
	filled interval
	real   bool
	// concluded says that witnesses outlasted their counts. Then real is for good if it is
	// set, and the pair is never a ghost.
	concluded bool
	// witnesses are strays that had no suspect at either end when they were last looked at.
	witnesses []witness
}

// suspectOf returns the end that explains a stray, or untracked.
func (j *Judge) suspectOf(w witness) tenantID {
	for _, id := range w.ends {
		if j.suspectIn(id, w.at) {
			return id
		}
	}
	return untracked
}

func (p *pair) explain(suspect tenantID, strays int) {
	if p.suspect != suspect && p.suspect != untracked {
		p.earlier |= bitOf(p.suspect)
	}
	p.explained, p.suspect = min(p.explained+uint32(strays), maxExplained), suspect
}

// hear takes a stray that no suspect explains.
func (j *Judge) hear(p *pair, w witness) {
	if p.inquiry == 0 {
		j.inquiries = append(j.inquiries, inquiry{pairKey: p.pairKey, opened: j.round})
		p.inquiry = uint32(len(j.inquiries))
		j.notice(p)
	}
	in, alike := &j.inquiries[p.inquiry-1], 0
	if in.filled == w.at {
		return
	}
	for _, other := range in.witnesses {
		if other.at == w.at {
			alike++
		}
	}
	if len(in.witnesses) == maxWitnesses && alike == 0 && !in.real {
		j.weigh(in) // The oldest is about to go, and in a replay no round may have seen it.
	}
	full := len(in.witnesses) == maxWitnesses
	if alike >= witnessesPerInterval || full && in.real {
		in.filled, in.heard = w.at, j.round
		return
	}
	if full {
		in.witnesses = slices.Delete(in.witnesses, 0, 1)
	}
	in.witnesses, in.heard = append(in.witnesses, w), j.round
	in.due = min(in.due, j.round+j.pause(in))
}

func (j *Judge) pause(in *inquiry) uint32 {
	return max(min((j.round-in.opened)/agePerPause, maxPause), min(j.round-in.heard, quietPause), minPause)
}

// inquire weighs the inquiries that are due, from where the last round stopped, and closes
// those whose witnesses are all explained.
func (j *Judge) inquire() {
	j.round++
	for visits, weighed := min(len(j.inquiries), maxVisited), 0; visits > 0 && weighed < maxWeighed; visits-- {
		if j.visiting >= len(j.inquiries) {
			j.visiting = 0
		}
		in := &j.inquiries[j.visiting]
		if in.due <= j.round {
			in.due = j.round + j.pause(in)
			weighed += 1 + len(in.witnesses)
			j.weigh(in)
		}
		if len(in.witnesses) > 0 || in.concluded {
			j.visiting++
			continue
		}
		p := j.pairs.find(in.pairKey)
		j.closeInquiry(p)
		j.notice(p)
	}
}

// closeInquiry gives the place of a pair's inquiry to the last.
func (j *Judge) closeInquiry(p *pair) {
	last := len(j.inquiries) - 1
	j.pairs.find(j.inquiries[last].pairKey).inquiry = p.inquiry
	j.inquiries[p.inquiry-1] = j.inquiries[last]
	j.inquiries, p.inquiry = slices.Delete(j.inquiries, last, last+1), 0
}

// weigh brings an inquiry's verdict up to date.
func (j *Judge) weigh(in *inquiry) {
	if in.concluded && in.real {
		return
	}
	in.witnesses = slices.DeleteFunc(in.witnesses, func(w witness) bool {
		suspect := j.suspectOf(w)
		if suspect != untracked {
			in.filled = 0
			j.pairs.find(in.pairKey).explain(suspect, 1)
		}
		return suspect != untracked
	})
	was := in.real
	in.real = len(in.witnesses) > 1 && j.doubt(in.witnesses, j.trust) >= fullTrust && j.doubt(in.witnesses, j.trustByLeases) >= fullTrust
	if in.real != was {
		j.notice(j.pairs.find(in.pairKey))
	}
}

// doubt returns how much trust must be misplaced, at the least, for every witness to be a
// ghost's flow. Each would need an end that has changed hands, and one such address serves
// for all that share it: this is the local-ratio bound on a weighted vertex cover. So many
// addresses that are little known can make an edge real, and so can two that are well known.
// It stops counting at fullTrust.
func (j *Judge) doubt(witnesses []witness, trust func(tenantID, interval) int) (total int) {
	var ids [2 * maxWitnesses]tenantID
	var left [len(ids)]int
	n := 0
	for _, w := range witnesses {
		places := [2]int{slices.Index(ids[:n], w.ends[0]), slices.Index(ids[:n], w.ends[1])}
		// A ghost's witnesses mostly share an end that has no trust, and the others then need not be read.
		if slices.ContainsFunc(places[:], func(at int) bool { return at >= 0 && left[at] == 0 }) {
			continue
		}
		for e, id := range w.ends {
			if places[e] = slices.Index(ids[:n], id); places[e] < 0 {
				places[e], ids[n], left[n] = n, id, trust(id, w.at)
				n++
			}
		}
		spent := min(left[places[0]], left[places[1]])
		left[places[0]] -= spent
		left[places[1]] -= spent
		if total += spent; total >= fullTrust {
			break
		}
	}
	return total
}

// trustByLeases is trust, unless the lease table or the tenant's past tells against it. Those cost more to read.
func (j *Judge) trustByLeases(id tenantID, i interval) int {
	if id >= firstTenant {
		if s := j.standing(&j.tenants[id], i); s == restless || s == ended || s == steady && j.surged(id, i) {
			return 0
		}
	}
	return j.trust(id, i)
}

// conclude lets go of the witnesses before an interval, whose counts are about to be dropped.
func (j *Judge) conclude(in *inquiry, first interval) {
	old := func(w witness) bool { return w.at < first }
	if slices.ContainsFunc(in.witnesses, old) {
		j.weigh(in)
		in.concluded = in.concluded || slices.ContainsFunc(in.witnesses, func(w witness) bool { return old(w) && w.at >= j.settled })
		in.witnesses = slices.DeleteFunc(in.witnesses, old)
		if in.real && !in.concluded { // It was real by flows that have settled.
			j.weigh(in)
		}
	}
}
