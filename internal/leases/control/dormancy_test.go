package control

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A starvedGroup has waited for its one lease source on exhausted disks until it is dormant.
type starvedGroup struct {
	*soloGroup
	stuck time.Time
}

func newStarvedGroup(t *testing.T, first func(stuck time.Time) api.LeaseRequest) *starvedGroup {
	g := &starvedGroup{soloGroup: newSoloGroup(t)}
	g.pass(5*time.Second, nil)
	g.stuck = g.env.Now()
	g.send(first(g.stuck))
	g.machine.config.Starved = func() bool { return true }
	if g.pass(15*time.Minute, nil); g.machine.Ration() != Dormant {
		t.Fatalf("the ration is %d", g.machine.Ration())
	}
	return g
}

func statement(t time.Time) api.LeaseRequest {
	return api.LeaseRequest{Source: "a", Instance: "one", CompleteBefore: t}
}

// pass calls each once a second, unless it is nil, and returns how many entries were written.
func (g *starvedGroup) pass(d time.Duration, each func()) uint64 {
	before := g.index
	for range d / time.Second {
		g.world.Run(time.Second)
		g.machine.Serve(MethodReport, reportOf(g.machine.View()), func([]byte, error) {})
		if each != nil {
			each()
		}
	}
	return g.index - before
}

// send does as a node does. The answer is zero if the request is refused.
func (g *starvedGroup) send(req api.LeaseRequest) api.LeaseResponse {
	if call := g.machine.EncodeContest(&req); call != nil {
		g.machine.Serve(MethodContest, call, func([]byte, error) {})
	}
	if answer, ok := g.machine.AnswerRepeat(&req); ok {
		return answer
	}
	data, refusal := g.machine.EncodeLeases(&req, hop.At(g.env.Now()))
	if refusal != nil {
		return api.LeaseResponse{}
	}
	answer, _ := DecodeLeaseResult(g.commit(data))
	return answer
}

func (g *starvedGroup) settled() bool { return g.machine.View().SettledBefore > hop.At(g.stuck) }

func TestRivalsTakeNoRoomAndEitherMayBeTheOneThatStays(t *testing.T) {
	for _, stays := range []string{"one", "two"} {
		g := newStarvedGroup(t, statement)
		g.send(statement(g.stuck.Add(time.Nanosecond))) // It has the name again.
		if g.send(api.LeaseRequest{Source: "a", Instance: "two"}); !g.machine.View().contested() {
			t.Fatal("a rival's greeting is not noticed")
		}
		as := func(instance string) {
			g.send(api.LeaseRequest{Source: "a", Instance: instance, CompleteBefore: g.env.Now()})
		}
		both := func() { as("two"); as("one") }
		g.pass(time.Minute, both)
		if written := g.pass(time.Hour, both); written > 0 || g.settled() {
			t.Fatalf("the contest has %d entries, and settles: %v", written, g.settled())
		}
		if g.pass(150*time.Second, func() { as(stays) }); !g.settled() {
			t.Fatalf("nothing settles with %q alone", stays)
		}
	}
}

func TestASourceThatReportsSeldomWakesADormantCluster(t *testing.T) {
	g := newStarvedGroup(t, func(t time.Time) api.LeaseRequest { return api.LeaseRequest{Source: "a", Now: t} })
	for range 4 {
		g.send(api.LeaseRequest{Source: "a", Now: g.env.Now()})
		g.pass(90*time.Second, nil)
	}
	if !g.settled() {
		t.Fatal("nothing has settled")
	}
}

func TestADoubtfulLastEndsItsSourceInADormantCluster(t *testing.T) {
	g := newStarvedGroup(t, statement)
	g.send(api.LeaseRequest{Source: "a", CompleteBefore: g.stuck.Add(-time.Second), Last: true})
	if g.pass(7*time.Minute, nil); !g.settled() {
		t.Fatal("nothing has settled")
	}
}

func TestOtherSourcesDoNotKeepADormantClusterAwake(t *testing.T) {
	g := newStarvedGroup(t, statement)
	g.send(api.LeaseRequest{Source: "lost", CompleteBefore: g.stuck})
	g.send(api.LeaseRequest{Source: "lost", Relist: true})
	g.send(api.LeaseRequest{Source: "well", Now: g.env.Now()})
	written := g.pass(time.Hour, func() {
		if answer := g.send(api.LeaseRequest{Source: "lost", CompleteBefore: g.env.Now()}); !answer.MustList || answer.RestoredAt.IsZero() {
			t.Fatalf("a source that must list is told %+v", answer)
		}
		g.send(api.LeaseRequest{Source: "well", Now: g.env.Now()})
	})
	if written > 0 {
		t.Errorf("heartbeats have caused %d entries", written)
	}
	g.send(api.LeaseRequest{Source: "job", CompleteBefore: g.env.Now(), Last: true})
	if written := g.pass(time.Minute, nil); written > 0 {
		t.Errorf("a job has caused %d more entries", written)
	}
}

func TestJobsDoNotUseUpTheReserve(t *testing.T) {
	g := newStarvedGroup(t, statement)
	job := func() {
		events := acquired(0, "job-1")
		events[0].Time = g.env.Now()
		g.send(api.LeaseRequest{Source: "job", CompleteBefore: g.env.Now(), Events: events, Last: true})
	}
	const most = jobBytes / blockBytes
	if written := g.pass(2*most*time.Second, job); written < most || written > most+1 {
		t.Fatalf("a job has caused %d entries", written)
	}
	g.send(statement(g.env.Now()))
	g.pass(5*time.Second, nil)
	before := g.index
	if job(); !g.settled() || g.index == before {
		t.Fatal("the job is refused after the source's return")
	}
}
