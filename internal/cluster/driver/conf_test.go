package driver

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// In linear time this takes a tenth of a second, and with a scan inside a scan some minutes.
func TestTheFilesOfALongHistoryAreComparedQuickly(t *testing.T) {
	offered := make([]string, 400_000)
	for i := range offered {
		offered[i] = strconv.Itoa(1e6 + i)
	}
	missing := make(chan []string, 1)
	go func() { missing <- without(offered, offered[1:]...) }()
	select {
	case got := <-missing:
		if !slices.Equal(got, offered[:1]) {
			t.Fatalf("%d files are missing", len(got))
		}
	case <-time.After(20 * time.Second):
		t.Fatal("the node would still be frozen")
	}
}

func TestAJointConfigurationOutlastsASnapshot(t *testing.T) {
	saved := codec.Append(nil, confOf(&pb.ConfState{Voters: []uint64{2, 3, 4}, VotersOutgoing: []uint64{1, 2, 3}, LearnersNext: []uint64{1}, Learners: []uint64{5}}, 0, 0))
	r := &replica{stored: store.New(2).Group(roster.Group)}
	if err := codec.Decode(saved, &r.conf); err != nil {
		t.Fatal(err)
	}
	node, err := raft.NewRawNode(&raft.Config{ID: 2, Storage: raftStorage{r.Log, r}, Logger: raftLogger{}, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1})
	if err != nil {
		t.Fatal(err)
	}
	if got := node.Status().Config.Voters.String(); got != "(2 3 4)&&(1 2 3)" {
		t.Error("the voters are", got)
	}
	if left := confOf(node.ApplyConfChange(new(pb.ConfChangeV2)), 0, 0); left.Joint() || fmt.Sprint(left.Voters, left.Learners) != "[2 3 4] [1 5]" {
		t.Errorf("it ends as %+v", left)
	}
}
