package control

import (
	"fmt"
	"math/rand/v2"
)

// A generated fleet has true tenancies, which two schedulers see blurred and late. A file names the machines that
// have the even addresses while no pod does, and the range around all of them.
const (
	fleetAddresses         = 6
	fleetStart, fleetEnd   = 1000, 1300
	greatestLag, greatBlur = 20, 4
	lasting                = 1 << 30
)

var fleetSources = []string{"east", "west", "file"}

// A tenancy is a pod's true stay, in seconds, and how its scheduler sees it.
type tenancy struct {
	source, service string
	address         byte
	from, until     int
	// The scheduler learns of each end after lag, and dates it to within blur.
	lag, blur [2]int
	// dated says that it knows the start exactly enough to order it, and lost that it never learns of the end for sure.
	dated, lost bool
}

// A sighting is what a source knows of a tenancy at some time.
type sighting struct {
	tenancy
	sure, possible [2]int
}

func generateFleet(rng *rand.Rand) (all []tenancy) {
	for address := range byte(fleetAddresses) {
		for from := fleetStart + 10 + rng.IntN(30); from < fleetEnd; {
			t := tenancy{
				source: fleetSources[rng.IntN(2)], service: fmt.Sprint("pod-", len(all)), address: address, from: from, until: from + 1 + rng.IntN(80),
				lag: [2]int{rng.IntN(greatestLag), rng.IntN(greatestLag)}, blur: [2]int{rng.IntN(greatBlur), rng.IntN(greatBlur)},
				dated: rng.IntN(8) > 0, lost: rng.IntN(8) == 0,
			}
			all, from = append(all, t), t.until+rng.IntN(2)*rng.IntN(40)
		}
	}
	return all
}

// seenAt returns false before the scheduler knows of the tenancy.
func (t tenancy) seenAt(now int) (sighting, bool) {
	s := sighting{t, [2]int{t.from + t.blur[0], lasting}, [2]int{t.from - t.blur[0], lasting}}
	if now >= t.until+t.lag[1] {
		if s.sure[1] = max(s.sure[0], t.until-t.blur[1]); !t.lost {
			s.possible[1] = max(s.sure[1], t.until+t.blur[1])
		}
	}
	return s, now >= t.from+t.lag[0]
}

// completeAt returns the progress that any source may state.
func completeAt(now int) int { return now - greatestLag - greatBlur }

func trueOwner(fleet []tenancy, address byte, second int) (service, source string) {
	for _, t := range fleet {
		if t.address == address && t.from <= second && second < t.until {
			return t.service, t.source
		}
	}
	if address%2 == 0 {
		return fmt.Sprint("machine-", address), "file"
	}
	return "office", "file"
}
