package join

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// epoch is the start of a window.
const epoch hop.Time = 1e18

// A handover says who holds an IP or a range from a time on, until its next in time.
type handover struct {
	address.Address
	lease.Span
	at lease.Position
	// until is the time of the next that had come by then.
	until hop.Time
}

// A model is a lease table that is too plain to be wrong.
type model struct {
	events []handover
	// byAddress has the same in order of time, and then of position.
	byAddress          map[address.Address][]handover
	networks           map[string]address.Network
	horizon            hop.Time
	portsFrom, ipsFrom hop.Time
	// While it is broken, no span can be read. Reads and spansRead count the work asked of it.
	broken           bool
	reads, spansRead int
}

func newModel() *model {
	return &model{byAddress: map[address.Address][]handover{}, networks: map[string]address.Network{"": address.Shared}}
}

func (m *model) position() lease.Position {
	if len(m.events) == 0 {
		return 0
	}
	return m.events[len(m.events)-1].at
}

// add applies a handover at the next position.
func (m *model) add(a address.Address, s lease.Span) { m.addAt(m.position()+1, a, s) }

func (m *model) addAt(at lease.Position, a address.Address, s lease.Span) {
	e, own := handover{a, s, at, hop.Forever}, m.byAddress[a]
	if next := firstAfter(own, s.From); next < len(own) {
		e.until = own[next].From
	}
	m.events, m.byAddress[a] = append(m.events, e), slices.Insert(own, firstAfter(own, s.From), e)
}

func firstAfter(events []handover, t hop.Time) int {
	i, _ := slices.BinarySearchFunc(events, t+1, func(e handover, t hop.Time) int { return cmp.Compare(e.From, t) })
	return i
}

func (m *model) holder(a address.Address, v lease.Position, t hop.Time) lease.Span {
	own := m.byAddress[a]
	for _, e := range slices.Backward(own[:firstAfter(own, t)]) {
		if e.at <= v {
			return lease.Span{Party: e.Party, Vacant: e.Vacant}
		}
	}
	return lease.Span{Vacant: true}
}

// hostBits are the sizes of range that tests lease.
var hostBits = []int{0, 2, 4, 8, 24, 32, 128}

func covering(a address.Address) (list []address.Address) {
	for _, n := range hostBits {
		if n <= a.MaxHostBits() {
			list = append(list, a.Widen(n))
		}
	}
	return list
}

func (m *model) owner(a address.Address, v lease.Position, t hop.Time) lease.Span {
	for _, r := range covering(a) {
		if s := m.holder(r, v, t); !s.Vacant {
			return s
		}
	}
	return lease.Span{}
}

// timeline appends what holder says over [from, to). That changes only at events of the addresses.
func (m *model) timeline(dst []lease.Span, addresses []address.Address, from, to hop.Time, holder func(hop.Time) lease.Span) ([]lease.Span, error) {
	if m.broken {
		return dst, errors.New("the archive is damaged")
	}
	times := []hop.Time{from}
	for _, a := range addresses {
		own := m.byAddress[a]
		for _, e := range own[firstAfter(own, from):firstAfter(own, to-1)] {
			times = append(times, e.From)
		}
	}
	slices.Sort(times)
	m.reads, m.spansRead = m.reads+1, m.spansRead+len(times)
	var last lease.Span
	for i, t := range times {
		if s := holder(t); i == 0 || s != last {
			dst, last = append(dst, lease.Span{From: t, Party: s.Party, Vacant: s.Vacant}), s
		}
	}
	return dst, nil
}

func (m *model) Spans(dst []lease.Span, a address.Address, v lease.Position, from, to hop.Time) ([]lease.Span, error) {
	return m.timeline(dst, []address.Address{a}, from, to, func(t hop.Time) lease.Span { return m.holder(a, v, t) })
}

func (m *model) OwnersOf(ips []address.Address, v lease.Position, from, to hop.Time, visit func(address.Address, []lease.Span)) error {
	for _, a := range ips {
		spans, err := m.timeline(nil, covering(a), from, to, func(t hop.Time) lease.Span { return m.owner(a, v, t) })
		if err != nil {
			return err
		}
		visit(a, spans)
	}
	return nil
}

func (m *model) EachChange(u, v lease.Position) iter.Seq[lease.Change] {
	var dst []lease.Change
	first, _ := slices.BinarySearchFunc(m.events, u+1, func(e handover, at lease.Position) int { return cmp.Compare(e.at, at) })
	for _, e := range m.events[first:] {
		if e.at > v {
			break
		}
		dst = append(dst, lease.Change{Address: e.Address, At: e.at, From: e.From, Until: e.until})
	}
	return slices.Values(dst)
}

func (m *model) Changed(u, v lease.Position) bool { return len(slices.Collect(m.EachChange(u, v))) > 0 }

// Addresses leaves out those that were given up before the horizon, as archiving does.
func (m *model) Addresses(v lease.Position) iter.Seq[address.Address] {
	return func(yield func(address.Address) bool) {
		seen := map[address.Address]bool{}
		for _, e := range m.events {
			own := m.byAddress[e.Address]
			if last := own[len(own)-1]; e.at > v || seen[e.Address] || last.Vacant && last.From < m.horizon {
				continue
			}
			if seen[e.Address] = true; !yield(e.Address) {
				return
			}
		}
	}
}

func (m *model) SoleLeases(v lease.Position) iter.Seq2[address.Address, lease.Span] {
	return func(yield func(address.Address, lease.Span) bool) {
		for _, e := range m.events {
			if e.at <= v && !e.Vacant && len(m.byAddress[e.Address]) == 1 && !yield(e.Address, e.Span) {
				return
			}
		}
	}
}

func (m *model) Network(name string) address.Network {
	if n, leased := m.networks[name]; leased {
		return n
	}
	return address.Unleased
}

func (m *model) Horizon() hop.Time { return m.horizon }

func (m *model) IsNobody(id hop.ServiceID) bool { return id == hop.Unattributed }

// A sent batch is some flows and their scope.
type sent struct {
	scope  api.Scope
	flows  []wire.Flow
	period Period
	// A batch with requests has no flows.
	requests []wire.Request
}

type row struct {
	deltaKey
	hop hop.Key
}

// totals are counts as the shards would have them.
type totals map[row]hop.Count

func (t totals) add(r row, c hop.Count) {
	if t[r] = t[r].Plus(c); t[r] == (hop.Count{}) {
		delete(t, r)
	}
}

// join adds the batch's flows to t, one by one, at the newest position.
func (m *model) join(t totals, b sent, late bool) {
	m.joinRequests(t, b, late)
	scope, v := b.scope.Normal(), m.position()
	for _, f := range b.flows {
		when := hop.Time(f.Time)
		owner := func(ip wire.Addr) hop.Party {
			return m.owner(address.From(m.Network(scope.NetworkOf(api.Range(ip.Netip()))), ip.Netip()), v, when).Party
		}
		if when >= b.period.From && when < b.period.Until {
			key := hop.NewKey(owner(f.Src), owner(f.Dst), f.DstPort)
			kind, count := hop.Flow, hop.Count{Flows: 1, Failed: int64(oneIf(f.Failed && (!f.Undirected || f.Translated)))}
			switch {
			case f.Translated:
				kind = hop.Translated
			case f.Undirected:
				kind = hop.Undirected
			case f.Witness:
				kind = hop.Witness
			}
			if kind == hop.Flow && when >= m.portsFrom && key.Caller().Role() == hop.Proxy && f.DstPort == 53 {
				key = key.WithPort(53)
			}
			t.add(row{deltaKey{window: when.Window(), late: late, kind: kind}, key}, count)
			if kind == hop.Flow && !late && when >= m.portsFrom {
				m.joinByPort(t, when, key.Caller(), key.Callee(), address.From(m.Network(scope.NetworkOf(api.Range(f.Dst.Netip()))), f.Dst.Netip()), f.DstPort, count)
			}
			if f.Undirected {
				t.add(row{deltaKey{window: when.Window(), late: late, kind: kind}, hop.NewKey(owner(f.Dst), owner(f.Src), f.SrcPort)}, count)
			}
		}
	}
}

func (m *model) joinByPort(t totals, when hop.Time, caller, callee hop.Party, to address.Address, port uint16, c hop.Count) {
	add := func(kind hop.Kind, caller, callee hop.Party, c hop.Count) {
		t.add(row{deltaKey{window: when.Window(), kind: kind}, hop.PortKey(caller, callee, port)}, c)
	}
	if port != 0 && !callee.KeepsPort() {
		add(hop.Failure, caller, callee, hop.Count{Flows: c.Failed, Failed: c.Failed})
		add(hop.Answered, 0, callee, hop.Count{Flows: 1 - c.Failed})
		if caller.Middlebox() {
			add(hop.Relayed, caller, callee, c)
		}
	}
	if c.Failed > 0 && when >= m.ipsFrom && callee.Service() != hop.Unattributed && callee.Role() != hop.VirtualIP {
		t.add(row{deltaKey{window: when.Window(), kind: hop.FailedAt}, hop.IPKey(hop.HashIP(to.IP), callee, port)}, hop.Count{Flows: 1})
	}
	if c.Failed == 0 || callee.Service() != hop.Unattributed {
		return
	}
	// An owner's last instant comes just before an event.
	first, lastAt, last := when.Floor().Add(-time.Hour), hop.Time(0), hop.Party(0)
	for _, a := range covering(to) {
		own := m.byAddress[a]
		for _, e := range slices.Backward(own[firstAfter(own, max(first, lastAt)):firstAfter(own, when)]) {
			if owner := m.owner(to, m.position(), e.From-1).Party; owner.Service() != hop.Unattributed {
				lastAt, last = e.From, owner
				break
			}
		}
	}
	if last != 0 {
		add(hop.Released, caller, last, c)
	}
}

// drain adds the tally to totals as the shards would.
func (t totals) drain(tb testing.TB, tally *Tally, shards int) totals {
	tb.Helper()
	for shard, deltas := range tally.Drain(hop.NewLayout(shards)) {
		for _, d := range deltas {
			for i, r := range d.Rows {
				if r.Count == (hop.Count{}) || i > 0 && r.Key <= d.Rows[i-1].Key {
					tb.Fatalf("row %d of %v is zero or out of order", i, d.Rows)
				}
				if d.Kind.Shard(r.Key, shards) == shard {
					t.add(row{deltaKey{window: d.Window, late: d.Late, kind: d.Kind, via: d.Via}, r.Key}, r.Count)
				}
			}
		}
	}
	return t
}

func (t totals) mustEqual(tb testing.TB, want totals) {
	tb.Helper()
	all := maps.Clone(t)
	maps.Copy(all, want)
	for r := range all {
		if t[r] != want[r] {
			tb.Fatalf("%v -> %v:%d in %+v has %+v, want %+v", r.hop.Caller(), r.hop.Callee(), r.hop.Port(), r.deltaKey, t[r], want[r])
		}
	}
}

// A storedBlock counts how often it is read.
type storedBlock struct {
	Block
	reads int
}

func blockOf(tb testing.TB, id uint64, batches ...sent) *storedBlock {
	k := &storedBlock{Block: Block{ID: id, Earliest: hop.Forever}}
	parsed, periods := make([]wire.Batch, len(batches)), make([]Period, len(batches))
	for i, b := range batches {
		var err error
		h := wire.Header{Source: "probe", Scope: wire.ScopeFrom(b.scope)}
		parsed[i], err = wire.Parse(new(wire.Encoder).Append(nil, h, b.flows))
		if b.requests != nil {
			parsed[i], err = wire.Parse(new(wire.Encoder).AppendLog(nil, h, b.requests))
			k.Reach = min(cmp.Or(k.Reach, hop.Forever), Reach(&parsed[i]))
		}
		if err != nil {
			tb.Fatal(err)
		}
		periods[i] = b.period
		add := func(t hop.Time) {
			if t >= b.period.From && t < b.period.Until {
				k.Earliest, k.Latest, k.Flows = min(k.Earliest, t), max(k.Latest, t), k.Flows+1
			}
		}
		for _, f := range b.flows {
			add(hop.Time(f.Time))
		}
		for _, r := range b.requests {
			add(hop.Time(r.Time))
		}
	}
	k.Read = func(visit func(*wire.Batch, Period) bool) error {
		k.reads++
		for i := range parsed {
			if !visit(&parsed[i], periods[i]) {
				break
			}
		}
		return nil
	}
	return k
}

// plain returns flows as whole batches with no scope.
func plain(flows ...wire.Flow) (batches []sent) {
	for part := range slices.Chunk(flows, 1000) {
		batches = append(batches, sent{flows: part, period: Always})
	}
	return batches
}

func shared(ip wire.Addr) address.Address { return address.Address{IP: address.IP(ip)} }

func service(id int) hop.Party { return hop.NewParty(hop.ServiceID(id), hop.Plain) }

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// Holder is for breakdowns, which are tested on a real table.
func (*model) Holder(address.Address, hop.Time) (lease.Holder, error) { return lease.Holder{}, nil }

func (*model) InDoubt(*lease.Doubts, []address.Address, lease.Position, hop.Time, hop.Time, func(address.Address, []lease.DoubtSpan)) error {
	return nil
}
