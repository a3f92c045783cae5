package main

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// finalHops does not add rows up, because a final window must be merged already.
const finalHops = "SELECT window, hop, flows FROM hops"

// check compares the rows of finalHops with the truth, by the digest that judges a cluster's hops.
func check(rows string, names map[service]string, truth fleet.Truth) error {
	got := fleet.Truth{}
	for line := range strings.Lines(rows) {
		window, h, err := parseHop(line, names)
		if err != nil {
			return err
		}
		got.Add(fleet.Truth{window: fleet.DigestOf([]api.Hop{h}, nil, nil)})
	}
	windows := slices.AppendSeq(slices.Collect(maps.Keys(truth)), maps.Keys(got))
	slices.Sort(windows)
	for _, w := range windows {
		if have, want := got[w].Hops, truth[w].Hops; have != want {
			return fmt.Errorf("the hops of window %s differ from the truth: they have %d flows, and it has %d",
				w.Start().UTC().Format(time.TimeOnly), have.Flows, want.Flows)
		}
	}
	return nil
}

func parseHop(line string, names map[service]string) (hop.Window, api.Hop, error) {
	fields := strings.Fields(line)
	var numbers [3]int64
	if len(fields) != len(numbers) {
		return 0, api.Hop{}, fmt.Errorf("the row %q is not a hop", line)
	}
	for i, field := range fields {
		n, err := strconv.ParseInt(field, 10, 64)
		if err != nil || n < 0 {
			return 0, api.Hop{}, fmt.Errorf("the row %q has a field that is not a count", line)
		}
		numbers[i] = n
	}
	window, packed, flows := numbers[0], numbers[1], numbers[2]
	return hop.Window(window), api.Hop{
		Caller: names[service(packed>>callerShift)&varies], Callee: names[service(packed>>calleeShift)],
		Port: uint16(packed >> portShift), Flows: flows, Failed: flows * (packed & 1),
	}, nil
}
