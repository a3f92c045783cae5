package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// freshFor is the promise: an older answer says that it is stale.
	freshFor = 5 * time.Second
	// labelBytes at the start of an answer have its labels.
	labelBytes = 512
)

// A goal is the share of some questions that must be answered within a time.
type goal struct {
	share  float64
	within time.Duration
}

var goals = map[string]goal{callersKind: {0.999, time.Second}, blastKind: {0.99, 2 * time.Second}}

// goalOf gives the other kinds a time to be reported by, and no share to meet.
func goalOf(kind string) goal { return cmp.Or(goals[kind], goal{within: 2 * time.Second}) }

// A sighting is what came of one request.
type sighting struct {
	status    int // Zero if no whole response came.
	took, age time.Duration
	kept      time.Duration // How long the node says that it had kept the answer.
	stale     bool
	// wrong says why the answer is, or is empty.
	wrong string
}

var labelsPattern = regexp.MustCompile(`"as_of":"([^"]+)","stale":(true|false)`)

// readLabels finds an answer's age as it arrived. A status has none.
func (s *sighting) readLabels(start []byte, arrived time.Time) {
	found := labelsPattern.FindSubmatch(start)
	if found == nil {
		return
	}
	asOf, _ := time.Parse(time.RFC3339Nano, string(found[1]))
	if s.age, s.stale = arrived.Sub(asOf), string(found[2]) == "true"; s.age > freshFor && !s.stale {
		s.wrong = fmt.Sprintf("it was %s old, and not stale", formatSeconds(s.age.Seconds()))
	}
}

// checkEdges looks for a confirmed caller that the fleet never had.
func (s *sighting) checkEdges(body []byte, isReal func(api.Edge) bool) {
	var a api.EdgesAnswer
	if err := json.Unmarshal(body, &a); err != nil {
		s.wrong = err.Error()
	}
	for _, e := range a.Edges {
		if e.Confirmed && !isReal(e) {
			s.wrong = fmt.Sprintf("it confirmed the false edge %s -> %s via %v", e.Caller, e.Callee, e.Via)
		}
	}
}

// Readings are what a crowd saw, by the kind of question.
type Readings map[string]*Reading

// A Reading sums up the requests of one kind.
type Reading struct {
	Asked int `json:"asked"`
	// Prompt counts the answers that came within the kind's time.
	Prompt int `json:"prompt"`
	Stale  int `json:"stale"`
	// Waits and Ages are those of the answers. An age runs from the answer's as_of until it arrived.
	Waits      fleet.Histogram `json:"waits"`
	Ages       fleet.Histogram `json:"ages"`
	Wrong      int             `json:"wrong,omitempty"`
	FirstWrong string          `json:"first_wrong,omitempty"`
}

func (all Readings) add(kind string, got sighting) {
	r := cmp.Or(all[kind], &Reading{})
	all[kind] = r
	if r.Asked++; got.status != http.StatusOK {
		return
	}
	r.Waits.Record(got.took)
	r.Ages.Record(got.age)
	if got.took <= goalOf(kind).within {
		r.Prompt++
	}
	if got.stale {
		r.Stale++
	}
	if got.wrong != "" {
		r.Wrong, r.FirstWrong = r.Wrong+1, cmp.Or(r.FirstWrong, got.wrong)
	}
}

// judge lists the wrong answers, and the goals that were missed.
func (all Readings) judge() (wrong, slow []string) {
	for _, kind := range slices.Sorted(maps.Keys(all)) {
		r, g := all[kind], goalOf(kind)
		if r.Wrong > 0 {
			wrong = append(wrong, fmt.Sprintf("%d answers about %s, of which the first: %s", r.Wrong, kind, r.FirstWrong))
		}
		if float64(r.Prompt) < g.share*float64(r.Asked) {
			slow = append(slow, fmt.Sprintf("%s: under %g%% in %v", kind, 100*g.share, g.within))
		}
	}
	return wrong, slow
}

func (all Readings) print(line linePrinter) {
	if len(all) > 0 {
		line("pages", "%6s %8s %7s %6s %9s %9s", "asked", "answered", "in time", "stale", "wait p99", "age p99")
	}
	for _, kind := range slices.Sorted(maps.Keys(all)) {
		r := all[kind]
		percent := func(n int) float64 { return 100 * ratio(float64(n), float64(r.Asked)) }
		line("  "+kind, "%6d %7.2f%% %6.2f%% %5.1f%% %9s %9s", r.Asked, percent(int(r.Waits.Count)), percent(r.Prompt), percent(r.Stale),
			formatSeconds(r.Waits.Quantile(0.99).Seconds()), formatSeconds(r.Ages.Quantile(0.99).Seconds()))
	}
}
