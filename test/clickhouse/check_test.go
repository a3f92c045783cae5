package main

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/wire"
)

type row struct {
	window hop.Window
	hop    uint64
}

// ownerIn looks an address up in an edition as the SQL does.
func ownerIn(e edition) func(address uint32, t int64) uint64 {
	flat, stretches := map[uint64]service{}, map[uint32][]ownerInterval{}
	for i, key := range e.keys {
		flat[key] = e.values[i]
	}
	for _, s := range e.stretches {
		stretches[s.address] = append(stretches[s.address], s)
	}
	return func(address uint32, t int64) uint64 {
		if value, known := flat[uint64(address^flatBase)]; known && value < movedBit {
			return uint64(value)
		}
		for _, s := range stretches[address] {
			if s.from <= t && t < s.until {
				return uint64(s.now)
			}
		}
		return uint64(nobody)
	}
}

// countSmallFleet counts a redeploy without ClickHouse, with or without the leases that come after its flows.
func countSmallFleet(t *testing.T, lateLeases bool) (map[row]int64, map[service]string, fleet.Truth) {
	t.Helper()
	plan := &fleet.Plan{
		Shape: fleet.Kestrel(7).Scaled(0.01), Start: time.Unix(1_800_000_000, 0), Duration: 40 * time.Second,
		Rate: 2000, Batch: 100, MaxLate: fleet.MaxLateness, Canaries: true,
	}
	plan.Shape.FailedShare = 0.1
	plan.Schedule(0)
	world, err := fleet.NewWorld(plan.Shape)
	if err != nil {
		t.Fatal(err)
	}
	recording, l := fleet.NewRecording(world, plan), newLedger()
	events := append(recording.Census(), recording.Arrived(plan.End())...)
	if lateLeases {
		events = append(events, recording.Rest()...)
	}
	if err := l.add(events); err != nil {
		t.Fatal(err)
	}
	l.publish(plan.Start.UnixNano(), plan.End().UnixNano())
	owner := ownerIn(l.publish(plan.Start.UnixNano(), plan.End().UnixNano()))
	rows, truth := map[row]int64{}, fleet.Truth{}
	for k := range plan.Seconds() {
		truth.Add(recording.Batches(k, fleet.Whole, func(flows []wire.Flow) {
			for _, f := range flows {
				callee := owner(f.Dst[3], f.Time)
				key := callee<<calleeShift | owner(f.Src[3], f.Time)<<callerShift
				if callee >= uint64(firstMiddlebox) {
					key |= uint64(f.DstPort) << portShift
				}
				if f.Failed {
					key++
				}
				rows[row{hop.Time(f.Time).Window(), key}]++
			}
		}))
	}
	return rows, l.names, truth
}

func asText(rows map[row]int64) string {
	var text strings.Builder
	for r, flows := range rows {
		fmt.Fprintf(&text, "%d\t%d\t%d\n", r.window, r.hop, flows)
	}
	return text.String()
}

func TestCheckFindsOneWrongFlow(t *testing.T) {
	rows, names, truth := countSmallFleet(t, true)
	if err := check(asText(rows), names, truth); err != nil {
		t.Fatalf("the right rows: %v", err)
	}
	var busiest row
	for r, flows := range rows {
		if flows > rows[busiest] {
			busiest = r
		}
	}
	moveTo := func(to row) func(map[row]int64) {
		return func(rows map[row]int64) { rows[busiest]--; rows[to]++ }
	}
	for name, plant := range map[string]func(map[row]int64){
		"lost":              func(rows map[row]int64) { rows[busiest]-- },
		"counted twice":     func(rows map[row]int64) { rows[busiest]++ },
		"another caller":    moveTo(row{busiest.window, busiest.hop ^ 1<<callerShift}),
		"another callee":    moveTo(row{busiest.window, busiest.hop ^ 1<<calleeShift}),
		"another port":      moveTo(row{busiest.window, busiest.hop ^ 1<<portShift}),
		"another outcome":   moveTo(row{busiest.window, busiest.hop ^ 1}),
		"another window":    moveTo(row{busiest.window ^ 1, busiest.hop}),
		"an unknown window": func(rows map[row]int64) { rows[row{1, busiest.hop}]++ },
		"no rows":           func(rows map[row]int64) { clear(rows) },
	} {
		planted := maps.Clone(rows)
		if plant(planted); check(asText(planted), names, truth) == nil {
			t.Errorf("%s: the check passed", name)
		}
	}
	if check(asText(rows)+"Code: 241. Memory limit exceeded\n", names, truth) == nil {
		t.Error("the check passed a line that is not a row")
	}
}

func TestCheckFindsLeasesThatWereNeverApplied(t *testing.T) {
	rows, names, truth := countSmallFleet(t, false)
	if check(asText(rows), names, truth) == nil {
		t.Error("the check passed")
	}
}

func TestLedgerRefusesWhatClickHouseWouldGetWrong(t *testing.T) {
	if newLedger().add([]api.Event{{Kind: api.Acquire, Address: wire.Addr{0xfd00 << 16}.Netip()}}) == nil {
		t.Error("it took an IPv6 address")
	}
}
