package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// A stream starts as GET StreamPath with the headers "Connection: Upgrade" and "Upgrade: "
// and a protocol. After the 101 answer, all that either side sends is in frames.
const (
	StreamPath = "/v1/flows/stream"
	// With StreamProtocol the client sends a batch, and the node answers with a [Reply],
	// one at a time.
	StreamProtocol = "leasemap-flows/1"
	// With CreditProtocol the client sends an [Ask] for credit, and batches against the
	// credit that it has. The node sends a [Notice] of credit, or of a batch's fate.
	CreditProtocol = "leasemap-flows/2"
)

// FrameHeaderBytes is the size of the length that starts a frame.
const FrameHeaderBytes = 4

// MaxReplyBytes bounds a Reply or a Notice. The largest is an Answer with two full lists, at 33 bytes an address.
const MaxReplyBytes = 20 << 10

// ErrFrameTooLarge means that a frame announced more bytes than its reader takes.
var ErrFrameTooLarge = errors.New("frame is too large")

// AppendFrame appends payload after its length.
func AppendFrame(dst, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(payload))), payload...)
}

// FrameSize returns the length of the payload that follows header.
func FrameSize(header []byte) int { return int(binary.LittleEndian.Uint32(header)) }

// ReadFrame reads one frame and returns its payload, in buf if that has room.
func ReadFrame(r io.Reader, buf []byte, limit int) ([]byte, error) {
	buf = resize(buf, FrameHeaderBytes)
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	size := FrameSize(buf)
	if size > limit {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameTooLarge, size, limit)
	}
	buf = resize(buf, size)
	_, err := io.ReadFull(r, buf)
	return buf, err
}

// A Reply is the fate of one attempt to send a batch: a Status or an Err. That of a Query is an Answer or an Err.
type Reply struct {
	Status api.Verdict
	Answer *api.ProbedAnswer
	Err    *api.Error
	// Forwarded says that the node does not lead the source's log, so the
	// client's routing is out of date.
	Forwarded bool
	// ClosedBefore goes with api.Late, and is as in an api.FlowResponse.
	ClosedBefore int64
}

// verdicts are indexed by a reply's first byte, in which 0 stands for a refusal.
var verdicts = []api.Verdict{"", api.Saved, api.Duplicate, api.Late}

// Append appends the reply's encoding to dst.
func (r Reply) Append(dst []byte) []byte {
	if r.Answer != nil {
		return appendAnswer(append(dst, byte(Query)), r.Answer)
	}
	var forwarded byte
	if r.Forwarded {
		forwarded = 1
	}
	if r.Err == nil {
		dst = append(dst, byte(slices.Index(verdicts, r.Status)), forwarded)
		if r.Status == api.Late {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(r.ClosedBefore))
		}
		return dst
	}
	dst = append(dst, 0, forwarded, byte(len(r.Err.Code)))
	return append(append(dst, r.Err.Code...), r.Err.Message...)
}

// ParseReply reads what Append wrote.
func ParseReply(data []byte) (Reply, error) {
	if len(data) > 0 && Kind(data[0]) == Query {
		answer, err := parseAnswer(data[1:])
		return Reply{Answer: answer}, err
	}
	if len(data) < 2 || int(data[0]) >= len(verdicts) || data[0] == 0 && (len(data) < 3 || len(data) < 3+int(data[2])) {
		return Reply{}, errors.New("malformed reply")
	}
	r := Reply{Status: verdicts[data[0]], Forwarded: data[1] == 1}
	if data[0] == 0 {
		end := 3 + int(data[2])
		r.Err = &api.Error{Code: api.Code(data[3:end]), Message: string(data[end:])}
	}
	if r.Status == api.Late {
		r.ClosedBefore = (&cursor{rest: data[2:]}).time()
	}
	return r, nil
}
