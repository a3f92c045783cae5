package outage

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// together is how many windows after an outage's start a path may still have been well, and yet be its victim.
// Trouble that begins later is another outage, so that a standing one hides none.
const together = 6

// A path is quiet if its last window had at most quietCalls.
const quietCalls = 5

// Outages are sought in the sum of all free paths, and in that of the quiet ones, which one busy and healthy caller would hide.
const allPaths, quietPaths, pools = 0, 1, 2

// pooled reports whether a path is in a pool.
func (p *path) pooled(pool int) bool { return p.Outage == 0 && (pool == allPaths || !p.Busy) }

func (l *detector) pooled(pool int) []*path {
	return slices.DeleteFunc(l.members(0), func(p *path) bool { return !p.pooled(pool) })
}

// A pool has some free paths' calls since they were last more like usual ones than like an outage. Their cells are all kept.
type pool struct {
	Since hop.Window
	// Score is their bad calls beyond the break-even. The pool is empty if it is zero.
	Score float64
}

// findOnSum seeks an outage in a pool, so that callers are evidence for each other.
func (j *judging) findOnSum(which int) {
	own := &j.Pools[which]
	if own.Score == 0 {
		own.Since = j.w.At
	}
	var bad int64
	for i := range j.Paths {
		if c, ok := j.Paths[i].now(j.w.At); ok && j.Paths[i].pooled(which) {
			bad += c.Bad
			own.Score += float64(c.Bad) - breakEven*j.Paths[i].usual()*float64(c.Calls)
		}
	}
	if own.Score <= 0 {
		*own = pool{} // A window with no calls then changes no byte of a packed state.
	}
	if own.Score == 0 || bad == 0 {
		return
	}
	free := j.pooled(which)
	for _, p := range free { // The sum is whole only from where every path's cells are.
		own.Since = max(own.Since, p.Cleared+1)
	}
	cells, usual := summed(free, own.Since)
	first, evidence := onset(cells, usual)
	if evidence < conclusive {
		return
	}
	cells = cells[first:]
	o := j.openSince(cells[0].At, cells)
	if o == nil {
		o = j.begin(j.kind, cells, usual)
	}
	o.Wide, *own = true, pool{}
	for _, p := range free {
		p.join(o)
	}
	j.findVictims(o)
}

// findOnPaths seeks one in each free path alone, for a fault that hits only some callers.
func (j *judging) findOnPaths() {
	for i := range j.Paths {
		p := &j.Paths[i]
		if c, _ := p.now(j.w.At); p.Outage != 0 || c.Bad == 0 {
			continue
		}
		first, evidence := onset(p.Cells, p.usual())
		if evidence < strong {
			continue
		}
		lastWell := p.Cleared
		if first > 0 && favours(sum(p.Cells[:first]), p.usual(), level(sum(p.Cells[first:]), p.usual())) >= slight {
			lastWell = p.Cells[first-1].At
		}
		o := j.openSince(lastWell, p.Cells[first:])
		if o == nil && evidence < conclusive {
			continue
		}
		if o == nil {
			o = j.begin(j.kind, p.Cells[first:], p.usual())
		}
		if c := p.Cells[first]; c.At < o.Since && evidence >= conclusive { // A quiet path takes longer to show its start.
			o.Since, o.Before, o.Found = c.At, c.Before, j.w.At
		}
		p.join(o)
		p.setHurt(o)
	}
}

// openSince returns the newest outage of the detector's own kind that began with the trouble of some cells, which began at w or later.
// A slow rise shows later in quieter paths, so two that are mild may begin further apart.
func (j *judging) openSince(w hop.Window, cells []cell) *open {
	for i := range slices.Backward(j.Open) {
		o := &j.Open[i]
		if mild := max(sum(cells).share(), sum(o.Cells).share()) < worseShare; o.Kind == j.kind && (o.Since >= w-together || mild && o.Since >= w-standsAfter || j.goesOnInSum(o, w)) {
			return o
		}
	}
	return nil
}

// begin opens an outage with the calls that showed it. The result is valid until the next one opens.
func (j *judging) begin(kind Kind, cells []cell, usual float64) *open {
	j.LastID++
	o := open{Outage: Outage{Kind: kind, Since: cells[0].At, Found: j.w.At, Fresh: true}, ID: j.LastID, Before: cells[0].Before, Shown: cells[0].At, Usual: usual, Cells: cells}
	o.Stretch = []cell{{At: o.Since, Before: o.Before}}
	j.Open = append(j.Open, o)
	return &j.Open[len(j.Open)-1]
}

func (p *path) join(o *open) {
	p.Outage = o.ID
	p.clear(len(p.Cells) - len(from(p.Cells, o.Since)))
}

// findVictims marks the members whose own calls show that they are hurt. If the
// rest together are well while those are not, the outage is only theirs.
func (j *judging) findVictims(o *open) {
	var hurt, rest []*path
	for _, p := range j.members(o.ID) {
		if c, _ := p.now(j.w.At); p.Hurt == nil && (c.Bad > 0 || len(p.Cells) > 0 && o.Cells[len(o.Cells)-1].At == j.w.At) {
			if _, evidence := onset(p.Cells, p.usual()); evidence >= strong {
				p.setHurt(o)
			}
		}
		if p.Hurt != nil {
			hurt = append(hurt, p)
		} else {
			rest = append(rest, p)
		}
	}
	if cells, usual := summed(hurt, o.Since); len(cells) > 0 {
		o.Level = level(sum(cells), usual)
	}
	if areWellBeside(rest, hurt, o.Since) {
		o.Wide = false
		for _, p := range rest {
			p.Outage = 0
		}
	}
}

// areWellBeside compares each window with itself, so that calls from after an outage's end say nothing.
func areWellBeside(rest, hurt []*path, since hop.Window) bool {
	theirs, usual := summed(rest, since)
	if len(hurt) == 0 || len(theirs) == 0 {
		return false
	}
	victims, _ := summed(hurt, since)
	var evidence float64
	var meanwhile Count
	for _, c := range theirs {
		if victims = from(victims, c.At); len(victims) > 0 && victims[0].At == c.At && excess(victims[0].Count, usual) >= slight {
			evidence, meanwhile = evidence+favours(c.Count, usual, level(victims[0].Count, usual)), meanwhile.plus(c.Count)
		}
	}
	return evidence >= strong && isUsual(meanwhile, usual)
}
