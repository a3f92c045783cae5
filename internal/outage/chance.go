package outage

import (
	"math"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Evidence is the natural logarithm of a likelihood ratio. Chance gives evidence e about once in exp(e) tries.
const (
	// conclusive evidence opens an outage. A fleet of 300,000 paths has some 10^8 tries in an hour.
	conclusive = 20
	// strong evidence is enough where an outage is open already, which leaves few tries.
	strong = 9
	// slight evidence only chooses between two times.
	slight = 3
)

const (
	// A usual share of bad calls is held between these, so that one bad call is never conclusive, and no outage becomes usual.
	minUsual, maxUsual = 0.001, 0.02
	// An outage has at least minRise times the usual share. Calls that have over breakEven times are more like that than like usual ones.
	minRise, breakEven = 2.5, 1.64
	// maxLevel bounds an outage's expected share, so that one good call is never strong evidence of its end.
	maxLevel = 0.9
	// levelFrom is how many of the latest bad calls give an outage's present share.
	levelFrom = 20
	// calmFor is how many windows a recovery must have lasted.
	calmFor = 3
)

// A cell has the calls of one window.
type cell struct {
	_  struct{} `cbor:",toarray"`
	At hop.Window
	Count
	// Before has all of the signal's calls in earlier windows.
	Before Count
	// Elsewhere has the path's good calls since its cell before, that were to other ports than its outage's. They are only counted.
	Elsewhere int64
	Ports     []failures
	Relay     *relayed
}

// relayed has the calls that went into a middlebox in a window.
type relayed struct {
	Behind []Entry
	// Erred has the paths behind it with more logged errors than usual, if some of the relay's calls went wrong.
	Erred []Path `cbor:",omitempty"`
	// Silent means that none was attempted. The cell then counts them all as bad, or has one good call for a pooled caller, and no answer does.
	Silent bool
}

// seen returns the calls whose outcome was seen.
func (c cell) seen() Count {
	if c.Relay != nil && c.Relay.Silent {
		return Count{}
	}
	return c.Count
}

func sum(cells []cell) (c Count) {
	for i := range cells {
		c = c.plus(cells[i].Count)
	}
	return c
}

// from returns the cells of window w and later.
func from(cells []cell, w hop.Window) []cell {
	for len(cells) > 0 && cells[0].At < w {
		cells = cells[1:]
	}
	return cells
}

// with returns cells and one more. States share their slices, so it never writes to one.
func with[T any](cells []T, c T) []T { return append(cells[:len(cells):len(cells)], c) }

// usualShare returns about the highest share that some calls are no conclusive evidence against, so that a lucky start does not make a path look flawless.
func usualShare(c Count) float64 {
	bad := float64(c.Bad)
	return min(max((bad+math.Sqrt(2*conclusive*bad)+conclusive)/float64(max(c.Calls, 1)), minUsual), maxUsual)
}

// likelyShare returns the usual share that some calls make likeliest.
func likelyShare(c Count) float64 { return min((float64(c.Bad)+0.5)/float64(c.Calls+1), maxUsual) }

// favours returns the evidence that calls have the share p rather than q.
func favours(c Count, p, q float64) float64 {
	e := float64(c.Bad) * math.Log(p/q)
	if good := c.Calls - c.Bad; good > 0 {
		e += float64(good) * math.Log((1-p)/(1-q))
	}
	return e
}

// excess returns the evidence that calls are of an outage.
func excess(c Count, usual float64) float64 {
	if c.share() < minRise*usual {
		return 0
	}
	return favours(c, c.share(), usual)
}

// isUsual is stricter than having no excess, so that an outage near the least rise does not come and go.
func isUsual(c Count, usual float64) bool {
	return c.share() <= breakEven*usual || favours(c, c.share(), usual) < slight
}

func level(c Count, usual float64) float64 { return min(max(c.share(), minRise*usual), maxLevel) }

// onset returns the cell from which the rest are most like an outage, and the evidence for that.
func onset(cells []cell, usual float64) (first int, evidence float64) {
	var rest Count
	for i := len(cells) - 1; i >= 0; i-- {
		if rest = rest.plus(cells[i].Count); cells[i].Bad > 0 {
			if e := excess(rest, usual); e > evidence {
				first, evidence = i, e
			}
		}
	}
	return first, evidence
}

// suspect returns the cells since the last at which the calls so far were more like usual ones than like an outage.
func suspect(cells []cell, usual float64) []cell {
	first, run := 0, Count{}
	for i := range cells {
		if run = run.plus(cells[i].Count); run.share() <= breakEven*usual {
			first, run = i+1, Count{}
		}
	}
	return cells[first:]
}

// levelBefore returns the share of an outage just before its cell i.
func levelBefore(cells []cell, i int, usual float64) float64 {
	var c Count
	for ; i > 0 && c.Bad < levelFrom; i-- {
		c = c.plus(cells[i-1].Count)
	}
	return level(c, usual)
}

// calmest returns the cell from which the rest of an outage's are most like usual calls, and the evidence for
// that against the share that levelAt gives. The first cell is always the outage's. It returns len(cells) for none.
func calmest(cells []cell, usual float64, levelAt func(int) float64) (first int, evidence float64) {
	first = len(cells)
	var rest Count
	if all := sum(cells); all.Bad == all.Calls { // Logarithms are dear, and victims many.
		return first, 0
	}
	for i := len(cells) - 1; i > 0 && excess(cells[i].Count, usual) < strong; i-- {
		if rest = rest.plus(cells[i].Count); cells[i].Bad < cells[i].Calls && isUsual(rest, usual) {
			if e := favours(rest, usual, levelAt(i)); e > evidence {
				first, evidence = i, e
			}
		}
	}
	return first, evidence
}

// calm is calmest against the outage's latest share.
func calm(cells []cell, usual float64) (first int, evidence float64) {
	// Boundaries compare only at one share, so the first pass just finds that.
	if first, evidence = calmest(cells, usual, func(i int) float64 { return levelBefore(cells, i, usual) }); evidence == 0 {
		return first, 0
	}
	latest := min(levelBefore(cells, first, usual), level(sum(cells[:first]), usual)) // A lull is likeliest to follow a chance peak.
	return calmest(cells, usual, func(int) float64 { return latest })
}

// recovery returns the first cell after an outage, if the cells up to window now show that it has ended.
func recovery(cells []cell, usual, enough float64, now hop.Window) (first int, ok bool) {
	if len(cells) == 0 || cells[len(cells)-1].At != now {
		return 0, false
	}
	first, evidence := calm(cells, usual)
	return first, evidence >= enough && now-cells[first].At >= calmFor-1
}
