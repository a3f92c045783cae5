package wire

import (
	"encoding/binary"
	"errors"
	"time"

	varint "github.com/leasemap/leasemap/internal/base/packed"
)

// A Kind says how urgent a batch is. Each has its own credit.
type Kind uint8

// The kinds.
const (
	Live      Kind = iota // It has a flow from the last LiveFor.
	Backlog               // All its flows are older.
	Heartbeat             // It has no flows.
	Kinds                 // How many there are.
)

// Query takes the place of a Kind for a [ProbedQuery]. That is numbered and answered as a batch is, and needs no credit.
const Query Kind = 0xfe

// LiveFor is how long a batch counts as live after its newest flow.
const LiveFor = 5 * time.Second

// KindOf returns the kind that a batch has at the time now, in Unix nanoseconds.
func KindOf(b *Batch, now int64) Kind {
	if b.Flows == 0 {
		return Heartbeat
	}
	return KindAt(b.Latest, now)
}

// KindAt is KindOf for a batch whose newest flow is at latest.
func KindAt(latest, now int64) Kind {
	if latest < now-int64(LiveFor) {
		return Backlog
	}
	return Live
}

// MaxInFlight is the most credits of one kind that a stream has unused or unanswered.
const MaxInFlight = 16

// Credits count batches by kind, from the start of a stream. Totals never fall, so messages
// that cross on the way can't be misread.
type Credits [Kinds]uint64

// A Claim describes a batch that is waiting for credit.
type Claim struct {
	Kind Kind
	// Bytes is about its size, and Earliest the time of its first flow.
	Bytes    int
	Earliest int64
}

// An Ask says how many batches a client wants to have sent.
type Ask struct {
	Slot  int
	Total Credits
	// Bytes is about the size of each, and Earliest the time of the first flow in any that waits.
	Bytes    int
	Earliest int64
}

// askTag starts an Ask. A batch follows its Kind instead.
const askTag = 0xff

var errMessage = errors.New("malformed message on a stream")

// AppendFrame appends the ask as a frame.
func (a Ask) AppendFrame(dst []byte) []byte {
	start := len(dst)
	dst = varint.Append(append(dst, 0, 0, 0, 0, askTag), uint64(a.Slot), uint64(a.Bytes), uint64(a.Earliest))
	return endFrame(varint.Append(dst, a.Total[:]...), start)
}

// AppendBatchFrame appends the frame that spends one credit on a batch.
func AppendBatchFrame(dst []byte, kind Kind, batch []byte) []byte {
	return endFrame(append(append(dst, 0, 0, 0, 0, byte(kind)), batch...), len(dst))
}

func endFrame(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-FrameHeaderBytes))
	return dst
}

// A Message is what a client sent in one frame: a Batch of some Kind, which may be a Query, or else an Ask.
type Message struct {
	IsAsk bool
	Ask   Ask
	Kind  Kind
	Batch []byte
}

// ParseMessage reads a client's frame.
func ParseMessage(data []byte) (Message, error) {
	switch {
	case len(data) > 0 && (Kind(data[0]) < Kinds || Kind(data[0]) == Query):
		return Message{Kind: Kind(data[0]), Batch: data[1:]}, nil
	case len(data) == 0 || data[0] != askTag:
		return Message{}, errMessage
	}
	r := varint.Reader{Rest: data[1:]}
	slot, bytes, earliest := r.Uint(), r.Uint(), r.Uint()
	ask := Ask{Slot: int(slot), Bytes: int(min(bytes, MaxBatchBytes)), Earliest: int64(earliest), Total: readCredits(&r)}
	if !r.Done() || slot >= Slots {
		return Message{}, errMessage
	}
	return Message{IsAsk: true, Ask: ask}, nil
}

func readCredits(r *varint.Reader) (c Credits) {
	for kind := range c {
		c[kind] = r.Uint()
	}
	return c
}

// A Notice is all that a node sends on a stream with credit.
type Notice struct {
	// Total is how many batches the client may have sent.
	Total Credits
	// Quiet is the longest that an Ask will now go without a Notice.
	Quiet time.Duration
	// Reply is the fate of the stream's Batch'th batch, counted from 1, unless Batch is 0.
	Batch uint64
	Reply Reply
}

// MaxQuiet bounds a Notice's Quiet.
const MaxQuiet = 30 * time.Second

// AppendFrame appends the notice as a frame.
func (n *Notice) AppendFrame(dst []byte) []byte {
	start := len(dst)
	dst = varint.Append(varint.Append(append(dst, 0, 0, 0, 0), n.Total[:]...), uint64(n.Quiet.Milliseconds()), n.Batch)
	if n.Batch > 0 {
		dst = n.Reply.Append(dst)
	}
	return endFrame(dst, start)
}

// ParseNotice reads a node's frame.
func ParseNotice(data []byte) (n Notice, err error) {
	r := varint.Reader{Rest: data}
	n.Total = readCredits(&r)
	n.Quiet = time.Duration(min(r.Uint(), uint64(MaxQuiet.Milliseconds()))) * time.Millisecond
	if n.Batch = r.Uint(); n.Batch > 0 {
		n.Reply, err = ParseReply(r.Rest)
	} else if !r.Done() {
		err = errMessage
	}
	return n, err
}
