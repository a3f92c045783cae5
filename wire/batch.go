package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/leasemap/leasemap/api"
)

// MaxBatchBytes fits api.MaxFlows flows at the widest, under 45 bytes each, and api.MaxRequests requests of under 90.
const MaxBatchBytes = 5 << 20

const (
	// version 1 has no flag but lastFlag, and version 2 none after marksFlag. Only requests need version 4: see InVersion3.
	version, version3 = 4, 3

	seqAt            = 6
	completeBeforeAt = 14
	clockAt          = 22
	lostAt           = 30
	namesAt          = 34

	// After its scope, the content has the count, then the earliest and latest times.
	countBytes = 4
	columnsAt  = countBytes + 16
)

// Each flag but lastFlag and clockSlowFlag announces an optional part. A batch without them has the
// content that it had in version 1, so a retry is known across an upgrade.
const (
	lastFlag = 1 << iota
	watchingFlag
	blindFlag
	scopeFlag
	marksFlag
	uncountedFlag
	requestsFlag
	clockSlowFlag
)

// knownFlags has those of each version.
var knownFlags = [version + 1]byte{1: lastFlag, 2: marksFlag<<1 - 1, 3: clockSlowFlag<<1 - 1, 4: clockSlowFlag<<1 - 1}

// leastVersion returns the first version that has all the flags.
func leastVersion(flags byte) byte {
	v := byte(1)
	for flags&^knownFlags[v] != 0 {
		v++
	}
	return v
}

// The bits of a record's marks, one for each flag of a Flow. No other may be set.
//
// A translated witness that has failed lacks MarkWitness. Release 0.5.1 refused that, and took one with all three
// marks for good. So the records that it stored are retracted as they were counted.
const (
	MarkFailed = 1 << iota
	MarkWitness
	MarkUndirected
	MarkTranslated

	// MarkBits is how many there are.
	MarkBits = iota
	// MarksUncounted are those that keep a record out of the totals of flows.
	MarksUncounted = MarkWitness | MarkUndirected | MarkTranslated
)

// The columns, in the order that they are stored.
const (
	gapLow = iota // Nanoseconds since the flow before.
	gapHigh
	srcWords
	dstWords    = srcWords + 4
	srcPort     = dstWords + 4
	dstPort     = srcPort + 1
	marks       = dstPort + 1 // Only with marksFlag.
	columnCount = marks + 1
)

var (
	errShort   = errors.New("the batch is cut short")
	errColumns = errors.New("the batch's columns don't fit its count of flows")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A Batch is a view of encoded bytes, which must not change while it is in use.
type Batch struct {
	Source, Run           []byte
	Seq                   uint64
	CompleteBefore, Clock int64
	Last, ClockSlow       bool
	Lost                  uint64
	WatchingSince         int64
	Blind                 []byte
	// Scope has the bytes of a [Scope]. Equal scopes have equal bytes if an Encoder wrote them.
	Scope []byte

	// Flows is how many records the batch has, of any kind. If it has any, their times lie
	// between Earliest and Latest, both included.
	Flows            int
	Earliest, Latest int64
	// Uncounted is how many of the records are witnesses, undirected or requests.
	Uncounted int
	// Requests says that each record is a [Request].
	Requests bool
	// Version4 says that it has that version, which no cluster takes before it has version 9.
	Version4 bool

	// content is what a retry must repeat, and body is the end of it, from the count on.
	content, body []byte
	marked        bool
}

// Parse reads a batch's header, in a time that does not depend on its flows. A
// batch from outside must also pass Columns.Check.
func Parse(data []byte) (Batch, error) {
	le := binary.LittleEndian
	if len(data) > 0 && (data[0] == 0 || data[0] > version) {
		return Batch{}, fmt.Errorf("the batch has format version %d, and this release reads up to version %d", data[0], version)
	}
	if len(data) < namesAt {
		return Batch{}, errShort
	}
	flags := data[1]
	if data[0] == 1 {
		flags &= lastFlag
	} else if unknown := flags &^ knownFlags[data[0]]; unknown != 0 {
		return Batch{}, fmt.Errorf("the batch has the unknown flags %#x", unknown)
	}
	r := cursor{rest: data[namesAt:]}
	b := Batch{
		Source: r.take(int(le.Uint16(data[2:]))), Run: r.take(int(le.Uint16(data[4:]))), Seq: le.Uint64(data[seqAt:]),
		CompleteBefore: int64(le.Uint64(data[completeBeforeAt:])), Clock: int64(le.Uint64(data[clockAt:])),
		Last: flags&lastFlag != 0, Lost: uint64(le.Uint32(data[lostAt:])), marked: flags&marksFlag != 0, Requests: flags&requestsFlag != 0,
		ClockSlow: flags&clockSlowFlag != 0, Version4: data[0] > version3,
	}
	if flags&watchingFlag != 0 {
		b.WatchingSince = r.time()
	}
	if flags&blindFlag != 0 {
		b.Blind = r.sized()
	}
	b.content = r.rest
	if flags&scopeFlag != 0 {
		b.Scope = r.sized()
	}
	if flags&uncountedFlag != 0 {
		b.Uncounted = int(r.number(countBytes))
	}
	b.body = r.rest
	b.Flows = int(r.number(countBytes))
	if b.Requests {
		b.Uncounted = b.Flows
	}
	if b.Flows > 0 {
		b.Earliest, b.Latest = r.time(), r.time()
	}
	if r.short {
		return Batch{}, errShort
	}
	return b, nil
}

// Header returns a copy of the batch's header.
func (b *Batch) Header() Header {
	return Header{
		Source: string(b.Source), Run: string(b.Run), Seq: b.Seq, CompleteBefore: b.CompleteBefore, Clock: b.Clock,
		Last: b.Last, ClockSlow: b.ClockSlow, Lost: b.Lost, WatchingSince: b.WatchingSince, Blind: string(b.Blind), Scope: Scope(b.Scope),
	}
}

// Checksum covers the flows and their scope. It tells a retry from a reuse of the name.
func (b *Batch) Checksum() uint32 { return crc32.Checksum(b.content, castagnoli) }

// AppendFlows appends the batch's flows in time order, or none if it is malformed or has requests.
func (b *Batch) AppendFlows(dst []Flow) []Flow {
	var c Columns
	if b.Requests || c.Open(b) != nil {
		return dst
	}
	return c.AppendFlows(dst)
}

// checkHeader applies the rules of a JSON request to the header.
func (b *Batch) checkHeader() *api.Error {
	if b.Flows > api.MaxFlows {
		return api.Errorf(api.CodeTooLarge, "%d flows in one batch; the limit is %d", b.Flows, api.MaxFlows)
	}
	if b.Requests && b.Flows > api.MaxRequests {
		return api.Errorf(api.CodeTooLarge, "%d requests in one batch; the limit is %d", b.Flows, api.MaxRequests)
	}
	if b.CompleteBefore < 0 || b.Clock < 0 || b.WatchingSince < 0 || b.Earliest < 0 {
		return api.Errorf(api.CodeInvalid, "the batch has a time before 1970")
	}
	err := cmp.Or(api.CheckBatchName(string(b.Source), string(b.Run), b.Seq, b.Flows), api.CheckBlind(string(b.Blind)))
	if err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	return nil
}
