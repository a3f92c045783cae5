package node_test

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/node"
)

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
