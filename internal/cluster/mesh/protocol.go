package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	magic = "LMPEER"
	// version covers the framing. Raising it rules out a rolling upgrade: what is in frames follows the cluster version.
	version          = 8
	maxAddrBytes     = 255
	frameHeaderBytes = 12
)

var (
	le          = binary.LittleEndian
	errNotAPeer = errors.New("the other end is not a leasemap peer port, or only one end uses TLS")
	errChecksum = errors.New("a frame failed its checksum")
)

// filler is the payload of a frame that is not delivered. It is longer than a jumbo packet.
var filler = make([]byte, 9600)

// otherVersion is the refusal of a peer that runs another release.
type otherVersion uint16

func (v otherVersion) Error() string {
	return fmt.Sprintf("the other node speaks peer protocol version %d, and this one only version %d", v, version)
}

// A hello is what each end of a connection sends first.
type hello struct {
	class Class
	addr  string
}

func (h hello) encode() []byte {
	b := le.AppendUint16([]byte(magic), version)
	return append(append(b, byte(h.class), byte(len(h.addr))), h.addr...)
}

func readHello(r io.Reader) (hello, error) {
	b := make([]byte, len(magic)+4)
	if _, err := io.ReadFull(r, b); err != nil {
		return hello{}, fmt.Errorf("no greeting (check that both ends agree on TLS): %w", err)
	}
	if string(b[:len(magic)]) != magic {
		return hello{}, errNotAPeer
	}
	b = b[len(magic):]
	if theirs := le.Uint16(b); theirs != version {
		return hello{}, otherVersion(theirs)
	}
	if Class(b[2]) >= classes {
		return hello{}, fmt.Errorf("unknown traffic class %d", b[2])
	}
	addr := make([]byte, b[3])
	_, err := io.ReadFull(r, addr)
	return hello{Class(b[2]), string(addr)}, err
}

// appendFrameHeader appends the length and checksum of parts, and a checksum of
// those, so that a damaged length can't leave the reader waiting.
func appendFrameHeader(b []byte, parts [][]byte) []byte {
	var size, sum uint32
	for _, part := range parts {
		size += uint32(len(part))
		sum = platform.Checksum(sum, part)
	}
	b = le.AppendUint32(le.AppendUint32(b, size), sum)
	return le.AppendUint32(b, platform.Checksum(0, b[len(b)-8:]))
}

// A frameReader reads frames, each into memory that nothing else uses.
type frameReader struct {
	r      io.Reader
	spares *spares
	header [frameHeaderBytes]byte
}

func (f *frameReader) next() ([]byte, error) {
	h := f.header[:]
	if _, err := io.ReadFull(f.r, h); err != nil {
		return nil, err
	}
	if le.Uint32(h[8:]) != platform.Checksum(0, h[:8]) {
		return nil, errChecksum
	}
	size := le.Uint32(h)
	if size > MaxFrameBytes {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, MaxFrameBytes)
	}
	frame := f.spares.take(int(size))
	if _, err := io.ReadFull(f.r, frame); err != nil {
		return nil, err
	}
	if le.Uint32(h[4:]) != platform.Checksum(0, frame) {
		return nil, errChecksum
	}
	return frame, nil
}
