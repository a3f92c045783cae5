package node_test

import (
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/wire"
)

func (j *jobs) sendFlows(r api.FlowRequest) {
	j.until(func(n *node.Node, done func(bool)) {
		n.Ingest(new(wire.Encoder).AppendRequest(nil, &r), func(r wire.Reply) { done(r.Err == nil) })
	})
}

func (j *jobs) sendLeases(r api.LeaseRequest) {
	j.until(func(n *node.Node, done func(bool)) {
		n.SubmitLeases(r, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
	})
}

// mustSet makes a change that needs no yes.
func (j *jobs) mustSet(name, value string) {
	j.t.Helper()
	if _, refusal := j.set(j.members[0].node, api.SettingChange{Name: name, Value: value}); refusal != nil {
		j.t.Fatalf("%s %s: %v", name, value, refusal)
	}
}

// wouldDelete returns the times between which a change says that it would delete.
func (j *jobs) wouldDelete(name, value string) (from, to time.Time) {
	j.t.Helper()
	_, refusal := j.set(j.members[0].node, api.SettingChange{Name: name, Value: value})
	if refusal == nil || !strings.HasPrefix(refusal.Message, api.WouldDelete) {
		j.t.Fatalf("%s %s without a yes gave %v", name, value, refusal)
	}
	times := regexp.MustCompile(`from (\S+) to (\S+) `).FindStringSubmatch(refusal.Message)
	if times == nil || from.UnmarshalText([]byte(times[1])) != nil || to.UnmarshalText([]byte(times[2])) != nil {
		j.t.Fatalf("it names no times: %v", refusal)
	}
	return from, to
}

func TestLoweringRetentionNeedsAYesForWhatNoProbeWatched(t *testing.T) {
	addr := netip.MustParseAddrPort("10.0.0.9:9")
	for _, what := range []string{"late flows", "ended leases"} {
		t.Run(what, func(t *testing.T) {
			j := newJobs(t, 1)
			j.Run(10 * time.Second)
			j.mustSet("retention", "30d")
			old := j.hour(10)
			if what == "ended leases" {
				j.sendLeases(api.LeaseRequest{Source: "scheduler", Events: []api.Event{
					{Kind: api.Acquire, Time: old, Address: addr.Addr(), Workload: "w", Service: "cart"},
					{Kind: api.Release, Time: old.Add(time.Minute), Address: addr.Addr(), Workload: "w"},
				}})
			}
			j.play(30)
			j.Run(time.Minute)
			if what == "late flows" { // The change follows at once.
				j.sendFlows(api.FlowRequest{Source: "archive", Run: "1", Seq: 1, Last: true, Flows: []api.Flow{{Time: old, Src: addr, Dst: addr}}})
			}
			if from, to := j.wouldDelete("retention", "5h"); !from.Equal(old) || !to.Equal(j.hour(26)) {
				t.Errorf("it would delete from %v to %v, want %v to %v", from, to, old, j.hour(26))
			}
			j.mustSet("retention", "22h")
		})
	}
}

func TestALowerBudgetSaysWhereAnswersWillStart(t *testing.T) {
	j := newJobs(t, 1)
	j.Run(10 * time.Second)
	j.mustSet("retention", "30d")
	for h := range 20 {
		j.play(h)
	}
	j.Run(2 * time.Minute)
	from, to := j.wouldDelete("history-budget", "2kB")
	n := j.members[0].node
	if _, refusal := j.set(n, api.SettingChange{Name: "history-budget", Value: "2kB", Yes: true}); refusal != nil {
		t.Fatal(refusal)
	}
	j.Run(10 * time.Second)
	var a *api.HopsAnswer
	query.New(query.Config{Node: n, Host: n.Host(), Now: j.Now}).Hops(query.Filter{Range: query.Range{From: j.hour(0), To: j.hour(20)}}, func(got *api.HopsAnswer, _ *api.Error) { a = got })
	j.RunUntil(time.Minute, func() bool { return a != nil })
	if !from.Equal(j.hour(0)) || !to.Equal(a.From) || a.Flows == 0 {
		t.Errorf("it said from %v to %v, and the %d flows that are left start at %v", from, to, a.Flows, a.From)
	}
}
