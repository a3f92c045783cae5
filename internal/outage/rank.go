package outage

import (
	"math"
	"strings"

	"github.com/leasemap/leasemap/internal/base/digraph"
)

const (
	// criticalShare of a service's calls must go wrong for a page.
	criticalShare = 0.05
	// An outage explains its victim's if that began from explainsBefore windows before it to explainsAfter windows after.
	explainsBefore, explainsAfter = 6, 90
)

// A Ranked is an ongoing outage, with what is worked out on asking.
type Ranked struct {
	Record
	// Root means that no other outage explains it.
	Critical, Root bool
}

// Pages reports whether somebody should be woken. A fresh outage's cause may take
// a window longer to show, and one that is recovering may be only slower than its cause.
func (r *Ranked) Pages() bool { return r.Critical && r.Root && !r.Fresh && !r.Recovering }

// Rank sets Critical and Root. Expected reports whether a victim's bad calls are known to be harmless.
func Rank(outages []Ranked, expected func(service string, v Victim) bool) {
	setCritical(outages, expected)
	all := make([]int, len(outages))
	for i := range all {
		all[i] = i
	}
	roots := digraph.Sinks(all, findCauses(outages, expected))
	for i := range outages {
		outages[i].Root = roots[i]
	}
}

// shares returns the parts of a service's latest calls that an outage made go wrong, and that don't count.
func (r *Ranked) shares(expected func(string, Victim) bool) (bad, exempt float64) {
	var counted, left Count
	for _, v := range r.Victims {
		if r.Excuse != NoExcuse || expected(r.Service, v) {
			left = left.plus(v.Recent)
		} else {
			counted = counted.plus(v.Recent)
		}
	}
	bad, all := float64(counted.Bad), float64(max(r.Recent, 1))
	if r.Recent < stretchCalls { // A few calls must have the share beyond chance.
		bad = max(0, bad-2*math.Sqrt(bad*(1-bad/all)))
	}
	return bad / all, float64(left.Calls) / all
}

// setCritical adds up the outages of one signal of a service, since each has only some of its callers.
func setCritical(outages []Ranked, expected func(string, Victim) bool) {
	type key struct {
		service, region string
		kind            Kind
	}
	keyOf := func(r *Ranked) key {
		if r.Kind == Unrelayed {
			return key{r.Service, r.Region, FailedFlows}
		}
		return key{r.Service, r.Region, r.Kind}
	}
	own, bad, exempt := make([]float64, len(outages)), map[key]float64{}, map[key]float64{}
	for i := range outages {
		var left float64
		own[i], left = outages[i].shares(expected)
		bad[keyOf(&outages[i])] += own[i]
		exempt[keyOf(&outages[i])] += left
	}
	largest := map[key]float64{}
	for i := range outages {
		largest[keyOf(&outages[i])] = max(largest[keyOf(&outages[i])], own[i])
	}
	for i := range outages {
		k := keyOf(&outages[i])
		least := criticalShare * (1 - exempt[k])
		// A small standing outage does not become critical beside one that is so by itself.
		outages[i].Critical = k.kind != ClosedPort && own[i] > 0 && bad[k] >= least && (own[i] >= least || largest[k] < least)
	}
}

// findCauses returns, for each outage, those that explain it.
func findCauses(outages []Ranked, expected func(string, Victim) bool) map[int][]int {
	causes, byService := map[int][]int{}, map[string][]int{}
	for i := range outages {
		byService[outages[i].Service] = append(byService[outages[i].Service], i)
	}
	link := func(cause, effect int) {
		lag := outages[effect].Since - outages[cause].Since
		if outages[cause].Critical && !outages[effect].Many && outages[cause].Service != outages[effect].Service && lag >= -explainsBefore && lag <= explainsAfter {
			causes[effect] = append(causes[effect], cause)
		}
	}
	for i := range outages {
		o := &outages[i]
		for _, v := range o.Victims {
			// A service that is ready gets nothing from a middlebox that is down, and is not the cause of that.
			if o.Kind == Unrelayed && !o.Unready {
				for _, cause := range outagesOf(byService, v.Via) {
					link(cause, i)
				}
				if !v.Behind {
					continue
				}
			}
			if v.Until == 0 && !expected(o.Service, v) {
				for _, effect := range byService[v.Caller] {
					link(i, effect)
				}
			}
		}
	}
	return causes
}

func outagesOf(byService map[string][]int, via string) (outages []int) {
	for middlebox := range strings.SplitSeq(via, "\n") {
		outages = append(outages, byService[middlebox]...)
	}
	return outages
}
