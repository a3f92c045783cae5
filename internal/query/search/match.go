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
	states [2][maxTypos + 1][2*maxTypos + 1]set
	same   [2*maxTypos + 1]set
}

// within returns the names whose letters from a position on are within so many edits of typed.
func (a *aligner) within(c *chunk, from int, typed []rune, edits int) set {
	const middle = maxTypos
	columns := c.columns[from:]
	last := len(typed) - len(columns) // The d at which both end.
	// With e edits made, d is at most e from zero, and those that are left must take it to last.
	band := func(e int) (low, high int) { return max(-e, last-edits+e), min(e, last+edits-e) }
	if low, high := band(edits); low > high {
		return set{}
	}
	// One word stands for all names until their letters differ.
	words, was, is := 1, &a.states[0], &a.states[1]
	for e := range edits + 1 {
		for d, high := band(e); d <= high; d++ {
			was[e][middle+d][0] = ^uint64(0) * uint64(min(1, max(0, d+1)))
		}
	}
	for p := range columns {
		column := &columns[p]
		if column.varying != 0 && words < c.words {
			words = c.words
			for e := range edits + 1 {
				for d, high := band(e); d <= high; d++ {
					fill(was[e][middle+d][:words], was[e][middle+d][0])
				}
			}
		}
		for d := max(-edits, -(edits-last)/2); d <= min(edits, (edits+last)/2); d++ {
			same := a.same[middle+d][:words]
			if i := p + d; i >= 0 && i < len(typed) && column.mayHave(typed[i]) {
				fill(same, ^uint64(0))
				column.keep(same, typed[i])
			} else {
				clear(same)
			}
		}
		var alive uint64
		for e := range edits + 1 {
			low, high := band(e - 1)
			for d, end := band(e); d <= end; d++ {
				next := is[e][middle+d][:words]
				for i := range next {
					next[i] = was[e][middle+d][i] & a.same[middle+d][i]
				}
				if low <= d && d <= high { // A wrong letter.
					add(next, &was[e-1][middle+d])
				}
				if low <= d+1 && d+1 <= high { // One that was not typed.
					add(next, &was[e-1][middle+d+1])
				}
				if low <= d-1 && d-1 <= high { // One too many.
					add(next, &is[e-1][middle+d-1])
				}
				for _, word := range next {
					alive |= word
				}
			}
		}
		if alive == 0 {
			return set{}
		}
		was, is = is, was
	}
	found, end := c.all(), &was[edits][middle+last]
	for i := range c.words {
		found[i] &= end[min(i, words-1)]
	}
	return found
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
