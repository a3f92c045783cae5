package lease

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// flags say what a record is, and what the archive knows of it. They are stored.
type flags uint16

const (
	isRelease flags = 1 << iota
	// superseded says that a later acquire is archived, and ended that the archive has
	// what ends this acquire even if it is until released. Both count from the record's
	// from. They let the events in memory give right answers without the archive.
	superseded
	ended
	// promised marks a copy that was sent as until released.
	promised
	// withdrawn marks no copy, but the retirement of a source that had promised.
	withdrawn
	// recalled marks a stand-in for an archived copy, so that an acquire with any copy in
	// memory has all its sources there.
	recalled
	// harmless marks a late copy that could change no settled window. It has a verdict
	// of its own: that of the first copy.
	harmless
	// contested says that the archive may have an acquire that overlaps this one, so
	// that a further copy may not be harmless. It changes no owner.
	contested
	// hasEnd marks a copy whose details begin with the end of its term. With sighted, that ends no other copy, and nothing ends this one earlier.
	hasEnd
	sighted
	// isClaim marks a revision of a claim, whose details begin with its terms.
	isClaim
	// imposed marks a release that a resync or a retirement has made, and no source has sent, or a tombstone's revision. It changes no owner.
	imposed

	// copyFlags tell the copies of an acquire apart, with their sources and details.
	copyFlags = promised | withdrawn | hasEnd | sighted
)

// A fact is the part of a record that has a fixed size.
type fact struct {
	addr  address.Address
	party hop.Party
	time  hop.Time
	// from is the first instant for which the record counts: its time, or the settled
	// time if it came too late.
	from   hop.Time
	source sourceID
	flags  flags
}

func (f *fact) is(anyOf flags) bool { return f.flags&anyOf != 0 }

// A record is a release, one copy of an acquire, or one revision of a claim. A release has no party, source or details.
type record struct {
	fact
	workload []byte
	// details ends with what packLabels made.
	details []byte
	// verdict is the effective_from that the record's sender was given. It is from,
	// unless the record is harmless.
	verdict hop.Time
	// ref is the record's place in the store that it was read from, if any.
	ref ref
}

// compareEvents orders records by address, workload and time, with an acquire before a
// release at the same instant. An address's claims come after its events. It returns 0 only
// for copies of one event, and for revisions of one claim.
func compareEvents(a, b *record) int {
	if c := a.addr.Compare(b.addr); c != 0 {
		return c
	}
	if a.is(isClaim) || b.is(isClaim) {
		return cmp.Or(cmp.Compare(a.flags&isClaim, b.flags&isClaim), bytes.Compare(a.workload, b.workload), compareClaims(a, b))
	}
	if c := bytes.Compare(a.workload, b.workload); c != 0 {
		return c
	}
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.flags&isRelease, b.flags&isRelease), cmp.Compare(a.party, b.party))
}

// compare is compareEvents with the copies in a fixed order too, and revisions in the order in which they came.
func (r record) compare(o record) int {
	if c := compareEvents(&r, &o); c != 0 {
		return c
	}
	if c := cmp.Or(cmp.Compare(r.ref, o.ref), cmp.Compare(r.flags&imposed, o.flags&imposed)); c != 0 && r.is(isClaim) {
		return c
	}
	return cmp.Or(cmp.Compare(r.from, o.from), cmp.Compare(r.source, o.source), cmp.Compare(r.flags, o.flags), bytes.Compare(r.details, o.details))
}

func sameEvent(a, b *record) bool {
	return (a.time == b.time || a.is(isClaim)) && compareEvents(a, b) == 0
}

// end returns the end of a copy's term or of a revision's possible time, or hop.Forever.
func (r *record) end() hop.Time {
	if r.is(isClaim) {
		return r.terms().Possible.Until
	}
	if !r.is(hasEnd) {
		return hop.Forever
	}
	in := packed.Reader{Rest: r.details}
	return hop.Time(in.Uint())
}

// labels returns what packLabels made.
func (r *record) labels() []byte {
	in := packed.Reader{Rest: r.details}
	if r.is(isClaim) {
		readTerms(&in)
	} else if r.is(hasEnd) {
		in.Uint()
	}
	return in.Rest
}

// maxLabelBytes is all labels, the first one's length, and two separators.
const (
	maxLabelBytes  = 2 + 2*api.MaxNameBytes + 2*(1+api.MaxLabelBytes)
	maxDetailBytes = maxTermsBytes + maxLabelBytes
)

// workloadLabels describe a workload, and are no part of its lease's identity. None has a control character.
type workloadLabels struct{ name, node, zone, version string }

// with settles the labels of two copies. The greatest of each wins, so their order doesn't matter.
func (l workloadLabels) with(o workloadLabels) workloadLabels {
	return workloadLabels{max(l.name, o.name), max(l.node, o.node), max(l.zone, o.zone), max(l.version, o.version)}
}

func (l workloadLabels) split() (name, node, zone, version string) {
	return l.name, l.node, l.zone, l.version
}

// packLabels returns nil if there are none.
func packLabels(l workloadLabels) []byte {
	if l == (workloadLabels{}) {
		return nil
	}
	labels := append(packed.AppendString(nil, l.name), l.node...)
	if l.zone != "" || l.version != "" {
		labels = append(append(append(append(labels, 0), l.zone...), 0), l.version...)
	}
	return labels
}

func unpackLabels(labels []byte) (l workloadLabels) {
	in := packed.Reader{Rest: labels}
	l.name = in.Text()
	l.node, l.zone, _ = strings.Cut(string(in.Rest), "\x00")
	l.zone, l.version, _ = strings.Cut(l.zone, "\x00")
	return l
}

// A packed record starts with its headFlags and these, which say what fields follow.
const (
	hasFrom = 4 << iota
	hasIPv4
	hasFlags
	hasSource
	hasLabels
	hasScope

	headFlags = isRelease | superseded
)

// The sizes of a packed record with every field at its shortest, and at its longest.
const (
	minRecordBytes = 1 + 4 + 8 + 4 + 2
	maxRecordBytes = 4 + 16 + 4 + 3*8 + 4 + binary.MaxVarintLen32 + 2 + api.MaxNameBytes + 2 + maxDetailBytes
)

var errBadRecord = errors.New("malformed lease record")

func (r *record) head() byte {
	return byte(r.flags&headFlags) | hasFrom*bit(r.from != r.time) | hasIPv4*bit(r.addr.IP.Is4()) |
		hasFlags*bit(r.is(^headFlags)) | hasSource*bit(r.source != unknownSource) | hasLabels*bit(len(r.details) > 0) |
		hasScope*bit(r.addr.IsRange() || r.addr.Network != address.Shared)
}

// append packs the record. See docs/formats/lease-table.md.
func (r *record) append(dst []byte) []byte {
	head, le := r.head(), binary.LittleEndian
	dst = append(dst, head)
	if head&hasFlags != 0 {
		dst = r.flags.append(dst)
	}
	if head&hasIPv4 != 0 {
		dst = binary.BigEndian.AppendUint32(dst, r.addr.IP[3])
	} else {
		dst = r.addr.IP.Append(dst)
	}
	if head&hasScope != 0 {
		dst = appendScope(dst, r.addr)
	}
	dst = le.AppendUint64(dst, uint64(r.time))
	if head&hasFrom != 0 {
		dst = le.AppendUint64(dst, uint64(r.from))
	}
	if r.is(harmless) {
		dst = le.AppendUint64(dst, uint64(r.verdict))
	}
	dst = le.AppendUint32(dst, uint32(r.party))
	if head&hasSource != 0 {
		dst = packed.Append(dst, uint64(r.source))
	}
	dst = append(le.AppendUint16(dst, uint16(len(r.workload))), r.workload...)
	if head&hasLabels != 0 {
		dst = append(le.AppendUint16(dst, uint16(len(r.details))), r.details...)
	}
	return dst
}

// parseRecord reads the record that starts data. Its workload and labels point into data.
func parseRecord(data []byte) (r record, rest []byte, err error) {
	in, le := fieldReader{packed.Reader{Rest: data}}, binary.LittleEndian
	head := in.fixed(1)[0]
	r.flags = flags(head) & headFlags
	if head&hasFlags != 0 {
		r.flags = in.flags()
	}
	if head&hasIPv4 != 0 {
		r.addr.IP = address.IP{2: 0xffff, 3: binary.BigEndian.Uint32(in.fixed(4))}
	} else {
		r.addr.IP = in.ip()
	}
	if head&hasScope != 0 {
		in.scope(&r.addr)
	}
	r.time = hop.Time(le.Uint64(in.fixed(8)))
	r.from = r.time
	if head&hasFrom != 0 {
		r.from = hop.Time(le.Uint64(in.fixed(8)))
	}
	r.verdict = r.from
	if r.is(harmless) {
		r.verdict = hop.Time(le.Uint64(in.fixed(8)))
	}
	r.party = hop.Party(le.Uint32(in.fixed(4)))
	if head&hasSource != 0 {
		r.source = sourceID(in.Uint())
	}
	r.workload = in.Bytes(int(le.Uint16(in.fixed(2))))
	if head&hasLabels != 0 {
		r.details = in.Bytes(int(le.Uint16(in.fixed(2))))
	}
	if in.Failed || !r.isSound() {
		return r, nil, errBadRecord
	}
	return r, in.Rest, nil
}

// parseRecords appends all the records in data.
func parseRecords(dst []record, data []byte) ([]record, error) {
	for len(data) > 0 {
		r, rest, err := parseRecord(data)
		if err != nil {
			return dst, err
		}
		dst, data = append(dst, r), rest
	}
	return dst, nil
}

func (r *record) isSound() bool {
	return len(r.workload) <= api.MaxNameBytes && len(r.details) <= maxDetailBytes &&
		0 <= r.time && r.time <= r.from && int(r.addr.HostBits) <= r.addr.MaxHostBits()
}

func appendScope(dst []byte, a address.Address) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(dst, uint16(a.Network)), a.HostBits)
}

// A fieldReader also reads fields of a fixed size, which are zeros once it has failed.
type fieldReader struct{ packed.Reader }

var zeros [16]byte

func (in *fieldReader) fixed(n int) []byte {
	if field := in.Bytes(n); field != nil {
		return field
	}
	return zeros[:n]
}

// wideFlags comes before flags that take two bytes. No record has all the flags of the first.
const wideFlags = 0xff

func (f flags) append(dst []byte) []byte {
	if f < wideFlags {
		return append(dst, byte(f))
	}
	return binary.LittleEndian.AppendUint16(append(dst, wideFlags), uint16(f))
}

func (in *fieldReader) flags() flags {
	if f := in.fixed(1)[0]; f != wideFlags {
		return flags(f)
	}
	return flags(binary.LittleEndian.Uint16(in.fixed(2)))
}

func (in *fieldReader) ip() address.IP {
	b, be := in.fixed(16), binary.BigEndian
	return address.IP{be.Uint32(b), be.Uint32(b[4:]), be.Uint32(b[8:]), be.Uint32(b[12:])}
}

func (in *fieldReader) scope(a *address.Address) {
	b := in.fixed(4)
	a.Network, a.HostBits = address.Network(binary.LittleEndian.Uint16(b)), binary.LittleEndian.Uint16(b[2:])
}

func bit(b bool) byte { return byte(packed.Bit(b)) }
