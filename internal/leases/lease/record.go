package lease

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An address is an IPv6 or IPv4-mapped address. Unlike netip.Addr it holds no pointer.
type address [16]byte

func (a address) netip() netip.Addr { return netip.AddrFrom16(a).Unmap() }

func (a address) compare(b address) int { return bytes.Compare(a[:], b[:]) }

// A fact is an acquire or a release, apart from its workload.
type fact struct {
	addr address
	time hop.Time
	// from is the first instant for which the event counts: its time, or its
	// effective_from if it came too late.
	from    hop.Time
	party   hop.Party
	release bool
	// ended marks an acquire that an archived event had already ended by from. It
	// lets the events in memory give right answers without the archive.
	ended bool
}

// A record is an acquire or a release.
type record struct {
	fact
	workload []byte
}

// compare orders records by address, workload and time, with an acquire before a
// release at the same instant. It returns 0 only for copies of one event.
func (r record) compare(o record) int {
	if c := r.addr.compare(o.addr); c != 0 {
		return c
	}
	return cmp.Or(bytes.Compare(r.workload, o.workload), cmp.Compare(r.time, o.time),
		cmp.Compare(bit(r.release), bit(o.release)), cmp.Compare(r.party, o.party))
}

// The flags that start a packed record.
const (
	flagRelease = 1 << iota
	flagEnded
	flagTooLate
	flagIPv4
	flagsEnd
)

// maxRecordBytes is the flags, address, two times, party, length and workload.
const maxRecordBytes = 1 + 16 + 8 + 8 + 4 + 2 + api.MaxNameBytes

var errBadRecord = errors.New("malformed lease record")

func (r record) flags() byte {
	return flagRelease*bit(r.release) | flagEnded*bit(r.ended) | flagTooLate*bit(r.from != r.time) | flagIPv4*bit(r.addr.netip().Is4())
}

func (r record) append(dst []byte) []byte {
	addr, flags := r.addr[:], r.flags()
	if flags&flagIPv4 != 0 {
		addr = addr[12:]
	}
	dst = append(append(dst, flags), addr...)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(r.time))
	if flags&flagTooLate != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(r.from))
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.party))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(r.workload)))
	return append(dst, r.workload...)
}

// parseRecord reads the record that starts data. Its workload points into data.
func parseRecord(data []byte) (r record, rest []byte, err error) {
	if len(data) == 0 || data[0] >= flagsEnd {
		return r, nil, errBadRecord
	}
	flags, addrLen, timesLen := data[0], 16, 8
	if flags&flagIPv4 != 0 {
		addrLen, r.addr[10], r.addr[11] = 4, 0xff, 0xff
	}
	if flags&flagTooLate != 0 {
		timesLen = 16
	}
	if data = data[1:]; len(data) < addrLen+timesLen+6 {
		return r, nil, errBadRecord
	}
	r.release, r.ended = flags&flagRelease != 0, flags&flagEnded != 0
	data = data[copy(r.addr[16-addrLen:], data):]
	r.time = hop.Time(binary.LittleEndian.Uint64(data))
	r.from = hop.Time(binary.LittleEndian.Uint64(data[timesLen-8:]))
	r.party = hop.Party(binary.LittleEndian.Uint32(data[timesLen:]))
	n := int(binary.LittleEndian.Uint16(data[timesLen+4:]))
	if data = data[timesLen+6:]; n > len(data) || n > api.MaxNameBytes || r.time < 0 || r.from < r.time {
		return r, nil, errBadRecord
	}
	r.workload = data[:n:n]
	return r, data[n:], nil
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}
