package region

import (
	"encoding/base64"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// recordSource is the one source of an api.LeaseRecord.
const recordSource = "export"

var everyAddress = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// A recordCursor says where a page of a record begins. The zero value is the first's.
type recordCursor struct {
	// Service, unless empty, is the last whose routes have come. Those come before any address.
	Service string `cbor:",omitempty"`
	// Address is the last that has come, whole or else up to Until.
	Address *address.Address `cbor:",omitempty"`
	Until   hop.Time         `cbor:",omitempty"`
}

// longCursor begins all but those that are only an address, which release 0.6.0 reads too.
const longCursor = "."

func (c recordCursor) String() string {
	if c.Address != nil && c.Until == 0 {
		return base64.RawURLEncoding.EncodeToString(codec.Append(nil, c.Address))
	}
	return longCursor + base64.RawURLEncoding.EncodeToString(codec.Append(nil, c))
}

func parseRecordCursor(text string) (c recordCursor, ok bool) {
	var into any = &c.Address
	packed, long := strings.CutPrefix(text, longCursor)
	if long {
		into = &c
	}
	raw, err := base64.RawURLEncoding.DecodeString(packed)
	if err != nil || codec.Decode(raw, into) != nil {
		return recordCursor{}, text == ""
	}
	return c, c.Address != nil && c.Service == "" || c.Service != "" && c == recordCursor{Service: c.Service}
}

// A recorder makes one page of a record.
type recorder struct {
	table     *lease.Table
	from, to  hop.Time
	room      int
	byNetwork map[string][]api.Claim
}

// Record returns a page of the owners and routes that a cluster goes by in [from, to). Unlike Export, it has the peers' too.
// The first page reaches back as far as a request of that range may have begun, and each gives the from of the next.
func Record(view *control.View, table *lease.Table, from, to hop.Time, after string) (*api.LeaseRecord, *api.Error) {
	cursor, ok := parseRecordCursor(after)
	if !ok {
		return nil, api.Errorf(api.CodeInvalid, "after is not the next of an earlier page")
	}
	if after == "" {
		from = from.Add(-api.MaxRequestSpan)
	}
	oldest := shard.RetentionOf(view).Start.Start().Add(-api.MaxRequestSpan) // The table keeps two hours more than retention.
	r := recorder{table: table, from: max(from, oldest, 1), to: to, room: pageBytes, byNetwork: map[string][]api.Claim{}}
	if after == "" {
		r.addRoles()
	}
	next, err := r.fill(cursor)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	record := &api.LeaseRecord{Region: view.Regions.Name, From: r.from.UTC(), SettledBefore: view.PublishedSettled().UTC(), Requests: []api.LeaseRequest{}}
	if next != nil {
		record.Next = next.String()
	}
	if after == "" {
		record.Requests = append(record.Requests, api.LeaseRequest{Source: recordSource, Open: true, Run: "1", Clock: view.Clock.UTC()})
	}
	for _, network := range slices.Sorted(maps.Keys(r.byNetwork)) {
		for claims := range slices.Chunk(r.byNetwork[network], requestClaims) {
			request := api.LeaseRequest{Source: recordSource, Epoch: 1, Claims: claims}
			if network != "" {
				request.Scope = api.Scope{Network: network, Local: everyAddress}
			}
			record.Requests = append(record.Requests, request)
		}
	}
	return record, nil
}

// fill returns the cursor of the next page, or nil.
func (r *recorder) fill(c recordCursor) (*recordCursor, error) {
	if c.Until != 0 {
		return r.addSlice(*c.Address, max(r.from, c.Until))
	}
	if c.Address == nil {
		for service, tenures := range r.table.RoutesAfter(c.Service, r.from) {
			for _, t := range tenures {
				r.add("", t.Claim(service), t.From, (&lease.Tenure{Service: service, Workload: t.Backend}).Bytes())
			}
			if r.room <= 0 {
				return &recordCursor{Service: service}, nil
			}
		}
	}
	addresses, more, err := r.table.AddressesAfter(c.Address, r.from, lease.Bound{Addresses: pageRecords, Records: pageRecords})
	if err != nil || len(addresses) == 0 {
		return nil, err
	}
	if len(addresses) == 1 { // It may be too much for a page.
		next, err := r.addSlice(addresses[0], r.from)
		if err != nil || next.Until == 0 && !more {
			return nil, err
		}
		return next, nil
	}
	last, err := r.addTenures(addresses, r.from, hop.Forever)
	if err != nil || last == addresses[len(addresses)-1] && !more {
		return nil, err
	}
	return &recordCursor{Address: &last}, nil
}

// addRoles adds those of all middleboxes, since one may have no sure address in the range.
func (r *recorder) addRoles() {
	for _, t := range r.table.LeasedRoles(r.from) {
		if c := t.Claim(t.Backend); t.From < r.to {
			c.ID = api.LeasedRoleID + strconv.Itoa(int(t.BackendPort))
			r.byNetwork[""] = append(r.byNetwork[""], c)
		}
	}
}

// addSlice adds as much of one address's time as fits a page.
func (r *recorder) addSlice(a address.Address, from hop.Time) (*recordCursor, error) {
	until, err := r.table.EndOfRecords(a, from, pageRecords)
	if err == nil {
		_, err = r.addTenures([]address.Address{a}, from, until)
	}
	if until >= r.to {
		until = 0
	}
	return &recordCursor{Address: &a, Until: until}, err
}

// addTenures returns the last of the addresses that it had room for.
func (r *recorder) addTenures(addresses []address.Address, from, until hop.Time) (last address.Address, err error) {
	err = r.table.Tenures(addresses, func(address.Address) hop.Time { return from }, until, pageRecords, func(a address.Address, tenures []lease.Tenure) bool {
		for _, t := range tenures {
			if t.Until = min(t.Until, until); t.From >= until {
				break
			}
			c := t.Claim(a)
			if t.Service == api.Unattributed { // A claim that is only possible leaves its address to nobody.
				c.Service, c.Workload, c.Possible, c.Sure = "nobody", "nobody", c.Sure, api.Period{}
			}
			r.add(r.table.NetworkName(a.Network), c, t.From, t.Bytes())
		}
		last = a
		return r.room > 0
	})
	return last, err
}

func (r *recorder) add(network string, c api.Claim, start hop.Time, bytes int) {
	if c.ID = strconv.FormatInt(int64(start), 36); start < r.to {
		r.byNetwork[network], r.room = append(r.byNetwork[network], c), r.room-bytes
	}
}
