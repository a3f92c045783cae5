package main

// frontCourses gives the rejections that a final answer may list, each with the flows that got through to its target.
func (c *checker) frontCourses(a answer) map[rowName]course {
	q, all := a.Question, map[rowName]course{}
	for i, start := range a.all {
		for h, n := range c.window(start).failed.hops {
			if h.callee != c.front() {
				continue
			}
			name, meant := rowName{hop: hop{caller: h.caller, callee: h.callee}}, hop{caller: h.caller, callee: c.frontTarget(h.port)}
			if !q.wantsHop(h) && !q.wantsHop(meant) {
				continue
			}
			if meant.callee != h.callee {
				name.targets = meant.callee
			}
			if all[name].flows == nil {
				all[name] = newCourse(len(a.all))
				for j, other := range a.all {
					all[name].add(j, c.window(other).hops[meant], 0)
				}
			}
			all[name].add(i, n, n)
		}
	}
	return all
}

// checkFront holds a final answer's rows at the front to the recomputation.
func (c *checker) checkFront(a answer, rows []row, recent int) {
	courses := c.frontCourses(a)
	for _, got := range rows {
		s, rejected := courses[got.name()]
		if delete(courses, got.name()); !rejected {
			c.breach("fronts", a.entry, "%s is not due", describeFailing(got))
			continue
		}
		c.counts["failing pairs at the front"]++
		due, failing := s.row(got.name(), a.all, recent)
		ended := (&pairing{course: s}).hadOutage(got, a.all)
		switch {
		case ended:
			due.Since, due.Ended = got.Since, got.Ended
		case s.mayRiseAt(got.Since, due, a.all):
			due.Since = got.Since
		}
		due.Ongoing = got.Ongoing // failing-agrees holds that to the counts.
		if !failing && !ended || got.Uncertain || describeFailing(got) != describeFailing(due) {
			c.breach("fronts", a.entry, "%s, uncertain %v, is not %s, failing %v", describeFailing(got), got.Uncertain, describeFailing(due), failing)
		}
	}
	for name, s := range courses {
		if due, failing := s.row(name, a.all, recent); failing {
			c.breach("fronts", a.entry, "%s is missing", describeFailing(due))
		}
	}
}
