package ledger

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (h Holder) versioned(version string) *Holder {
	h.Tags = Tags{Zone: "east", Version: version}.Share()
	return &h
}

// wantLabels checks the workload, zone and version of each claim that stands and is sure at a time.
func (b *bench) wantLabels(at float64, want string) {
	b.t.Helper()
	type name struct{ workload, id string }
	last := map[name]api.Claim{}
	for _, r := range b.Requests() {
		for _, c := range r.Claims {
			last[name{c.Workload, c.ID}] = c
		}
	}
	got := ""
	for _, c := range last {
		if s := c.Sure; !s.From.IsZero() && !s.From.After(second(at)) && (s.Until.IsZero() || s.Until.After(second(at))) {
			got += fmt.Sprint(c.Workload, " ", c.Zone, " ", c.Version)
		}
	}
	if got != want {
		b.t.Errorf("at %v s the claims are %q, want %q", at, got, want)
	}
}

func TestAVersionHoldsFromWhenItWasGiven(t *testing.T) {
	b, db := newBench(t), holder("db").started(0)
	b.seeEach(1, 30, db.versioned("16"))
	b.seeEach(30, 33, db.versioned("17"))
	b.restart()
	b.seeEach(33, 35, db.versioned("16"))
	for range 2 {
		for at, version := range map[float64]string{5: "16", 28.9: "16", 29.5: "", 30: "17", 31.9: "17", 32.5: "", 33: "16"} {
			b.wantLabels(at, "db east "+version)
			b.want("db", at)
		}
		b.seeEach(35, 60, db.versioned("16").finished(40))
	}
	b.wantNoneLate()
}

func TestASecondThatTwoWorkloadsOfAServiceShareIsOnlyTheServices(t *testing.T) {
	b, old, next := newBench(t), holder("v1").started(0).versioned("1"), holder("v2").started(20).versioned("2")
	next.Owner = old.Owner
	b.seeEach(1, 21, old)
	b.see(21, next)
	b.see(22, old.finished(20), next)
	b.seeEach(23, 50, next)
	for at, labels := range map[float64]string{19.9: "v1 east 1", 20.5: eitherWorkload + " east ", 21: "v2 east 2"} {
		b.wantLabels(at, labels)
		b.want("v1", at)
	}
	b.wantNoneLate()
}

func TestAServiceThatLosesItsLastHolderKeepsItsTeam(t *testing.T) {
	inTeam := func(h *Holder, team string) *Holder {
		h.Service, h.Tags = "checkout", Tags{Service: api.Labels{Team: team}, Speaks: true}.Share()
		return h
	}
	b, evicted, running := newBench(t), inTeam(holder("old").started(0).finished(18), "former"), inTeam(holder("new").started(19), "payments")
	b.seeEach(20, 23, evicted, running)
	b.seeEach(23, 40, evicted)
	b.restart()
	b.see(40, evicted)
	b.see(41, evicted, inTeam(holder("job").started(39).finished(40), "batch"))
	var teams []string
	for _, r := range b.Requests() {
		for _, s := range r.Services {
			teams = append(teams, s.Team)
		}
	}
	if fmt.Sprint(teams) != "[payments batch]" {
		t.Errorf("the map was told of the teams %v", teams)
	}
}

func TestAListingHasTheTimeBeforeAVersionWasEdited(t *testing.T) {
	b, db := newBench(t), holder("db").started(0)
	b.seeEach(1, 30, db.versioned("16"))
	b.seeEach(30, 60, db.versioned("17"))
	b.Forget()
	b.seeEach(60, 62, db.versioned("17"))
	b.want("db", 5, 29.5, 40)
}

func TestAListingHasTheTimeBeforeAMachineWasUnreachable(t *testing.T) {
	b, db := newBench(t), holder("db").started(0)
	silent := *db
	silent.Unreachable = true
	b.seeEach(1, 30, db)
	b.seeEach(30, 55, &silent)
	b.seeEach(55, 90, db)
	b.Forget()
	b.seeEach(90, 92, db)
	b.want("db", 5, 25, 70)
}
