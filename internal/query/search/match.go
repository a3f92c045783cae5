package search

// containing returns the names that start with typed, and the others that contain it.
func (c *chunk) containing(typed []rune) (starting, others set) {
	rest := c.all()
	for at := 0; at+len(typed) <= len(c.columns) && rest != (set{}); at++ {
		columns, possible := c.columns[at:], true
		for i := 0; i < len(typed) && possible; i++ {
			possible = columns[i].mayHave(typed[i])
		}
		if !possible {
			continue
		}
		found := rest
		for i := 0; i < len(typed) && possible; i++ {
			possible = columns[i].keep(found[:c.words], typed[i])
		}
		into := &others
		if at == 0 {
			into = &starting
		}
		for i, word := range found[:c.words] {
			into[i] |= word
			rest[i] &^= word
		}
	}
	return starting, others
}

// An aligner runs the table of edit distances for all names of a chunk at once.
//
// After p letters of the names, state [e][maxTypos+d] has those that are within e edits
// of the first p+d letters of what was typed.
type aligner struct {
	states  [2]states
	was, is *states
	// same has, by d, the names whose next letter is the one that was typed there.
	same [2*maxTypos + 1]set

	edits int
	last  int // The d at which the names and what was typed both end.
	words int // One stands for all names until their letters differ.
}

type states [maxTypos + 1][2*maxTypos + 1]set

// band returns the d that are of use with e edits made: at most e from zero, and no further
// from the last than the edits that are left.
func (a *aligner) band(e int) (low, high int) {
	return max(-e, a.last-a.edits+e), min(e, a.last+a.edits-e)
}

// within returns the names whose letters from a position on are within so many edits of typed.
func (a *aligner) within(c *chunk, from int, typed []rune, edits int) set {
	columns := c.columns[from:]
	a.was, a.is, a.edits, a.last, a.words = &a.states[0], &a.states[1], edits, len(typed)-len(columns), 1
	if low, high := a.band(edits); low > high {
		return set{}
	}
	a.eachState(func(d int, names *set) { names[0] = ^uint64(0) * uint64(min(1, max(0, d+1))) })
	for p := range columns {
		if columns[p].varying != 0 && a.words < c.words {
			a.words = c.words
			a.eachState(func(_ int, names *set) { fill(names[:a.words], names[0]) })
		}
		a.compare(&columns[p], typed, p)
		if !a.advance() {
			return set{}
		}
	}
	found, end := c.all(), &a.was[edits][maxTypos+a.last]
	for i := range c.words {
		found[i] &= end[min(i, a.words-1)]
	}
	return found
}

func (a *aligner) eachState(change func(d int, names *set)) {
	for e := range a.edits + 1 {
		for d, high := a.band(e); d <= high; d++ {
			change(d, &a.was[e][maxTypos+d])
		}
	}
}

// compare sets same for the names' p'th letters.
func (a *aligner) compare(letters *column, typed []rune, p int) {
	for d := -(a.edits - a.last) / 2; d <= (a.edits+a.last)/2; d++ {
		same := a.same[maxTypos+d][:a.words]
		if i := p + d; i >= 0 && i < len(typed) && letters.mayHave(typed[i]) {
			fill(same, ^uint64(0))
			letters.keep(same, typed[i])
		} else {
			clear(same)
		}
	}
}

// advance takes the names' next letter, and reports whether any name is left.
func (a *aligner) advance() bool {
	var alive uint64
	for e := range a.edits + 1 {
		low, high := a.band(e - 1)
		for d, end := a.band(e); d <= end; d++ {
			at := maxTypos + d
			next := a.is[e][at][:a.words]
			for i := range next {
				next[i] = a.was[e][at][i] & a.same[at][i]
			}
			if low <= d && d <= high { // A wrong letter.
				add(next, &a.was[e-1][at])
			}
			if low <= d+1 && d+1 <= high { // One that was not typed.
				add(next, &a.was[e-1][at+1])
			}
			if low <= d-1 && d-1 <= high { // One too many.
				add(next, &a.is[e-1][at-1])
			}
			for _, word := range next {
				alive |= word
			}
		}
	}
	a.was, a.is = a.is, a.was
	return alive != 0
}

func fill(words []uint64, with uint64) {
	for i := range words {
		words[i] = with
	}
}

func add(words []uint64, more *set) {
	for i := range words {
		words[i] |= more[i]
	}
}
