package node_test

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/wire"
)

// slowControl is a machine on which applying the control log takes long, as a large one's replay does.
type slowControl struct {
	platform.Env
	delay time.Duration
}

type slowExecutor struct {
	platform.Executor
	delay time.Duration
}

func (e slowControl) NewExecutor(name string) platform.Executor {
	if name != "control" {
		return e.Env.NewExecutor(name)
	}
	return slowExecutor{e.Env.NewExecutor(name), e.delay}
}

func (l slowExecutor) Do(f func()) { l.After(l.delay, f) }

func (j *jobs) set(n *node.Node, c api.SettingChange) (changed api.SettingChanged, refusal *api.Error) {
	j.t.Helper()
	answered := false
	n.ChangeSetting(c, func(got api.SettingChanged, err *api.Error) { changed, refusal, answered = got, err, true })
	if !j.RunUntil(time.Minute, func() bool { return answered }) {
		j.t.Fatal("the change was never answered")
	}
	return changed, refusal
}

func TestANodeThatLagsJudgesAChangeByTheClustersSetting(t *testing.T) {
	j := newJobs(t, 1)
	for h := range 3 {
		j.play(h)
	}
	j.Run(time.Minute)
	lagging, other := j.members[3], j.members[0]
	behindItsBack := func(value string) {
		lagging.Pause()
		j.Run(2 * time.Second)
		if _, refusal := j.set(other.node, api.SettingChange{Name: "retention", Value: value, Yes: true}); refusal != nil {
			t.Fatal(refusal)
		}
		lagging.Resume()
	}

	behindItsBack("5h")
	if changed, refusal := j.set(lagging.node, api.SettingChange{Name: "retention", Value: "6h"}); refusal != nil || changed.Was != "5h" {
		t.Fatalf("raising it gave %+v, %v", changed, refusal)
	}
	if got := lagging.node.View().Settings.Retention; got != 6*time.Hour {
		t.Errorf("its next answer would say %v", got)
	}
	// By what the node last knew, this would delete history.
	behindItsBack("1h")
	if changed, refusal := j.set(lagging.node, api.SettingChange{Name: "retention", Value: "2h"}); refusal != nil || changed.Deletes != "" {
		t.Fatalf("raising it again gave %+v, %v", changed, refusal)
	}
}

// The others restart, and lead their shards again long before they have replayed the control log.
func TestASurvivorsWatermarksNeverGoBack(t *testing.T) {
	j := newJobs(t, 1)
	for h := range 3 {
		j.play(h)
	}
	final := j.hour(3).Add(100 * time.Second)
	j.until(func(n *node.Node, done func(bool)) {
		n.Ingest(new(wire.Encoder).AppendRequest(nil, &api.FlowRequest{Source: "probe", CompleteBefore: final}), func(r wire.Reply) { done(r.Err == nil) })
	})
	j.until(func(n *node.Node, done func(bool)) {
		n.SubmitLeases(api.LeaseRequest{Source: "scheduler", CompleteBefore: final}, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
	})
	j.Run(time.Minute)
	survivor := j.members[3]
	engine := query.New(query.Config{Node: survivor.node, Host: survivor.node.Host(), Now: j.Now})
	var inStatus, inAnswers time.Time
	watch := func(d time.Duration) {
		for range d / (50 * time.Millisecond) {
			engine.Status(func(s *api.Status, _ *api.Error) {
				if s.FinalBefore.Before(inStatus) {
					t.Fatalf("its status went from %v to %v", inStatus, s.FinalBefore)
				}
				inStatus = s.FinalBefore
			})
			engine.Hops(query.Filter{Range: query.Range{From: j.hour(0), To: j.hour(4)}}, func(a *api.HopsAnswer, _ *api.Error) {
				if !a.Partial && a.FinalBefore.Before(inAnswers) {
					t.Fatalf("its answers went from %v to %v", inAnswers, a.FinalBefore)
				} else if !a.Partial {
					inAnswers = a.FinalBefore
				}
			})
			j.Run(50 * time.Millisecond)
		}
	}
	watch(time.Second)
	if !inStatus.Equal(final) || !inAnswers.Equal(inStatus) {
		t.Fatalf("windows are final before %v and %v", inStatus, inAnswers)
	}
	for _, m := range j.members[:3] {
		m.Kill()
	}
	watch(10 * time.Second)
	for _, m := range j.members[:3] {
		j.bootOn(m, func(env platform.Env) platform.Env { return slowControl{env, 20 * time.Second} })
	}
	watch(15 * time.Second)
}
