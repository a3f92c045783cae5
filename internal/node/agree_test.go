package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// warns reports whether a node's status has a warning.
func (j *jobs) warns(m *member, code api.WarningCode) bool {
	var s *api.Status
	query.New(query.Config{Node: m.node, Host: m.node.Host(), Now: j.Now}).Status(func(got *api.Status, _ *api.Error) { s = got })
	j.RunUntil(time.Minute, func() bool { return s != nil })
	return slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Code == code })
}

func TestANodeThatMissedALowerBudgetKeepsNoMoreThanTheOthers(t *testing.T) {
	j := newJobsOn(t, 3, 4<<20) // Its log then reaches back, so no snapshot brings it up to date.
	j.Run(10 * time.Second)
	set := func(name, value string) {
		if _, refusal := j.set(j.members[0].node, api.SettingChange{Name: name, Value: value, Yes: true}); refusal != nil {
			t.Fatal(refusal)
		}
		j.Run(5 * time.Second)
	}
	set("retention", "30d")
	for h := range 20 {
		j.play(h)
	}
	j.Run(2 * time.Minute)
	j.members[2].Crash()
	j.Run(10 * time.Second)
	set("history-budget", "2kB")
	set("history-budget", "20GB")
	j.boot(j.members[2])
	j.Run(30 * time.Second)
	deleted := false
	for i := range 2 {
		var parts []shard.Part
		for k, m := range j.members {
			m.node.ReadShard(i, shard.Question{Kind: shard.Inventory, Caller: shard.Any, Callee: shard.Any}, func(p shard.Part, _ error) { parts = append(parts, p) })
			j.RunUntil(time.Minute, func() bool { return len(parts) > k })
			if got, want := parts[k], parts[0]; got.HistoryStart != want.HistoryStart || got.OverBudget != want.OverBudget || len(got.Hours) != len(want.Hours) {
				t.Errorf("shard %d has %d hours from %v on node %d, and %d from %v on node 0", i, len(got.Hours), got.HistoryStart, k, len(want.Hours), want.HistoryStart)
			}
		}
		deleted = deleted || parts[0].HistoryStart > hop.At(j.hour(0)).Window()
	}
	if !deleted {
		t.Error("nothing was deleted")
	}
}

func TestWithoutAMajorityStatusSaysThatIngestIsRefusing(t *testing.T) {
	j := newJobs(t, 3)
	survivor := j.members[0]
	j.Run(10 * time.Second)
	for _, step := range []struct {
		what     string
		fault    func()
		refusing bool
	}{
		{"one node is down", j.members[2].Crash, false},
		{"two are", j.members[1].Crash, true},
		{"the last has restarted", func() { survivor.Crash(); j.boot(survivor) }, true},
		{"all are back", func() { j.boot(j.members[1]); j.boot(j.members[2]) }, false},
	} {
		step.fault()
		if j.Run(20 * time.Second); j.warns(survivor, api.WarnIngestRefusing) != step.refusing {
			t.Errorf("when %s, the warning is not %v", step.what, step.refusing)
		}
	}
}

func TestStatusHasANewNoticeForFiveMinutesHoweverOldItsWindows(t *testing.T) {
	slowtest.SkipIfShort(t)
	j := newJobs(t, 1)
	j.Run(10 * time.Second)
	j.play(0)
	j.play(1)
	j.Run(time.Minute)
	if j.warns(j.members[0], api.WarningCode(control.LeaseTooLate)) {
		t.Fatal("it warns already")
	}
	j.sendLeases(api.LeaseRequest{Source: "scheduler", Events: []api.Event{
		{Kind: api.Acquire, Time: j.hour(1), Address: netip.MustParseAddr("10.0.0.9"), Workload: "w", Service: "cart"},
	}})
	j.Run(time.Minute)
	j.members[0].Crash()
	j.boot(j.members[0])
	if j.Run(3 * time.Minute); !j.warns(j.members[0], api.WarningCode(control.LeaseTooLate)) {
		t.Error("it does not warn")
	}
	if j.Run(90 * time.Second); j.warns(j.members[0], api.WarningCode(control.LeaseTooLate)) {
		t.Error("it still warns")
	}
}
