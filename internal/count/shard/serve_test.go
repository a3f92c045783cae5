package shard

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A steppedEnv has the uptime and the contention that a test says.
type steppedEnv struct {
	platform.Env
	uptime    func() time.Duration
	contended bool
}

func (e steppedEnv) Uptime() time.Duration { return e.uptime() }
func (e steppedEnv) Contended() bool       { return e.contended }

func TestAStuckScanHoldsUpNoOtherKindOfReadAndNoneBeginsAfterItsAskerHasLeft(t *testing.T) {
	var uptime atomic.Int64
	c := newControl(t, 1, services)
	c.publish(0, 0)
	r := startReplica(steppedEnv{Env: openEnv(t), uptime: func() time.Duration { return time.Duration(uptime.Load()) }}, c, Config{Shards: 1})
	t.Cleanup(func() { r.onExecutor(r.Close) })
	stuck := make(chan struct{})
	serve := func(q Question, holds bool) chan error {
		outcome := make(chan error, 1)
		r.Serve(MethodRead, q.Append(nil, compat.Newest), func(_ []byte, err error) {
			if outcome <- err; holds {
				<-stuck
			}
		})
		return outcome
	}
	whole, callees, stops, windows := callersOf(Any, day, day+6), callersOf(Any, day, day+6), callersOf(proxyID, day, day+6), callersOf(Any, day, day+6)
	callees.Caller, stops.Kind = cart, Stops
	windows.Kind, windows.Records, windows.Step = Windows, collapse.AllRecords, 1
	if err := errors.Join(<-serve(whole, true), <-serve(callees, true)); err != nil {
		t.Error(err)
	}
	late := []chan error{serve(whole, false), serve(callees, false)}
	for _, q := range []Question{windows, stops, callersOf(checkout, day, day+6)} {
		if err := <-serve(q, false); err != nil {
			t.Errorf("a read of kind %d: %v", q.Kind, err)
		}
	}
	reads := r.Stats().Reads
	uptime.Add(int64(whole.Timeout()))
	close(stuck)
	for _, outcome := range late {
		if err := <-outcome; !errors.Is(err, replica.ErrUnavailable) || r.Stats().Reads != reads {
			t.Errorf("a read that nobody waits for gave %v", err)
		}
	}
}

func TestScansForOtherNodesLeaveMostOfAContendedCore(t *testing.T) {
	const work, length = 100 * time.Millisecond, time.Minute
	for _, c := range []struct {
		lane        lane
		contended   bool
		least, most float64
	}{{scanLane, false, 0.95, 1.05}, {scanLane, true, 0.45, 0.55}, {wholeLane, true, 0.2, 0.3}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			config := Config{Env: steppedEnv{uptime: func() time.Duration { return time.Since(began) }, contended: c.contended}, Serving: NewTurns(4)}
			var worked atomic.Int64
			var shards sync.WaitGroup
			for range 3 {
				shards.Go(func() {
					for m := (&Machine{config: config}); time.Since(began) < length; {
						if end, begun := m.beginServing(c.lane, time.Since(began)); begun {
							time.Sleep(work)
							worked.Add(int64(work))
							end()
						}
					}
				})
			}
			shards.Wait()
			time.Sleep(length)
			if share := float64(worked.Load()) / float64(length); share < c.least || share > c.most {
				t.Errorf("%+v: three shards took %.2f of a core", c, share)
			}
		})
	}
}

func TestTheCalleesOfAFewCallersAreFoundWithoutScanningAFile(t *testing.T) {
	const side = 400
	s, all := newScenario(t, Config{}), flows{}
	for n := range hop.ServiceID(side * side) {
		all[direct(services+n/side, services+n%side)] = int64(1 + n*n%1000)
	}
	s.count(day+3, all)
	s.advance(day+12, day+12)
	disk, q := s.world.Node("a").Disk, callersOf(Any, day, day+12)
	q.Callers = collapse.NewGroup(services+7, services+300)
	s.read(q)
	before := disk.Reads()
	q.Callers = collapse.NewGroup(services+8, services+301)
	if part := s.read(q); len(part.Edges) != 2*side || disk.Reads()-before > 2 {
		t.Errorf("%d edges took %d reads of the disk", len(part.Edges), disk.Reads()-before)
	}
}
