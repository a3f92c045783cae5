package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A frame is a header, then items. See docs/formats/replication.md.
const frameVersion = 1

// The types of item.
const (
	itemRaft = iota + 1
	itemRequest
	itemReply
	itemStale
	itemResign
)

// inlineBytes is the size from which a payload is sent in place rather than copied.
const inlineBytes = 2 << 10

// A header says who sent a frame, and how far its disk has come.
type header struct {
	cluster  uint64
	store    roster.StoreID
	boot     uint64   // Random for each opening of the store.
	bootMark wal.Mark // What that opening found on disk.
	mark     wal.Mark
}

func (h header) append(dst []byte) []byte {
	dst = append(dst, frameVersion)
	for _, n := range [...]uint64{h.cluster, uint64(h.store), h.boot, uint64(h.bootMark), uint64(h.mark)} {
		dst = binary.LittleEndian.AppendUint64(dst, n)
	}
	return dst
}

// A service is what a request asks for.
type service uint8

const (
	serviceGreet service = iota
	serviceFetch
	serviceSubmit
	serviceCallLeader
	serviceCallAny
)

type request struct {
	id      uint64
	service service
	group   GroupID
	method  uint8
	boot    uint64 // The opening of the receiver's store that it is meant for.
	body    []byte
}

type reply struct {
	id     uint64
	status uint8  // 0, or an error's code.
	leader NodeID // With ErrNotLeader, whom to try next.
	body   []byte // The result, or the error's text.
}

// An item is one message of a frame. Its type says which field is set.
type item struct {
	typ     uint8
	group   GroupID
	raft    *pb.Message
	request request
	reply   reply
	boot    uint64 // The opening of a store that is found to be stale.

	resignation resignation
}

// A frameWriter gathers items without copying their large payloads.
type frameWriter struct {
	parts [][]byte
	tail  []byte
	size  int // Of parts.
}

func (w *frameWriter) len() int { return w.size + len(w.tail) }

func (w *frameWriter) numbers(numbers ...uint64) { w.tail = packed.Append(w.tail, numbers...) }

func (w *frameWriter) bytes(data []byte) {
	w.numbers(uint64(len(data)))
	if len(data) < inlineBytes {
		w.tail = append(w.tail, data...)
		return
	}
	w.size += len(w.tail) + len(data)
	w.parts = append(w.parts, w.tail, data)
	w.tail = w.tail[len(w.tail):]
}

func (w *frameWriter) add(it item) {
	w.numbers(uint64(it.typ))
	switch it.typ {
	case itemRaft:
		m := it.raft
		w.numbers(packGroup(it.group), uint64(m.GetType()), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(),
			m.GetCommit(), packed.Bit(m.GetReject()), m.GetRejectHint())
		w.bytes(m.Context)
		w.numbers(uint64(len(m.Entries)))
		for _, e := range m.Entries {
			w.numbers(e.GetTerm(), uint64(e.GetType()))
			w.bytes(e.Data)
		}
	case itemRequest:
		w.numbers(it.request.id, uint64(it.request.service), packGroup(it.request.group), uint64(it.request.method), it.request.boot)
		w.bytes(it.request.body)
	case itemReply:
		w.numbers(it.reply.id, uint64(it.reply.status), uint64(it.reply.leader))
		w.bytes(it.reply.body)
	case itemStale:
		w.numbers(it.boot)
	case itemResign:
		w.numbers(packGroup(it.group), it.resignation.term, uint64(it.resignation.heir))
	}
}

// finish returns the frame's parts, and leaves the writer empty.
func (w *frameWriter) finish(h header) [][]byte {
	parts := make([][]byte, 0, len(w.parts)+2)
	parts = append(append(parts, h.append(make([]byte, 0, headerBytes))), w.parts...)
	if len(w.tail) > 0 {
		parts = append(parts, w.tail)
	}
	*w = frameWriter{}
	return parts
}

const headerBytes = 1 + 5*8

var errBadFrame = errors.New("malformed frame")

// A frameReader reads a frame's items.
type frameReader struct{ packed.Reader }

// bytes gives nil for an empty payload.
func (r *frameReader) bytes() []byte {
	if n := r.Count(1); n > 0 {
		return slices.Clip(r.Bytes(n))
	}
	return nil
}

// parseFrame decodes a frame. Payloads point into it.
func parseFrame(frame []byte) (header, []item, error) {
	if len(frame) > 0 && frame[0] != frameVersion {
		return header{}, nil, fmt.Errorf("frame has format version %d, and this release reads version %d", frame[0], frameVersion)
	}
	if len(frame) < headerBytes {
		return header{}, nil, errBadFrame
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(frame[1+8*i:]) }
	h := header{word(0), roster.StoreID(word(1)), word(2), wal.Mark(word(3)), wal.Mark(word(4))}
	r := frameReader{packed.Reader{Rest: frame[headerBytes:]}}
	var items []item
	for len(r.Rest) > 0 {
		items = append(items, r.item(h.store))
	}
	if r.Failed {
		return header{}, nil, errBadFrame
	}
	return h, items, nil
}

func (r *frameReader) item(from roster.StoreID) item {
	it := item{typ: uint8(r.Uint())}
	switch it.typ {
	case itemRaft:
		it.group = unpackGroup(r.Uint())
		it.raft = r.raftMessage(uint64(from))
	case itemRequest:
		it.request = request{r.Uint(), service(r.Uint()), unpackGroup(r.Uint()), uint8(r.Uint()), r.Uint(), r.bytes()}
	case itemReply:
		it.reply = reply{r.Uint(), uint8(r.Uint()), NodeID(r.Uint()), r.bytes()}
	case itemStale:
		it.boot = r.Uint()
	case itemResign:
		it.group, it.resignation = unpackGroup(r.Uint()), resignation{r.Uint(), roster.StoreID(r.Uint())}
	default:
		r.Fail()
	}
	return it
}

func (r *frameReader) raftMessage(from uint64) *pb.Message {
	// The message's fields are pointers. This puts what they point to in one allocation.
	f := &struct {
		typ                              pb.MessageType
		to, term, logTerm, index, commit uint64
		reject                           bool
		rejectHint, from                 uint64
	}{pb.MessageType(r.Uint()), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint() != 0, r.Uint(), from}
	m := &pb.Message{
		Type: &f.typ, To: &f.to, From: &f.from, Term: &f.term, LogTerm: &f.logTerm, Index: &f.index,
		Commit: &f.commit, Reject: &f.reject, RejectHint: &f.rejectHint, Context: r.bytes(),
	}
	for n, i := r.Uint(), uint64(1); i <= n && !r.Failed; i++ {
		m.Entries = append(m.Entries, newEntry(position{r.Uint(), f.index + i}, pb.EntryType(r.Uint()), r.bytes()))
	}
	return m
}

func newEntry(at position, typ pb.EntryType, data []byte) *pb.Entry {
	return &pb.Entry{Term: &at.Term, Index: &at.Index, Type: &typ, Data: data}
}

func packGroup(g GroupID) uint64 { return uint64(g.Kind)<<16 | uint64(g.N) }

func unpackGroup(n uint64) GroupID { return GroupID{Kind: Kind(n >> 16), N: uint16(n)} }
