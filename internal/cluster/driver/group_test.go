package driver

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// An atOnce is an executor that runs each function as it is posted.
type atOnce struct{ platform.Executor }

func (atOnce) Do(f func()) { f() }

type envAtOnce struct{ platform.Env }

func (envAtOnce) NewExecutor(string) platform.Executor { return atOnce{} }

// A shard discards its expired files again with each hour, and every sweep goes through the list.
func TestAFileThatIsDiscardedAgainIsListedOnce(t *testing.T) {
	d := &Driver{Loop: &loop.Loop{Env: envAtOnce{}}}
	d.Start(func() {})
	files := []string{"a", "b", "c"}
	r := &replica{stored: &stored{Snapshot: store.Snapshot{Files: files}}, driver: d}
	r.group = &Group{driver: d, replica: r}
	for range 3 {
		r.group.Discard("b", "a")
		r.group.Discard("c", "b", "c")
	}
	if got := slices.Sorted(slices.Values(r.snapshots.discarded)); !slices.Equal(got, files) {
		t.Errorf("the files that wait for a newer snapshot are %v", got)
	}
}
