package observe

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

func TestSourcesHaveEndedOnlyIfThatIsOnRecord(t *testing.T) {
	end := (first + 10).Start()
	probed := []control.Span{{From: first.Start(), To: end}}
	restored := control.Notices{{Code: control.Restored, From: end, To: (first + 12).Start()}}
	for name, c := range map[string]struct {
		view        control.View
		ended, logs bool
	}{
		"the last probe has ended":        {control.View{WatchedSpans: probed, Fleet: control.Report{Newest: end - 1}}, true, false},
		"a log is read all the same":      {control.View{WatchedSpans: probed, Fleet: control.Report{Newest: end - 1, Sources: 1}}, true, true},
		"only a log was ever read":        {control.View{Fleet: control.Report{Newest: end - 1, Sources: 1}}, false, true},
		"its reader has ended":            {control.View{Fleet: control.Report{Newest: end - 1}}, true, false},
		"no probe has come since restore": {control.View{WatchedSpans: probed, Notices: restored}, false, true},
		"one has come later":              {control.View{WatchedSpans: probed, Notices: restored, Fleet: control.Report{Newest: (first + 30).Start(), Sources: 1}}, false, true},
	} {
		f := newFleet(t, 2, 1)
		c.view.WatchingFrom, c.view.Fleet.HoldAll = hop.Forever, hop.Forever
		if w := newFacts(&c.view, f.table, f.table.Names(), first+20, first+21).watch(first+20, false, outage.Open); w.Ended != c.ended || w.Logs != c.logs {
			t.Errorf("%s: the watch is %+v", name, w)
		}
	}
}

func TestAProbeThatIsPassedOverIsMissingFromOpenWindows(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.view.Fleet = control.Report{Abandoned: 1, HoldAll: hop.Forever}
	f.view.Notices = control.Notices{{Code: control.SourcesSilent, From: first.Start(), To: (first + 40).Start()}}
	if got := f.input(t, first+40, outage.Open).watch.Missing; len(got) != 1 || got[0] != first {
		t.Errorf("sources are missing from %v", got)
	}
}

func TestEachSilentProbeIsMissingFromItsOwnStart(t *testing.T) {
	f := newFleet(t, 3, 1)
	stuck := api.Source{Progress: (first + 250).Start().UTC(), Stated: true, IdleSeconds: 30}
	f.view.Fleet = control.Report{Abandoned: 2, HoldAll: hop.Forever, Behind: []api.Source{stuck}}
	for at := first; at < first+240; at++ {
		for _, since := range []hop.Window{first, first + 200} {
			if at >= since {
				f.view.Notices = f.view.Notices.With(control.NewSilence(since.Start(), control.Span{From: at.Start(), To: at.End()}))
			}
		}
	}
	facts := newFacts(&f.view, f.table, f.table.Names(), first, first+300)
	if got := facts.watch(first+220, true, outage.Final).Missing; !slices.Equal(got, []hop.Window{first, first + 200}) || len(f.view.Notices) != 2 {
		t.Errorf("in a final window, sources are missing from %v, by %v", got, f.view.Notices)
	}
	if got := facts.watch(first+253, true, outage.Open); !slices.Equal(got.Missing, []hop.Window{first, first + 200}) || !slices.Contains(got.Silent, first+251) {
		t.Errorf("an open window has %+v", got)
	}
}

func TestAProbeThatLosesFlowsIsNotSilent(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.view.Notices = control.Notices{{Code: control.FlowsLost, Source: "probe", From: first.Start(), To: (first + 40).Start()}}
	if w := f.input(t, first+5, outage.Final).watch; len(w.Missing) != 1 || len(w.Silent) > 0 {
		t.Errorf("the watch is %+v", w)
	}
}

func TestNoWindowIsJudgedAsFinalWhileItsLeasesCannotBeRead(t *testing.T) {
	f, disk := newFleet(t, 3, 1), sim.NewDisk()
	f.table = lease.NewTable(disk, "leases")
	held := api.Event{Kind: api.Acquire, Time: (first - 10).Start().UTC(), Prefix: netip.MustParsePrefix("10.9.0.0/24"), Workload: "partner", Service: "partner"}
	released := api.Event{Kind: api.Release, Time: (first + 10).Start().UTC(), Prefix: held.Prefix, Workload: held.Workload}
	batch, err := f.table.PrepareRequest(&api.LeaseRequest{Source: "site", Events: []api.Event{held, released}})
	if err != nil {
		t.Fatal(err)
	}
	if _, refusal := f.table.Apply(1, batch, 0); refusal != nil {
		t.Fatal(refusal)
	}
	f.table.Archive((first + 100).Start(), 1)
	for write := f.table.NextWrite(); write != nil; write = f.table.NextWrite() {
		if err := write.Run(); err != nil {
			t.Fatal(err)
		}
		write.Finish()
	}
	files, _ := disk.List("leases")
	move := func(from, to string) {
		for _, name := range files {
			if err := disk.Rename("leases/"+name+from, "leases/"+name+to); err != nil {
				t.Fatal(err)
			}
		}
	}
	f.view.SettledBefore, f.view.FinalBefore = first.End(), first.End()
	move("", ".away")
	Read(f, func(run func()) { run() }, first, first+1, func(r Reading, err error) {
		if err != nil || r.Inputs[0].Finality != outage.Settled {
			t.Errorf("without %v, it has %+v: %v", files, r.Inputs[0].Finality, err)
		}
	})
	move(".away", "")
	f.input(t, first, outage.Final)
}
