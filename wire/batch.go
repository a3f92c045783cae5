package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/leasemap/leasemap/api"
)

// MaxBatchBytes fits api.MaxFlows flows at the widest, 44 bytes each.
const MaxBatchBytes = 5 << 20

const (
	version  = 1
	lastFlag = 1

	seqAt            = 6
	completeBeforeAt = 14
	clockAt          = 22
	lostAt           = 30
	namesAt          = 34

	// The content starts with the count, then the earliest and latest times.
	countBytes = 4
	columnsAt  = countBytes + 16
)

// The columns, in the order that they are stored.
const (
	gapLow = iota // Nanoseconds since the flow before.
	gapHigh
	srcWords
	dstWords    = srcWords + 4
	srcPort     = dstWords + 4
	dstPort     = srcPort + 1
	columnCount = dstPort + 1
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
	Last                  bool
	Lost                  uint64

	// Flows is how many flows the batch has. If it has any, their times lie
	// between Earliest and Latest, both included.
	Flows            int
	Earliest, Latest int64

	content []byte
}

// Parse reads a batch's header, in a time that does not depend on its flows. A
// batch from outside must also pass Columns.Check.
func Parse(data []byte) (Batch, error) {
	le := binary.LittleEndian
	if len(data) > 0 && data[0] != version {
		return Batch{}, fmt.Errorf("the batch has format version %d, and this release reads version %d", data[0], version)
	}
	if len(data) < namesAt {
		return Batch{}, errShort
	}
	runAt := namesAt + int(le.Uint16(data[2:]))
	contentAt := runAt + int(le.Uint16(data[4:]))
	if len(data) < contentAt+countBytes {
		return Batch{}, errShort
	}
	b := Batch{
		Source: data[namesAt:runAt], Run: data[runAt:contentAt], Seq: le.Uint64(data[seqAt:]),
		CompleteBefore: int64(le.Uint64(data[completeBeforeAt:])), Clock: int64(le.Uint64(data[clockAt:])),
		Last: data[1]&lastFlag != 0, Lost: uint64(le.Uint32(data[lostAt:])),
		Flows: int(le.Uint32(data[contentAt:])), content: data[contentAt:],
	}
	if b.Flows == 0 {
		return b, nil
	}
	if len(b.content) < columnsAt {
		return Batch{}, errShort
	}
	b.Earliest, b.Latest = int64(le.Uint64(b.content[countBytes:])), int64(le.Uint64(b.content[countBytes+8:]))
	return b, nil
}

// Header returns a copy of the batch's header.
func (b *Batch) Header() Header {
	return Header{string(b.Source), string(b.Run), b.Seq, b.CompleteBefore, b.Clock, b.Last, b.Lost}
}

// Checksum covers the flows alone. It tells a retry from a reuse of the name.
func (b *Batch) Checksum() uint32 { return crc32.Checksum(b.content, castagnoli) }

// AppendFlows appends the batch's flows in time order, or none if it is malformed.
func (b *Batch) AppendFlows(dst []Flow) []Flow {
	var c Columns
	if c.Open(b) != nil {
		return dst
	}
	times, srcs, dsts := c.Times(), c.Srcs(), c.Dsts()
	srcPorts, dstPorts := c.SrcPorts(), c.DstPorts()
	for i, t := range times {
		dst = append(dst, Flow{t, srcs[i], dsts[i], uint16(srcPorts[i]), uint16(dstPorts[i])})
	}
	return dst
}

// checkHeader applies the rules of a JSON request to the header.
func (b *Batch) checkHeader() *api.Error {
	if b.Flows > api.MaxFlows {
		return api.Errorf(api.CodeTooLarge, "%d flows in one batch; the limit is %d", b.Flows, api.MaxFlows)
	}
	if b.CompleteBefore < 0 || b.Clock < 0 || b.Earliest < 0 {
		return api.Errorf(api.CodeInvalid, "the batch has a time before 1970")
	}
	if err := api.CheckBatchName(string(b.Source), string(b.Run), b.Seq, b.Flows); err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	return nil
}
