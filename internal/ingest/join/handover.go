package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// maxOwnSpans bounds the addresses whose own leases are cached. Beyond it all are read again.
const maxOwnSpans = 1 << 12

// An ownKey is an IP at one position of the lease table.
type ownKey struct {
	ip address.Address
	at lease.Position
}

// fellToRange reports whether an IP's own leases give it to a party at from, and to no other through last. Any other owner is then a range around it.
func (o *owners) fellToRange(w endWord, wide wideAddresses, holder hop.Party, from, last hop.Time, v version) bool {
	var spare address.Address
	key := ownKey{*o.addressOf(w, wide, &spare), v.position}
	spans := o.ownSpans[key]
	if len(spans) == 0 || spans[0].From > from {
		var err error
		if spans, err = o.leases.Spans(nil, key.ip, v.position, from.Floor(), hop.Forever); err != nil {
			o.err = err
			return false
		}
		if o.ownSpans == nil || len(o.ownSpans) >= maxOwnSpans {
			o.ownSpans = map[ownKey][]lease.Span{}
		}
		o.ownSpans[key] = spans
	}
	for len(spans) > 1 && spans[1].From <= from {
		spans = spans[1:]
	}
	return spans[0].Party == holder && !slices.ContainsFunc(spans, func(s lease.Span) bool { return s.From <= last && s.Party != 0 && s.Party != holder })
}
