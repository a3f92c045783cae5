package observe

import (
	"fmt"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

// Invariant: whatever the judge has left undone for a service is on record, and concerns no other service.

// A service keeps maxDoubts. Beyond that its oldest two become one.
const maxDoubts = 4

// A Doubt says that a service's callers were summed in some of the windows [From, To), or that a Bug kept those from being judged.
type Doubt struct {
	From, To hop.Window
	Bug      bool `cbor:",omitempty"`
}

// A Doubted is a service that has some, in order.
type Doubted struct {
	Name   Name
	Doubts []Doubt
}

// doubting returns a copy with a later doubt.
func (s *judged) doubting(d Doubt) *judged {
	all := slices.DeleteFunc(slices.Clone(s.Doubts), func(old Doubt) bool { return d.To-old.To > forgetAfter })
	if n := len(all) - 1; n >= 0 && all[n].Bug == d.Bug && all[n].To+history.Minute >= d.From {
		all[n].From, all[n].To = min(all[n].From, d.From), d.To
	} else if all = append(all, d); len(all) > maxDoubts {
		all[1].From, all[1].Bug = min(all[0].From, all[1].From), all[0].Bug || all[1].Bug
		all = all[1:]
	}
	s = s.with(s.State)
	s.Doubts = all
	return s
}

// hasSums reports whether some of an input's callers have been summed.
func (in *Input) hasSums() bool {
	_, found := sort.Find(len(in.parties), func(i int) int { return strings.Compare(outage.Others, in.parties[i].Service) })
	return found
}

func (s *share) isSummed() bool {
	for r := range s.rows.all {
		if r.signal != answered && s.in.parties[r.caller].Service == outage.Others {
			return true
		}
	}
	return false
}

// containsBugs is off in tests, whose assertions must stop them.
var containsBugs = !testing.Testing()

// contained returns the cause and the stack of a panic in some work, or "".
func contained(work func()) (bug string) {
	defer func() {
		if !containsBugs {
			return
		}
		if cause := recover(); cause != nil {
			bug = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
	}()
	work()
	return ""
}

// step is tryStep. A service that meets a bug stays as it was, so that its pages stand. After an hour of that it is begun anew.
func (t *stepping) step(s service, own *share) {
	ended := len(t.ended)
	bug := contained(func() { t.tryStep(s, own) })
	if bug == "" {
		return
	}
	missed := Doubt{From: own.in.At, To: own.in.End, Bug: true}
	if s.screen != nil {
		missed.From = t.deferred[s.from].in.At
	}
	stuck := s.doubting(missed)
	if last := &stuck.Doubts[len(stuck.Doubts)-1]; last.To-last.From > history.Hour {
		stuck.State, stuck.Trace = outage.Packed{}, outage.Trace{}
	}
	if own.hasCalls() {
		stuck.Last = own.in.End - 1
	}
	t.services, t.ended, t.bug = append(t.services, service{judged: stuck}), t.ended[:ended], fmt.Sprintf("%q: %s", s.Name.Service, bug)
}

// Bug returns one that the last step met, as its service, its cause and then lines of its stack, or "".
func (b *State) Bug() string { return b.bug }

// Report returns the outages that go on, and the doubts, each by service.
func (b *State) Report() (ongoing []outage.Record, doubted []Doubted) {
	if b == nil {
		return nil, nil
	}
	var packer outage.Packer
	var stuck []Name
	for _, s := range b.services {
		if s.State.Live != nil && contained(func() {
			own := packer.Unpack(&s.State).Ongoing()
			s.Trace.Explain(own)
			ongoing = s.appendRecords(ongoing, own, false)
		}) != "" {
			stuck = append(stuck, s.Name)
		}
	}
	more := nameFewer(ongoing, b.end)
	for _, name := range stuck {
		more[name] = Doubt{From: b.end - 1, To: b.end, Bug: true}
	}
	for _, s := range b.services {
		if d, has := more[s.Name]; has {
			s.judged = s.doubting(d)
		}
		if len(s.Doubts) > 0 {
			doubted = append(doubted, Doubted{s.Name, s.Doubts})
		}
	}
	return ongoing, doubted
}
