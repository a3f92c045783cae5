package observe

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/outage"
)

// A Name is a service in one region.
type Name struct {
	_               struct{} `cbor:",toarray"`
	Service, Region string
}

func (n Name) compare(m Name) int {
	return cmp.Or(cmp.Compare(n.Service, m.Service), cmp.Compare(n.Region, m.Region))
}

// A party is a service with its facts of one window. Sends means that it made some flow, and Reaches that one got through.
type party struct {
	_ struct{} `cbor:",toarray"`
	Name
	Many, Unready, NoAddress, Sends, Reaches bool
}

// A signal says what a row counts. Stored data has these numbers.
type signal uint8

const (
	flows signal = iota
	// entries are the good calls into a middlebox that are meant to go on by the row's relay. They follow its flows.
	entries
	refusals
	requests
	// answered rows say only that a flow succeeded at their port.
	answered
	signals
)

// An index is a place in one of an input's lists.
type index = uint32

// A row has some of a path's calls to a service. In an input that has been built, indexes are in the order of their names.
type row struct {
	outage.Count
	service, caller, via index
	// behind is the caller of some entries, whose path is in via. For other rows it is where bad calls were rejected, plus one.
	behind index
	// The port of entries into a middlebox's relay to another is how many stops of via are their path. The rest lie beyond.
	port, relayPort uint16
	signal          signal
	relay, released bool
}

// An Input has the counts and facts of the windows [At, End). It is longer than one only if they are empty, or are kept by the hour. It is immutable.
type Input struct {
	At, End  hop.Window
	Finality outage.Finality
	// judged is the finality of its rows, which leave out those that are parked.
	judged outage.Finality
	watch  outage.Watch
	// partial means that its first window has yet to end. No such input is stored.
	partial bool
	// Parties and vias are sorted, and so are rows, by service first.
	parties []party
	vias    []string
	rows    []row
	loose
}

// Rows counts them.
func (in *Input) Rows() int { return len(in.rows) }

// Fixed reports whether its rows, which leave out the parked ones, have their owners for good.
func (in *Input) Fixed() bool { return in.judged != outage.Open }

// rowsOf returns those of a party.
func (in *Input) rowsOf(service index) []row {
	rows := in.rows[sort.Search(len(in.rows), func(i int) bool { return in.rows[i].service >= service }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return rows[i].service > service })]
}

// head is an input without its rows, as it is stored.
type head struct {
	At, End          hop.Window
	Finality, Judged outage.Finality
	Watch            outage.Watch
	Parties          []party
	Vias             []string
	Loose            loose
}

const rowColumns = 8

// Append appends the input's encoding to dst.
func (in *Input) Append(dst []byte) []byte {
	dst = packed.AppendString(dst, string(codec.Append(nil, head{in.At, in.End, in.Finality, in.judged, in.watch, in.parties, in.vias, in.loose})))
	return packed.AppendTable(dst, in.rows, rowColumns, func(rows []row, c []packed.Column) {
		for i, r := range rows {
			c[0][i], c[1][i], c[2][i], c[3][i] = uint64(r.service), uint64(r.caller), uint64(r.via), uint64(r.behind)
			c[4][i], c[5][i] = packed.Zigzag(r.Calls), packed.Zigzag(r.Bad)
			c[6][i], c[7][i] = uint64(r.relayPort)<<16|uint64(r.port), uint64(r.signal)<<2|packed.Bit(r.released)<<1|packed.Bit(r.relay)
		}
	})
}

// DecodeInput reads what Append wrote.
func DecodeInput(data []byte) (*Input, error) {
	r := &packed.Reader{Rest: data}
	var h head
	if err := codec.Decode([]byte(r.Text()), &h); err != nil {
		return nil, err
	}
	in := &Input{h.At, h.End, h.Finality, h.Judged, h.Watch, false, h.Parties, h.Vias, nil, h.Loose}
	in.rows = packed.ReadTable(r, nil, rowColumns, func(rows []row, c []packed.Column) {
		for i := range rows {
			rows[i] = row{
				Count:   outage.Count{Calls: packed.Unzigzag(c[4][i]), Bad: packed.Unzigzag(c[5][i])},
				service: index(c[0][i]), caller: index(c[1][i]), via: index(c[2][i]), behind: index(c[3][i]),
				port: uint16(c[6][i]), relayPort: uint16(c[6][i] >> 16), signal: signal(c[7][i] >> 2), released: c[7][i]&2 != 0, relay: c[7][i]&1 != 0,
			}
		}
	})
	for _, row := range in.rows {
		if n := index(len(in.parties)); max(row.service, row.caller) >= n || row.behind > n || row.signal == entries && row.behind == n || int(row.via) >= len(in.vias) || row.signal >= signals {
			r.Fail()
		}
	}
	if !r.Done() {
		return nil, errors.New("an input of the judge is malformed")
	}
	return in, nil
}

// factsOf returns those of a service that only loose rows are about. An input with any lists every service that has an address.
func (in *Input) factsOf(name Name) party {
	at, found := slices.BinarySearchFunc(in.parties, name, func(p party, n Name) int { return p.compare(n) })
	if found {
		return in.parties[at]
	}
	return party{Name: name, NoAddress: true}
}
