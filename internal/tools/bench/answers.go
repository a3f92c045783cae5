package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// A right answer comes within answerWithin, and has each caller whose flow and leases were acknowledged knownFor ago.
	answerWithin, knownFor = time.Second, 2 * time.Second
	// warnedWithin is how soon after a cut every answer must name the regions that it lacks.
	warnedWithin = 5 * time.Second
	// askedRange is the API's default.
	askedRange = 5 * time.Minute
)

// A Flaw is a reason why an answer is not right.
type Flaw string

// The flaws, gravest first.
const (
	FalseCaller   Flaw = "confirmed a false caller"
	Unwarned      Flaw = "hid a lost region"
	MissingCaller Flaw = "lacked a caller"
	Unanswered    Flaw = "failed"
	Slow          Flaw = "slow"
)

// callersAnswer is what is judged of an api.EdgesAnswer about one callee. Decoding no more saves the readers most of their CPU.
type callersAnswer struct {
	Partial bool
	Regions []regionReached
	Edges   []callerRow
	Relays  []callerRow
	// A caller that is only possible is listed, and unconfirmed, if it did go through that proxy.
	// Amid ghosts the list has megabytes, and few verdicts need it.
	Possible json.RawMessage `json:"possible_callers"`
}

// decode passes over the possible callers, if they are where a node puts them.
func (a *callersAnswer) decode(body []byte) error {
	head, rest, _ := bytes.Cut(body, []byte(`,"possible_callers":`))
	possible, _, cut := bytes.Cut(rest, []byte(`,"total_relays":`))
	if !cut {
		return json.Unmarshal(body, a)
	}
	a.Possible = possible
	return json.Unmarshal(slices.Concat(head, rest[len(possible):]), a)
}

// possible returns none if the list is malformed, so that the answer lacks them.
func (a *callersAnswer) possible() (rows []possibleRow) {
	if json.Unmarshal(a.Possible, &rows) != nil {
		return nil
	}
	return rows
}

type regionReached struct {
	Name    string
	Reached bool
}

type callerRow struct {
	Caller    string
	Confirmed bool
	LastKnown bool `json:"last_known"`
	Regions   []api.RegionFlows
}

type possibleRow struct{ Caller, Via string }

// An exchange is one question about the callers of a service, and what came of it.
type exchange struct {
	callee string
	// region gave the answer.
	region               int
	due, asked, answered time.Time
	answer               callersAnswer
	err                  error
}

// A verdict has an answer's gravest flaw, if any, and counts the true callers that it had to list.
type verdict struct {
	flaw                 Flaw
	detail               string
	callers, unconfirmed int
}

// truths are what a *fleet.Oracle knows.
type truths interface {
	Calls(caller, callee string, by time.Time) bool
	EachCaller(callee string, visit func(fleet.Caller, []fleet.Proof))
}

// A judge holds answers against what the fleet has done, and what the regions could know of that. A caller is a
// service in a region, so one region's flows don't make up for another's.
type judge struct {
	truths truths
	reach  *reachLog
}

// blame gives the verdict a flaw, unless it has a graver one.
func (v *verdict) blame(flaw Flaw, format string, args ...any) {
	if v.flaw == "" {
		v.flaw, v.detail = flaw, fmt.Sprintf(format, args...)
	}
}

func (j judge) judge(x *exchange) (v verdict) {
	if x.err != nil {
		v.blame(Unanswered, "%v", x.err)
		return v
	}
	confirmed := map[[2]string]bool{} // By name and region. It has each listed caller.
	for _, row := range slices.Concat(x.answer.Edges, x.answer.Relays) {
		if (row.Confirmed || row.LastKnown) && !j.truths.Calls(row.Caller, x.callee, x.answered) {
			v.blame(FalseCaller, "%s", row.Caller)
		}
		for _, in := range row.Regions {
			key := [2]string{row.Caller, in.Caller}
			confirmed[key] = confirmed[key] || row.Confirmed && !in.Unconfirmed
		}
	}
	for region, r := range fleet.Regions {
		named := x.answer.Partial && slices.Contains(x.answer.Regions, regionReached{Name: r.Name})
		if !named && j.reach.cutOff(x.region, region, x.asked.Add(-warnedWithin), x.answered) {
			v.blame(Unwarned, "%s", r.Name)
		}
	}
	j.judgeCallers(x, confirmed, &v)
	if took := x.answered.Sub(x.due); took > answerWithin {
		v.blame(Slow, "%v", took.Round(time.Millisecond))
	}
	return v
}

// owing returns a test of whether a proof from a region obliges the answer to list its caller.
func (j judge) owing(x *exchange) func(region int, p *fleet.Proof) bool {
	// knows says whether a region had to answer, and to have the leases of a second.
	var knows [len(fleet.Regions)][len(fleet.Regions)]bool
	by := x.asked.Add(-knownFor)
	for region := range knows {
		for other := range knows {
			knows[region][other] = j.reach.reaches(x.region, region, by, x.answered) && j.reach.reaches(region, other, by, x.answered)
		}
	}
	from := x.answered.Add(-askedRange).UnixNano()
	return func(region int, p *fleet.Proof) bool {
		return p.Known < by.UnixNano() && p.Time >= from && knows[region][p.LeasedIn]
	}
}

func (j judge) judgeCallers(x *exchange, confirmed map[[2]string]bool, v *verdict) {
	owes, possible := j.owing(x), sync.OnceValue(x.answer.possible)
	j.truths.EachCaller(x.callee, func(c fleet.Caller, proofs []fleet.Proof) {
		var owed *fleet.Proof // One with no proxy, if there is any.
		for i := range proofs {
			if p := &proofs[i]; owes(c.Region, p) && (owed == nil || owed.Proxy != "") {
				owed = p
			}
		}
		if owed == nil {
			return
		}
		key := [2]string{c.Name, fleet.Regions[c.Region].Name}
		if c.Name == api.Unattributed {
			key[1] = api.UnknownRegion
		}
		sure, listed := confirmed[key]
		if v.callers++; !sure {
			v.unconfirmed++
		}
		if listed = listed || owed.Proxy != "" && slices.Contains(possible(), possibleRow{c.Name, owed.Proxy}); !listed {
			v.blame(MissingCaller, "%s in %s, known for %v with a lease in %s; reached %v",
				c.Name, key[1], x.asked.Sub(time.Unix(0, owed.Known)).Round(time.Millisecond), fleet.Regions[owed.LeasedIn].Name, x.answer.reached())
		}
	})
}

func (a *callersAnswer) reached() (names []string) {
	for _, r := range a.Regions {
		if r.Reached {
			names = append(names, r.Name)
		}
	}
	return names
}

// A Score counts the verdicts on some answers.
type Score struct {
	Answers int          `json:"answers"`
	Right   int          `json:"right"`
	Flaws   map[Flaw]int `json:"flaws,omitempty"`
	// Callers counts the true callers that the answers had to list, and Unconfirmed those that they did not confirm.
	Callers     int `json:"callers"`
	Unconfirmed int `json:"unconfirmed"`
}

func (s *Score) add(v verdict) {
	s.Answers, s.Callers, s.Unconfirmed = s.Answers+1, s.Callers+v.callers, s.Unconfirmed+v.unconfirmed
	if v.flaw == "" {
		s.Right++
		return
	}
	if s.Flaws == nil {
		s.Flaws = map[Flaw]int{}
	}
	s.Flaws[v.flaw]++
}

// RightShare returns the share of the answers that were right.
func (s Score) RightShare() float64 { return ratio(float64(s.Right), float64(s.Answers)) }

func (s Score) String() string {
	text := fmt.Sprintf("%s of %d right", percent(s.RightShare()), s.Answers)
	for _, flaw := range []Flaw{FalseCaller, Unwarned, MissingCaller, Unanswered, Slow} {
		if n := s.Flaws[flaw]; n > 0 {
			text += fmt.Sprintf(", %d %s", n, flaw)
		}
	}
	return fmt.Sprintf("%s; %.2f%% of true callers unconfirmed", text, 100*ratio(float64(s.Unconfirmed), float64(s.Callers)))
}

// percent rounds a share down, so that it never reaches a goal by rounding.
func percent(share float64) string { return fmt.Sprintf("%.2f%%", float64(int(share*10_000))/100) }
