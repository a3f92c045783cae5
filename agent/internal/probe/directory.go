package probe

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A directory finds announcements by address and time.
type directory struct {
	ranges map[netip.Prefix][]listing
	// lengths has each length that a range has had.
	lengths  []int
	forwards map[port][]listing
}

// A port is one that a machine may forward.
type port struct {
	protocol uint8
	address  netip.AddrPort
}

// A listing is the rest of an announcement. A fleet may have one for each container.
type listing struct {
	source       string
	own          bool
	backend      netip.AddrPort
	since, until int64 // In Unix nanoseconds.
}

const noEnd = math.MaxInt64

func (l listing) holds(nanos int64) bool { return l.since <= nanos && nanos < l.until }

func newDirectory() directory {
	return directory{ranges: map[netip.Prefix][]listing{}, forwards: map[port][]listing{}}
}

// put adds an announcement, or changes its end.
func (d *directory) put(a api.Announcement) {
	l := listing{source: a.Source, own: a.Own, backend: a.Forward.Backend, since: a.Since.UnixNano(), until: noEnd}
	if !a.Until.IsZero() {
		l.until = a.Until.UnixNano()
	}
	if l.backend.IsValid() {
		p := port{a.Forward.Protocol, netip.AddrPortFrom(a.Range.Addr(), a.Forward.Port)}
		d.forwards[p] = withListing(d.forwards[p], l)
		return
	}
	d.ranges[a.Range] = withListing(d.ranges[a.Range], l)
	if !slices.Contains(d.lengths, a.Range.Bits()) {
		d.lengths = append(d.lengths, a.Range.Bits())
	}
}

func withListing(listings []listing, l listing) []listing {
	for i, old := range listings {
		if old.until = l.until; old == l {
			listings[i] = l
			return listings
		}
	}
	return append(listings, l)
}

// owns reports whether ip was a machine's own address at a time.
func (d *directory) owns(ip netip.Addr, nanos int64) bool {
	return slices.ContainsFunc(d.ranges[api.Range(ip)], func(l listing) bool { return l.own && l.holds(nanos) })
}

// hosts reports whether ip was in a range of guests at a time, other than those in except.
func (d *directory) hosts(ip netip.Addr, nanos int64, except map[netip.Prefix]bool) bool {
	return slices.ContainsFunc(d.lengths, func(bits int) bool {
		p, err := ip.Prefix(bits)
		return err == nil && !except[p] && slices.ContainsFunc(d.ranges[p], func(l listing) bool { return !l.own && l.holds(nanos) })
	})
}

// backend returns where a port was forwarded to at a time.
func (d *directory) backend(p port, nanos int64) (backend netip.AddrPort, found bool) {
	var newest listing
	for _, l := range d.forwards[p] {
		if l.holds(nanos) && l.since > newest.since {
			newest = l
		}
	}
	return newest.backend, newest.backend.IsValid()
}

// endBy ends each announcement at t, unless it ends sooner or is put again.
func (d *directory) endBy(t time.Time) {
	d.rewrite(func(listings []listing) []listing {
		for i := range listings {
			listings[i].until = min(listings[i].until, t.UnixNano())
		}
		return listings
	})
}

// forget drops the announcements that ended before t.
func (d *directory) forget(t time.Time) {
	d.rewrite(func(listings []listing) []listing {
		return slices.DeleteFunc(listings, func(l listing) bool { return l.until < t.UnixNano() })
	})
}

func (d *directory) rewrite(change func([]listing) []listing) {
	rewriteEach(d.ranges, change)
	rewriteEach(d.forwards, change)
}

func rewriteEach[K comparable](m map[K][]listing, change func([]listing) []listing) {
	for key, listings := range m {
		m[key] = change(listings)
	}
	maps.DeleteFunc(m, func(_ K, listings []listing) bool { return len(listings) == 0 })
}
