package calls

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A frame is a header, then items. See docs/formats/replication.md.
const frameVersion = 5

// The types of item.
const (
	itemRaft = iota + 1
	itemRequest
	itemReply
	itemStale
	itemNote
	itemInquiry
	itemLineage
)

// InlineBytes is the size from which a payload is sent in place rather than copied.
const InlineBytes = 2 << 10

// A header says who sent a frame, how far its disk has come, and how it fares.
type header struct {
	cluster  uint64
	store    roster.StoreID
	boot     uint64   // Random for each opening of the store.
	bootMark wal.Mark // What that opening found on disk.
	mark     wal.Mark
	vitals   health.Vitals
	lineage  store.Lineage  // It follows as an item, unless it is empty.
	version  compat.Version // Of the sender's data directory. No item is of a later one.
}

func (h header) append(dst []byte) []byte {
	dst = append(dst, frameVersion)
	v := h.vitals
	for _, n := range [...]uint64{
		h.cluster, uint64(h.store), h.boot, uint64(h.bootMark), uint64(h.mark),
		uint64(v.Sent), uint64(v.Echo), uint64(v.Wait), uint64(v.StepWait), packed.Bit(v.FindsSlow),
	} {
		dst = binary.LittleEndian.AppendUint64(dst, n)
	}
	dst = append(dst, byte(h.version))
	if len(h.lineage.Boots) > 0 {
		dst = h.lineage.Append(append(dst, itemLineage))
	}
	return dst
}

// A Service is what a request asks for.
type Service uint8

// The services.
const (
	Greet Service = iota
	Fetch
	Submit
	CallLeader
	CallAny
)

// A Request asks for a reply.
type Request struct {
	id      uint64
	Service Service
	Group   roster.GroupID
	Method  uint8
	boot    uint64 // The opening of the receiver's store that it is meant for.
	Body    []byte
}

// A Message goes from one replica of a group to another, and has no reply.
type Message struct {
	Group roster.GroupID
	Raft  *pb.Message // Or nil.
	Note  []byte      // What Raft has no field for.
	// Frame is the memory that it came in, if nothing else did. It may be given to Peers.Recycle.
	Frame []byte
}

// An item is one part of a frame. Its type says which field is set.
type item struct {
	typ     uint8
	message Message
	request Request
	reply   reply
	boot    uint64 // The opening of a store that is found to be stale.
}

type reply struct {
	id     uint64
	status uint8         // 0, or an error's code.
	leader roster.NodeID // With ErrNotLeader, whom to try next.
	body   []byte        // The result, or the error's text.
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
	if len(data) < InlineBytes {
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
		m := it.message.Raft
		w.numbers(store.PackGroup(it.message.Group), uint64(m.GetType()), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(),
			m.GetCommit(), packed.Bit(m.GetReject()), m.GetRejectHint())
		w.bytes(m.Context)
		w.numbers(uint64(len(m.Entries)))
		for _, e := range m.Entries {
			w.numbers(e.GetTerm(), uint64(e.GetType()))
			w.bytes(e.Data)
		}
		w.bytes(it.message.Note)
	case itemRequest:
		w.numbers(it.request.id, uint64(it.request.Service), store.PackGroup(it.request.Group), uint64(it.request.Method), it.request.boot)
		w.bytes(it.request.Body)
	case itemReply:
		w.numbers(it.reply.id, uint64(it.reply.status), uint64(it.reply.leader))
		w.bytes(it.reply.body)
	case itemStale:
		w.numbers(it.boot)
	case itemInquiry:
		w.numbers(it.request.id)
	case itemNote:
		w.numbers(store.PackGroup(it.message.Group))
		w.bytes(it.message.Note)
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

const headerBytes = 1 + 10*8 + 1

var (
	errBadFrame = errors.New("malformed frame")
	errBadItem  = errors.New("malformed item in a frame")
)

// A frameReader reads a frame's items.
type frameReader struct{ packed.Reader }

// bytes gives nil for an empty payload.
func (r *frameReader) bytes() []byte {
	if n := r.Count(1); n > 0 {
		return slices.Clip(r.Bytes(n))
	}
	return nil
}

// parseFrame decodes a frame. Payloads point into it. With errBadItem, the header is good.
func parseFrame(frame []byte) (header, []item, error) {
	if len(frame) > 0 && frame[0] != frameVersion {
		return header{}, nil, fmt.Errorf("frame has format version %d, and this release reads version %d", frame[0], frameVersion)
	}
	if len(frame) < headerBytes {
		return header{}, nil, errBadFrame
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(frame[1+8*i:]) }
	vitals := health.Vitals{
		Sent: time.Duration(word(5)), Echo: time.Duration(word(6)), Wait: time.Duration(word(7)), StepWait: time.Duration(word(8)), FindsSlow: word(9) != 0,
	}
	h := header{word(0), roster.StoreID(word(1)), word(2), wal.Mark(word(3)), wal.Mark(word(4)), vitals, store.Lineage{}, compat.Version(frame[headerBytes-1])}
	r := frameReader{packed.Reader{Rest: frame[headerBytes:]}}
	if len(r.Rest) > 0 && r.Rest[0] == itemLineage {
		r.Uint()
		h.lineage = store.ReadLineage(&r.Reader)
	}
	var items []item
	for len(r.Rest) > 0 {
		items = append(items, r.item(h.store))
	}
	if r.Failed {
		return h, nil, errBadItem
	}
	return h, items, nil
}

func (r *frameReader) item(from roster.StoreID) item {
	it := item{typ: uint8(r.Uint())}
	switch it.typ {
	case itemRaft:
		it.message = Message{Group: store.UnpackGroup(r.Uint()), Raft: r.raftMessage(uint64(from)), Note: r.bytes()}
	case itemRequest:
		it.request = Request{r.Uint(), Service(r.Uint()), store.UnpackGroup(r.Uint()), uint8(r.Uint()), r.Uint(), r.bytes()}
	case itemReply:
		it.reply = reply{r.Uint(), uint8(r.Uint()), roster.NodeID(r.Uint()), r.bytes()}
	case itemStale:
		it.boot = r.Uint()
	case itemInquiry:
		it.request.id = r.Uint()
	case itemNote:
		it.message = Message{Group: store.UnpackGroup(r.Uint()), Note: r.bytes()}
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
		m.Entries = append(m.Entries, store.NewEntry(store.Position{Term: r.Uint(), Index: f.index + i}, pb.EntryType(r.Uint()), r.bytes()))
	}
	return m
}
