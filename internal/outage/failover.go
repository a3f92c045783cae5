package outage

// A caller that is moved to another way into a service leaves a silent path behind, whose own calls can never ease it.
// Good calls by a way that it already had say nothing: it may have backed off from the other, which it still needs.

// A caller has moved once a new way serves one call for each movedOneIn that it made in the old way's worst window, retries included.
const movedOneIn = 4

// caller returns a path without its way.
func (p Path) caller() Path { return Path{Caller: p.Caller, Region: p.Region} }

// servedByNewWays returns each caller's good calls of this window, by ways that had not served it before an outage.
func (j *judging) servedByNewWays(o *open) map[Path]int64 {
	served := map[Path]int64{}
	add := func(way *path, calls int64) {
		if way != nil && way.Through.First > o.Since && !way.isMachine() && way.Caller != Others {
			served[way.caller()] += calls
		}
	}
	for i := range j.Paths {
		p := &j.Paths[i]
		switch c, _ := p.now(j.w.At); {
		case p.Hurt != nil || c.Bad == c.Calls || c.share() >= criticalShare:
		case !p.Relay:
			add(p, c.Calls-c.Bad)
		case c.Relay != nil:
			for _, e := range c.Relay.Behind {
				add(find(j.through, e.Path), e.Calls)
			}
		}
	}
	return served
}

// movedCalls returns how many of those calls stand for a member's. They are none unless all who failed by it have moved.
func (p *path) movedCalls(served map[Path]int64) (calls int64) {
	most := map[Path]int64{}
	note := func(way Path, n int64) { most[way.caller()] = max(most[way.caller()], n) }
	for i := 0; p.Hurt != nil && i < len(p.Hurt.Behind); i++ {
		note(p.Hurt.Behind[i].Path, 1)
	}
	for _, c := range p.Cells {
		if !p.Relay {
			note(p.Path, c.Calls)
		}
		for i := 0; c.Relay != nil && c.Bad > 0 && i < len(c.Relay.Behind); i++ {
			note(c.Relay.Behind[i].Path, c.Relay.Behind[i].Calls)
		}
	}
	for caller, n := range most {
		if movedOneIn*served[caller] < n {
			return 0
		}
		calls += served[caller]
	}
	return calls
}
