package diskcheck

import (
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A survey asks every witness how far it has come, and once all have answered, asks again. One
// round would miss an entry that a follower took after it had answered, and the leader lost
// before it did.
type survey struct {
	round   int
	reports map[roster.StoreID]report
}

const surveyRounds = 2

// A report is a witness's last answer in a survey.
type report struct {
	round     int
	positions []store.Progress
	vouched   uint64
}

func newSurvey() survey { return survey{1, map[roster.StoreID]report{}} }

func (p *protocol) resetSurvey() {
	p.env.forget()
	p.survey = newSurvey()
}

// due returns the witnesses that must answer for themselves.
func (p *protocol) due() []roster.StoreID {
	excused := p.excused()
	return slices.DeleteFunc(p.env.witnesses(), func(w roster.StoreID) bool { return w == excused || p.skipped[w] })
}

// awaited returns the witnesses that have yet to answer in a round.
func (p *protocol) awaited(round int) []roster.StoreID {
	return slices.DeleteFunc(p.due(), func(w roster.StoreID) bool { return p.survey.reports[w].round >= round })
}

// runSurvey goes on with the survey, and reports whether it is complete.
func (p *protocol) runSurvey() bool {
	if p.survey.round > 1 && len(p.awaited(1)) > 0 {
		p.resetSurvey() // There is a new witness, or one has lost its excuse.
	}
	for ; ; p.survey.round++ {
		awaited := p.awaited(p.survey.round)
		for _, w := range awaited {
			p.env.ask(w, Question{p.survey.round, p.claim()})
		}
		if len(awaited) > 0 || p.survey.round == surveyRounds {
			return len(awaited) == 0
		}
	}
}

// furthest returns the highest term and log that the survey has found in a group.
func (p *protocol) furthest(g roster.GroupID) (term uint64, last store.Position) {
	var found []store.Progress
	for _, w := range p.due() {
		found = append(found, p.survey.reports[w].positions...)
	}
	if p.excused() != 0 {
		found = append(found, p.record.Fence.Floors...)
	}
	for _, at := range found {
		if at.Group == g {
			term, last = max(term, at.Term), slices.MaxFunc([]store.Position{last, at.Last}, store.Position.Compare)
		}
	}
	return term, last
}

// pass ends the check of the disk.
func (p *protocol) pass() {
	p.passed, p.terms = true, map[roster.GroupID]uint64{}
	for _, g := range p.env.groups() {
		term, last := p.furthest(g)
		if p.terms[g] = term; p.env.last(g).Less(last) {
			p.floors[g] = last
		}
	}
	if p.out != 0 && p.excused() == 0 {
		p.startLifting()
		for w := range p.skipped {
			p.withdrawn[w] = true
		}
	}
	p.resetSurvey()
}

// tendFloors repeats the survey while a replica is below its floor, which may have been set by
// entries that were never committed and have since been lost.
func (p *protocol) tendFloors() {
	if len(p.floors) > 0 && p.runSurvey() {
		for g, floor := range p.floors {
			if _, last := p.furthest(g); last.Less(floor) {
				p.floors[g] = last
			}
		}
		p.resetSurvey()
	}
	for g, floor := range p.floors {
		if !p.env.last(g).Less(floor) {
			if delete(p.floors, g); len(p.floors) == 0 {
				p.resetSurvey()
			}
		}
	}
}
