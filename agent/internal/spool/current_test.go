package spool

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestACopyIsRefusedJustIfTheClusterHasABatchThatItLacks(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	open := func(dir string) *Spool {
		s, err := Open(dir, "agent", "", new(Checkpoint))
		rig.Check(t, err)
		return s
	}
	// The cluster's last batch may be any of these: none, one from before the directory was emptied, or one of its own.
	made, copies := []api.BatchName{{}, {Run: NewRun(time.Unix(1, 0)), Seq: 99}}, map[int]string{}
	var name api.BatchName
	for step := range uint64(20) {
		if name.Seq++; step == 0 || random.IntN(3) == 0 {
			name = api.BatchName{Run: NewRun(time.Unix(int64(2+step), 0)), Seq: 1}
		}
		s := open(dir)
		rig.Check(t, s.Add(new(Checkpoint), new(wire.Encoder).Append(nil, wire.Header{Source: s.Source, Run: name.Run, Seq: name.Seq}, nil)))
		for n := s.first; n < s.next-1 && random.IntN(2) == 0; n++ {
			rig.Check(t, os.Remove(s.path(n)))
		}
		copies[len(made)] = t.TempDir()
		rig.Check(t, os.CopyFS(copies[len(made)], os.DirFS(dir)))
		made = append(made, name)
	}
	for newest, dir := range copies {
		s := open(dir)
		for i, last := range made {
			if err := s.checkAgainst(last); (err != nil) != (i > newest) {
				t.Errorf("the copy ends with batch %d, and the cluster with %d: %v", newest, i, err)
			}
		}
	}
}

func TestACopyIsRefusedThoughTheClockWasSetBack(t *testing.T) {
	s, err := Open(t.TempDir(), "agent", "", new(Checkpoint))
	rig.Check(t, err)
	rig.Check(t, s.Add(new(Checkpoint), new(wire.Encoder).Append(nil, wire.Header{Source: s.Source, Run: s.NextRun(time.Unix(100, 0)), Seq: 1}, nil)))
	s, err = Open(s.dir, "agent", "", new(Checkpoint))
	rig.Check(t, err)
	if s.checkAgainst(api.BatchName{Run: s.NextRun(time.Unix(60, 0)), Seq: 1}) == nil {
		t.Error("a copy from before the second run passes")
	}
}
