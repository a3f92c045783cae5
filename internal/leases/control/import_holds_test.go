package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func importOf(name string, first, last int) api.ImportRequest {
	return api.ImportRequest{Source: api.ImportPrefix + name, Feed: "f", HoldAt: at(first), Imports: []api.Import{
		{Name: name, Digest: name, Feed: "f", Flows: 1, From: at(first), First: at(first), Last: at(last), To: at(last)},
	}}
}

func (s *scenario) submitImport(r api.ImportRequest, finish bool) {
	s.Helper()
	r.Finish = finish
	if refusal := DecodeSourceResult(s.commit(EncodeImport(&r))); refusal != nil {
		s.Fatal(refusal)
	}
}

func TestAnOpenImportHoldsBothWatermarksUntilItEnds(t *testing.T) {
	s := newScenario(t)
	s.states("a", 300)
	s.submitImport(importOf("x", 105, 200), false)
	s.submitImport(importOf("y", 505, 600), false)
	s.states("a", 900)
	s.probes(0, 1, 900)
	s.run(4000)
	s.want(300, 100)
	s.submitImport(importOf("x", 105, 200), true)
	s.want(500, 500)
	s.wantNotices()
	s.change(api.Retire, "import-y")
	s.want(900, 900)
	s.wantNotices(Notice{Code: FlowsLost, Source: "import-y", From: sec(500), To: sec(610)})
}

func TestABackupKeepsOnlyTheImportsThatAreOpenOrWhoseFlowsItHas(t *testing.T) {
	s := newScenario(t)
	for _, r := range []api.ImportRequest{importOf("final", 100, 799), importOf("cut", 800, 900)} {
		s.submitImport(r, false)
		s.submitImport(r, true)
	}
	s.submitImport(importOf("open", 910, 920), false)
	s.states("a", 900)
	s.want(900, unset)
	if view := s.restoreAt(800, 2000).view(); len(view.Imports.All) != 2 || view.Imports.All[0].Name != "final" || view.Imports.HeldAt() != sec(910) {
		t.Errorf("the restored cluster has %+v", view.Imports)
	}
}

func TestAbandonedLeaseEventsLeaveANotice(t *testing.T) {
	s, leases := newScenario(t), importOf("x", 505, 505)
	leases.Imports[0].Flows = 0
	s.submitImport(leases, false)
	s.change(api.Retire, "import-x")
	s.wantNotices(Notice{Code: LeaseTooLate, Source: "import-x", From: sec(500), To: sec(1010)})
}

func TestAnImportHoldsAndMarksTheWindowsThatParkedFlowsKeptOpen(t *testing.T) {
	s := twoSources(t)
	s.keepUp(600, "west")
	s.submitImport(importOf("x", 1105, 1200), false)
	if s.keepUp(10, "east", "west"); s.view().LateBefore() != sec(1100) {
		t.Errorf("flows are late before %v", s.view().LateBefore().UTC())
	}
	s.change(api.Retire, "import-x")
	s.wantNotices(Notice{Code: FlowsLost, Source: "import-x", From: sec(1100), To: sec(1210)})
	if s.keepUp(5, "east", "west"); s.view().LateBefore() != s.CloseBefore {
		t.Errorf("flows are late only before %v", s.view().LateBefore().UTC())
	}
}
