package outage

import "slices"

// noteFacts records what a window adds to an outage that goes on.
func (j *judging) noteFacts(o *open) {
	members := j.members(o.ID)
	o.Unready = o.Unready || j.w.Unready || j.w.NoAddress
	o.Released = o.Released || slices.ContainsFunc(j.Paths, func(p path) bool { return p.Released >= o.Since && p.Released != 0 })
	for _, p := range members {
		j.noteServed(p)
	}
	_, calmEvidence := calm(o.Cells, o.Usual)
	o.Recovering = calmEvidence >= strong
	if o.Kind == Unrelayed {
		j.reviewExcuse(o, members[0])
	}
	last := o.Cells[len(o.Cells)-1]
	if last.At == j.w.At && last.Bad > 0 || o.Last == 0 {
		o.Last, o.After = j.w.At, j.Total
		j.notePorts(o, members)
		o.noteWorse()
		o.Isolated = j.w.At > o.Since && !j.w.Reaches && (j.w.Sends || o.Isolated)
	}
	switch {
	case !j.unwatched(o):
		o.UnwatchedSince = 0
	case o.UnwatchedSince == 0:
		o.UnwatchedSince = j.w.At
	}
	// What was last seen stands while calls are missing, so losing sight of an outage never makes it milder.
	if last.At == j.w.At || j.Total != j.before && !j.unwatched(o) {
		j.measure(o, members)
	}
	o.Sure = o.Sure || j.w.Finality != Open || j.kind > Refused || o.Dark || 2*recentBad(members) >= o.Recent
}

// isDark reports whether no call of this window got through to the ports at which an outage fails. Good calls then say
// nothing of it, unless the service has so many ports that they may each be used only once.
func (j *judging) isDark(o *open) bool {
	return len(o.Ports) > 0 && len(j.openPorts) <= maxPorts && !slices.ContainsFunc(o.Ports, func(port uint16) bool { return slices.Contains(j.w.OpenPorts, port) })
}

// notePorts follows a window with bad calls. It takes no port from strays.
func (j *judging) notePorts(o *open, members []*path) {
	last := o.Cells[len(o.Cells)-1]
	if o.Kind == FailedFlows && (len(o.Ports) == 0 || excess(last.Count, o.Usual) >= strong) {
		bad := map[uint16]int64{}
		for _, p := range members {
			c, _ := p.now(last.At)
			for _, port := range p.Ports {
				if bad[port] += c.Bad; c.Bad > 0 && bad[port]*strayPart >= last.Bad && len(o.Ports) < maxPorts {
					o.Ports = inserted(o.Ports, port)
				}
			}
		}
	}
	o.Dark = j.isDark(o)
}

// noteWorse dates a rise from a mild outage to one of over worseShare.
func (o *open) noteWorse() {
	const worseShare = 0.2
	n := len(o.Cells) - together
	if n < together {
		return
	}
	before := max(sum(o.Cells[:n]).share(), o.Usual)
	if before >= worseShare || o.Worse > o.Cells[0].At {
		return
	}
	if first, evidence := onset(o.Cells[n:], before); evidence >= conclusive && sum(o.Cells[n+first:]).share() >= worseShare {
		o.Worse = o.Cells[n+first].At
	}
}

func recentBad(members []*path) (bad int64) {
	for _, p := range members {
		bad += p.Recent.Bad
	}
	return bad
}

// measure counts an outage's latest stretch.
func (j *judging) measure(o *open, members []*path) {
	if o.Stretch[len(o.Stretch)-1].At != j.w.At {
		o.Stretch = with(o.Stretch, cell{At: j.w.At, Before: j.before})
	}
	for len(o.Stretch) > calmFor {
		calls := j.Total.minus(o.Stretch[1].Before).Calls
		if len(o.Stretch) <= maxCells && calls < stretchCalls && (len(o.Stretch) <= shortStretch || calls < fewestCalls) {
			break
		}
		o.Stretch = o.Stretch[1:]
	}
	calls, bad, recent := j.Total.minus(o.Stretch[0].Before).Calls, int64(0), make([]Count, len(members))
	for i, p := range members {
		cells := from(p.Cells, o.Stretch[0].At)
		recent[i] = sum(cells)
		bad += recent[i].Bad
		for _, c := range cells {
			calls += c.Calls - c.seen().Calls
		}
	}
	// Callers that back off from a dead port, beside a checker of another, don't make its outage milder.
	if j.isDark(o) && (Count{calls, bad}).share() < (Count{o.Recent, recentBad(members)}).share() {
		return
	}
	o.Recent = calls
	for i, p := range members {
		p.Recent = recent[i]
	}
}
