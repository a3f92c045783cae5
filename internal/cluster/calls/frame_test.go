package calls

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

func encodeFrame(h header, items []item) []byte {
	var w frameWriter
	for _, it := range items {
		w.add(it)
	}
	return slices.Concat(w.finish(h)...)
}

func sampleFrame() []byte {
	group := roster.GroupID{Kind: 2, N: 300}
	entries := []*pb.Entry{store.NewEntry(store.Position{Term: 3, Index: 8}, pb.EntryNormal, bytes.Repeat([]byte("flow"), InlineBytes)), store.NewEntry(store.Position{Term: 4, Index: 9}, pb.EntryConfChange, []byte{1})}
	return encodeFrame(header{1, 2, 3, 4, 5, health.Vitals{Sent: 6, Echo: 7, Wait: 8, StepWait: 9, FindsSlow: true}, store.Lineage{Restored: true, Boots: []uint64{12, 13}}, 14}, []item{
		{typ: itemRaft, message: Message{Group: group, Raft: &pb.Message{Type: pb.MsgApp.Enum(), Index: new(uint64(7)), Entries: entries}, Note: []byte("note")}},
		{typ: itemNote, message: Message{Group: group, Note: []byte{4}}},
		{typ: itemRequest, request: Request{id: 6, Service: Submit, Group: group, boot: 9, Body: []byte("step")}},
		{typ: itemReply, reply: replyOf(nil, ErrNotLeader)},
		{typ: itemInquiry, request: Request{id: 6}},
		{typ: itemStale, boot: 11},
	})
}

func TestFrameRoundTrip(t *testing.T) {
	frame := sampleFrame()
	h, items, err := parseFrame(frame)
	if err != nil || !bytes.Equal(encodeFrame(h, items), frame) {
		t.Fatalf("the frame does not survive: %v", err)
	}
	if m := items[0].message.Raft; m.GetFrom() != 2 || m.Entries[1].GetIndex() != 9 || len(m.Entries[0].Data) != 4*InlineBytes {
		t.Errorf("the append is %v", m)
	}
}

func TestFrameOfAnotherVersionIsRefused(t *testing.T) {
	frame := sampleFrame()
	frame[0]++
	if _, _, err := parseFrame(frame); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", frameVersion+1)) {
		t.Fatalf("got %v", err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(sampleFrame())
	f.Fuzz(func(t *testing.T, frame []byte) {
		h, items, err := parseFrame(frame)
		if err != nil {
			return
		}
		canonical := encodeFrame(h, items)
		if h, items, err = parseFrame(canonical); err != nil || !bytes.Equal(encodeFrame(h, items), canonical) {
			t.Fatalf("what was read does not survive being written: %v", err)
		}
	})
}
