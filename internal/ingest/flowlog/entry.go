package flowlog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// version is the latest of the entries and snapshots that this release writes.
const version = version8

// An entry's first byte says what follows, and which version's rules it is applied by. It is odd for batches.
const (
	batchesEntryV1 = 1
	commandEntryV1 = 2
	batchesEntryV2 = 3
	commandEntryV3 = 4 // Version 2 wrote it too.
	batchesEntryV3 = 5
	commandEntryV5 = 6 // Version 4 wrote it too.
	batchesEntryV5 = 7
	commandEntryV6 = 8
	batchesEntryV6 = 9
	commandEntry   = 10 // A command.
	batchesEntry   = 11 // The cluster's clock, then batches in frames, each followed by its checksum.

	batchesAt = 1 + 8
	sumBytes  = 4
)

// A verdict says where a batch went.
type verdict = byte

const (
	saved verdict = iota
	late
	duplicate
	lateAgain
	conflict
	misplaced // Its slot belongs to another log.
)

// A fate is what came of one batch of an entry. An entry's result has one for each.
type fate struct {
	verdict verdict
	// closed is the time before which a late batch's flows are in the late ledger, and
	// counted how many of its others were saved now.
	closed  hop.Time
	counted int64
}

// isNew reports whether this copy of the batch is the one that was stored.
func (f fate) isNew() bool { return f.verdict == saved || f.verdict == late }

func (f fate) append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(dst, f.verdict), int64(f.closed)), f.counted)
}

// nextFate reads the first of some encoded fates.
func nextFate(fates []byte) (f fate, rest []byte) {
	closed, n := binary.Varint(fates[1:])
	counted, m := binary.Varint(fates[1+n:])
	return fate{verdict: fates[0], closed: hop.Time(closed), counted: counted}, fates[1+n+m:]
}

// HasBatches reports whether batchesOf can read an entry. Only a leader keeps the bytes of such a one.
func HasBatches(entry []byte) bool {
	return len(entry) >= batchesAt && entry[0] <= batchesEntry && entry[0]%2 == 1
}

// A storedBatch is one of an entry's.
type storedBatch struct {
	wire.Batch
	// sum has its checksum, unless the entry is an old one. Rest is the entry after it.
	sum, rest []byte
}

// checksum spares the replicas from reading the flows, which only the leader counts.
func (b *storedBatch) checksum() uint32 {
	if len(b.sum) == 0 {
		return b.Checksum()
	}
	return binary.LittleEndian.Uint32(b.sum)
}

// Restamp writes into a copy of a batch what its first node has made of its progress and its clock.
func Restamp(data []byte, b *wire.Batch) {
	if wire.Restamp(data, b.CompleteBefore, b.Clock); b.ClockSlow {
		wire.SetClockSlow(data)
	}
}

// appendBatch adds a checked batch to an entry, with the clock that b has now.
func appendBatch(entry, data []byte, b *wire.Batch) []byte {
	entry = wire.AppendFrame(entry, data)
	Restamp(entry[len(entry)-len(data):], b)
	return binary.LittleEndian.AppendUint32(entry, b.Checksum())
}

// batchesOf yields the batches of a batchesEntry, which its leader has checked.
// The batch is valid until the next one.
func batchesOf(entry []byte) iter.Seq2[int, *storedBatch] {
	return func(yield func(int, *storedBatch) bool) {
		b := storedBatch{rest: entry[batchesAt:]}
		for i := 0; len(b.rest) > 0; i++ {
			end := wire.FrameHeaderBytes + wire.FrameSize(b.rest)
			var err error
			if b.Batch, err = wire.Parse(b.rest[wire.FrameHeaderBytes:end]); err != nil {
				panic(fmt.Sprintf("BUG: stored batch: %v", err))
			}
			if b.rest = b.rest[end:]; entry[0] >= batchesEntryV3 {
				b.sum, b.rest = b.rest[:sumBytes], b.rest[sumBytes:]
			}
			if !yield(i, &b) {
				return
			}
		}
	}
}

func clockOf(entry []byte) hop.Time { return hop.Time(binary.LittleEndian.Uint64(entry[1:])) }

func stampBatches(entry []byte, clock hop.Time) {
	entry[0] = batchesEntry
	binary.LittleEndian.PutUint64(entry[1:], uint64(clock))
}

// A command has one of its fields set, but for Ticket.
type command struct {
	Count    *countCommand     `cbor:",omitempty"`
	Move     *moveCommand      `cbor:",omitempty"`
	Park     *parkCommand      `cbor:",omitempty"`
	Source   *api.SourceChange `cbor:",omitempty"`
	Describe *describeCommand  `cbor:",omitempty"`
	Fence    *control.SlotMove `cbor:",omitempty"`
	Adopt    *handover         `cbor:",omitempty"`
	// Drop is the ID of a slot move that has ended.
	Drop uint64 `cbor:",omitempty"`
	// Look asks for the ticket of an order about the source that it names. Ticket goes with Source.
	Look   string               `cbor:",omitempty"`
	Ticket *once.IdempotencyKey `cbor:",omitempty"`
}

func (c command) encode() []byte { return codec.Append([]byte{commandEntry}, c) }

// A countCommand makes a step that counts the batches stored since the last one. It
// also brings in all that the log needs to know of the world, so that replicas agree.
type countCommand struct {
	Clock hop.Time
	// Down says that ingest was down or refusing at some time since the last count.
	Down bool
	// Waiting has the slots whose streams were kept waiting for credit, if any were.
	Waiting *slotSet `cbor:",omitempty"`
	// Absent says that a node is silent or far behind, and Parted that one has gone since the last count, or is going.
	Absent, Parted bool `cbor:",omitempty"`
	// Away names those nodes, Gone the ones that have parted, and Drained the ones that an operator has taken out of use.
	Away, Gone, Drained []string `cbor:",omitempty"`
	// OutOfReach, unless 0, is the time from which a node that is no longer awaited may have refused unknown probes.
	OutOfReach hop.Time `cbor:",omitempty"`
	// Delivered is the last step that every shard has applied.
	Delivered uint64

	// The rest is from one control.View.
	// Version, unless 0, is that of the rules from this entry on. It is set once the cluster has finalized its upgrade from 0.6.0.
	Version                    int `cbor:",omitempty"`
	At                         mark
	CloseBefore, Final, Expiry hop.Time
	SkipSilent                 bool
	Settings                   control.Settings
	StartedAt                  hop.Time `cbor:",omitempty"`
	// Published is the view's LateCap.
	Published hop.Cap `cbor:",omitempty"`
	// FinalCap goes with Version, and turns Final into what is published.
	FinalCap hop.Cap `cbor:",omitempty"`
	// Shards is the layout's, which holds for flows before LayoutBefore. Both are 0 in
	// an entry from before shards could be added.
	Shards       int      `cbor:",omitempty"`
	LayoutBefore hop.Time `cbor:",omitempty"`
	// Giving says that slots wait to leave the log, which must first close as far as their
	// takers have. It does so even in a pause, or an overloaded log could never shed them.
	Giving bool `cbor:",omitempty"`
	// Spared is how far windows may close even in a pause; see relief.
	Spared hop.Time `cbor:",omitempty"`
	// Expected has the announced probes that the log has yet to declare.
	Expected []control.ExpectedProbe `cbor:",omitempty"`
	// Undeclared, unless 0, is the position of the first announcement that did not fit. Nothing closes meanwhile.
	Undeclared lease.Position `cbor:",omitempty"`
	// Released names overdue sources whose machines the lease sources have let go of.
	Released []string `cbor:",omitempty"`
	// Noted lists the log's notices that the view has, so that the log need keep them no longer.
	Noted control.Notices `cbor:",omitempty"`
}

// A mark is a lease position, and the time before which no later one differs from it.
type mark struct {
	_        struct{} `cbor:",toarray"`
	Position lease.Position
	Fixed    hop.Time
	Epoch    hop.Epoch
	// Doubted is where Fixed stops holding for the addresses of the sources that are passed over.
	Doubted hop.Cap
}

// UnmarshalCBOR also reads the marks of earlier releases, which lack the last fields.
func (m *mark) UnmarshalCBOR(data []byte) error {
	type fields mark
	return codec.DecodeGrown(data, (*fields)(m))
}

func markOf(v *control.View) mark {
	return mark{Position: v.Position, Fixed: v.FixedBefore, Epoch: v.Epoch, Doubted: hop.CapAt(v.Doubts.Oldest())}
}

// A moveCommand makes a step that brings some blocks to a later lease position.
type moveCommand struct {
	To     mark
	Blocks []blockAt
	// Deltas is encoded, by shard. A new leader could work them out again, but it
	// would first have to index every block, and live steps would wait for that.
	Deltas [][]byte
	// Lot has the records that it parks, or is nil.
	Lot *join.Lot `cbor:",omitempty"`
}

// A blockAt names a block by its first entry, and gives its lease position.
type blockAt struct {
	_        struct{} `cbor:",toarray"`
	First    uint64
	Position lease.Position
}

// A handover carries some slots' sources from one log to another.
type handover struct {
	Move    control.SlotMove
	Sources []*source
	// The rest is the giver's.
	Uptime   time.Duration
	Closed   hop.Time
	LateCap  hop.Cap `cbor:",omitempty"`
	Position lease.Position
}
