package flowlog

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/wire"
)

// overloadForAnHour offers a log 10 batches a tick, of which it can count 7, and then 5 until all are in. It returns the
// longest time that lay between the oldest batch that waited and the newest that was stored, and how long the last live one waited.
func overloadForAnHour(t *testing.T, tight, onCredit bool) (open, lastWait time.Duration) {
	const flows, size, hour = 100_000, 100_000 * flowBytes, int(time.Hour / tickEvery)
	var a admission
	var backlog, live []hop.Time
	var newest hop.Time
	for tick := range 4 * hour {
		now := at(0).Add(time.Duration(tick) * tickEvery)
		for range 10 - 5*min(1, tick/hour) {
			live = append(live, now)
		}
		for ; wire.KindAt(int64(live[0]), int64(now)) == wire.Backlog; live = live[1:] {
			backlog = append(backlog, live[0])
		}
		oldest := live[0]
		if len(backlog) > 0 {
			oldest = backlog[0]
		}
		_ = a.update(conditions{uncounted: max(0, a.uncounted-7*flows), clock: now, closed: oldest, tight: tight})
		if onCredit && now-oldest > hop.Time(time.Second) {
			a.noteHeld(oldest)
		}
		send := func(when hop.Time, room int) bool {
			if onCredit && room <= 0 || a.admit(size, &wire.Batch{Flows: flows, Earliest: int64(when), Latest: int64(when)}, onCredit) != nil {
				return false
			}
			newest = max(newest, when)
			return true
		}
		for len(backlog) > 0 && send(backlog[0], a.room().Backlog) {
			backlog = backlog[1:]
		}
		for len(live) > 0 && send(live[len(live)-1], a.room().Live) {
			live = live[:len(live)-1]
		}
		open, lastWait = max(open, time.Duration(newest-oldest)), time.Duration(now-newest)
	}
	if len(backlog) > 0 {
		t.Errorf("%d batches never got in", len(backlog))
	}
	return open, lastWait
}

func TestLiveFlowsOvertakeABacklogOnlyWhileThereIsMemoryForTheirWindows(t *testing.T) {
	for _, onCredit := range []bool{false, true} {
		if open, lastWait := overloadForAnHour(t, true, onCredit); open > 90*time.Second || lastWait > 0 {
			t.Errorf("on credit %v: %v of windows were open, and in the end live flows wait for %v", onCredit, open, lastWait)
		}
		if open, _ := overloadForAnHour(t, false, onCredit); open < 30*time.Minute {
			t.Errorf("on credit %v: with memory to spare, live flows went first for only %v", onCredit, open)
		}
	}
}

func TestALeaderWhoseMemoryIsTightGivesCreditToTheBacklogThatHoldsFinality(t *testing.T) {
	b := startBusyLog(t, 0)
	b.world.Run(time.Second)
	now, _ := b.Clock()
	roomWhileWaiting := func(used int64, earliest hop.Time) (room Room) {
		b.world.Node("a").SetMemory(platform.Memory{Used: used << 20, Limit: 3000 << 20})
		var w Waiting
		w.Add(0, earliest)
		for range 40 {
			b.world.Run(time.Second)
			room, _ = b.machine.Room(&w)
		}
		return room
	}
	old := now.Add(-10 * time.Minute)
	for _, c := range []struct {
		used     int64
		earliest hop.Time
		live     bool
	}{{1000, old, true}, {2400, old, false}, {2400, now, true}} {
		if room := roomWhileWaiting(c.used, c.earliest); (room.Live > 0) != c.live || room.Backlog <= 0 {
			t.Errorf("%+v: the room is %+v", c, room)
		}
	}
}

// heldSources returns a state whose sources each have so many batches, with a gap after each, of which none is final.
func heldSources(sources int, batches uint64) *state {
	s := newState(0, 1)
	s.Version = version
	for i := range sources {
		src := s.source(fmt.Append(nil, "probe-", i))
		r := src.run([]byte("run"))
		for n := range batches {
			r.store(&wire.Batch{Seq: 2*n + 1, Latest: int64(at(1))}, uint32(n)<<16, fate{verdict: saved}, progress.Span{}, 0)
		}
	}
	return s
}

func TestFinalityGivesBackTheMemoryOfHeldBatches(t *testing.T) {
	s := heldSources(2000, 1000)
	for _, src := range s.Sources {
		for seq := uint64(2); seq <= 2000; seq += 2 {
			src.Runs[0].store(&wire.Batch{Seq: seq, Latest: int64(at(1))}, 0, fate{verdict: saved}, progress.Span{}, 0)
		}
	}
	s.Final = at(10)
	s.forget(s.Final, 0)
	if r := s.Sources[0].Runs[0]; cap(r.Stored) > 10 || cap(r.Pages) > 30 {
		t.Errorf("a run with %d stretches and %d pages has room for %d and %d", len(r.Stored), len(r.Pages), cap(r.Stored), cap(r.Pages))
	}
}

func TestASnapshotIsNotEncodedInMemory(t *testing.T) {
	m := &Machine{state: heldSources(1000, 500)}
	want := codec.Append(nil, m.state)
	snapshot, written := m.Snapshot(), bytes.NewBuffer(make([]byte, 0, 2*len(want)))
	largest := &largestWrite{Buffer: written}
	if err := snapshot.Write(largest); err != nil || largest.bytes > len(want)/100 {
		t.Errorf("%d of %d bytes were written at once: %v", largest.bytes, len(want), err)
	}
	var read state
	if err := codec.Decode(written.Bytes(), &read); err != nil || !bytes.Equal(codec.Append(nil, &read), want) {
		t.Errorf("it does not read back: %v", err)
	}
}

type largestWrite struct {
	*bytes.Buffer
	bytes int
}

func (w *largestWrite) Write(data []byte) (int, error) {
	w.bytes = max(w.bytes, len(data))
	return w.Buffer.Write(data)
}

// Closing pauses while a log refuses, and only closing frees the memory for want of which it does.
func TestWindowsCloseBehindABacklogThatDrainsUnderOverload(t *testing.T) {
	for used, trails := range map[int64][2]time.Duration{1000: {5 * time.Minute, 11 * time.Minute}, 2400: {leastMemory, 3 * leastMemory}} {
		b := startBusyLog(t, 0)
		b.paused, b.view.Settings.OutagePause = true, 5*time.Minute
		b.world.Node("a").SetMemory(platform.Memory{Used: used << 20, Limit: 3000 << 20})
		b.world.Run(time.Second)
		l := b.machine.leader.Load()
		clock, _ := b.Clock()
		reached := clock.Add(-time.Hour)
		for second := range 1200 {
			reached = reached.Add(time.Second)
			var w Waiting
			w.Add(0, reached)
			b.machine.Room(&w)
			b.world.Run(time.Second)
			l.relief.unseen.Clock = clock.Add(time.Duration(second) * time.Second) // This log's clock stands still.
			l.relief.pass(l.relief.unseen.Clock.Add(time.Second))
		}
		if behind := time.Duration(reached - l.relief.spared(l.now())); behind < trails[0] || behind > trails[1] {
			t.Errorf("with %d MiB in use, windows may close to %v behind the backlog", used, behind)
		}
	}
}
