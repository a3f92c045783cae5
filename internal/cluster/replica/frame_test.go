package replica

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func encodeFrame(h header, items []item) []byte {
	var w frameWriter
	for _, it := range items {
		w.add(it)
	}
	return slices.Concat(w.finish(h)...)
}

func sampleFrame() []byte {
	entries := []*pb.Entry{newEntry(position{3, 8}, pb.EntryNormal, bytes.Repeat([]byte("flow"), inlineBytes)), newEntry(position{4, 9}, pb.EntryConfChange, []byte{1})}
	return encodeFrame(header{1, 2, 3, 4, 5}, []item{
		{typ: itemRaft, group: GroupID{Kind: 2, N: 300}, raft: &pb.Message{Type: pb.MsgApp.Enum(), Index: new(uint64(7)), Entries: entries}},
		{typ: itemRequest, request: request{id: 6, service: serviceSubmit, group: filer, boot: 9, body: []byte("step")}},
		{typ: itemReply, reply: replyOf(nil, ErrNotLeader)},
		{typ: itemStale, boot: 11},
	})
}

func TestFrameRoundTrip(t *testing.T) {
	frame := sampleFrame()
	h, items, err := parseFrame(frame)
	if err != nil || !bytes.Equal(encodeFrame(h, items), frame) {
		t.Fatalf("the frame does not survive: %v", err)
	}
	if m := items[0].raft; m.GetFrom() != 2 || m.Entries[1].GetIndex() != 9 || len(m.Entries[0].Data) != 4*inlineBytes {
		t.Errorf("the append is %v", m)
	}
}

func TestFrameOfAnotherVersionIsRefused(t *testing.T) {
	frame := sampleFrame()
	frame[0]++
	if _, _, err := parseFrame(frame); err == nil || !strings.Contains(err.Error(), "version 2") {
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
