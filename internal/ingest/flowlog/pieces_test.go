package flowlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"iter"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// A real group refuses entries over 48 MiB, which takes 200 scanners to pass.
var (
	entryLimit = flag.Int("entry-limit", 5<<20, "the most bytes that a scanned log or its shard stores in an entry")
	scanners   = flag.Int("scanners", 21, "how many services scan all of a gateway's ports")
)

const (
	ports     = 1 << 16
	gatewayID = 1000
)

// A scan is a log whose one block has a flow from each scanner to each port of its own gateway.
// Address 10.0.0.N is scanner N's from position 2 on, and another service's before.
type scan struct {
	*takeover
	view control.View
	// The shard has these counts. It loses the answer to every third entry.
	pieces  piece.Joiner
	counts  map[hop.ServiceID]int64
	answers int
}

func startScan(t *testing.T) *scan {
	s := &scan{takeover: &takeover{T: t, world: sim.NewWorld(1), entries: [][]byte{nil}}, counts: map[hop.ServiceID]int64{}}
	s.view = control.View{Position: 1, Active: []bool{true}, Layout: hop.NewLayout(1), LayoutBefore: hop.Forever}
	s.Env, _ = s.world.Node("a").Boot()
	s.executor = s.Env.NewExecutor("log")
	s.machine = New(s, Config{Env: s.Env, Cluster: s, FoundingLogs: 1, FoundingShards: 1, Counters: new(Counters)})
	flows := make([]wire.Flow, ports)
	for n := 1; n <= *scanners; n++ {
		for port := range flows {
			flows[port] = wire.Flow{Time: int64(at(0)), Src: scanAddr(0, n), Dst: scanAddr(1, n), DstPort: uint16(port)}
		}
		entry := withBatch(make([]byte, batchesAt), new(wire.Encoder).Append(nil, batch("a", uint64(n)), flows))
		stampBatches(entry, at(0))
		s.commit(entry)
	}
	s.executor.Do(func() { s.machine.Lead(true) })
	return s
}

func scanAddr(subnet, host int) wire.Addr {
	return wire.AddrFrom(netip.AddrFrom4([4]byte{10, 0, byte(subnet), byte(host)}))
}

func (s *scan) View() (*control.View, join.Leases) { return &s.view, s }

func (s *scan) Changed(u, v lease.Position) bool { return u < 2 && v == 2 }

func (s *scan) Addresses(lease.Position) iter.Seq[address.Address] {
	var all []address.Address
	for n := 1; n <= *scanners; n++ {
		all = append(all, address.Address{IP: address.IP(scanAddr(0, n))}, address.Address{IP: address.IP(scanAddr(1, n))})
	}
	return slices.Values(all)
}

func (s *scan) Spans(dst []lease.Span, of address.Address, v lease.Position, from, _ hop.Time) ([]lease.Span, error) {
	a := of.IP.Netip()
	party := hop.NewParty(gatewayID+hop.ServiceID(a.As4()[3]), hop.Gateway)
	if ip := a.As4(); ip[2] == 0 {
		party = hop.NewParty(hop.ServiceID(ip[3])+256*hop.ServiceID(2-v), hop.Plain)
	}
	return append(dst, lease.Span{From: from, Party: party}), nil
}

func (s *scan) EachChange(u, v lease.Position) iter.Seq[lease.Change] {
	var dst []lease.Change
	for n := 1; s.Changed(u, v) && n <= *scanners; n++ {
		dst = append(dst, lease.Change{Address: address.Address{IP: address.IP(scanAddr(0, n))}, At: 2, Until: hop.Forever})
	}
	return slices.Values(dst)
}

func (s *scan) Propose(entry []byte, done func([]byte, error)) {
	if len(entry) > *entryLimit {
		s.executor.Do(func() { done(nil, replica.ErrOverloaded) })
		return
	}
	s.takeover.Propose(entry, func(result []byte, err error) {
		s.machine.state = restored(s.T, s.machine).state // A snapshot may fall between any two entries.
		done(result, err)
	})
}

func (s *scan) SubmitToShard(_ int, entry []byte, done func([]byte, error)) {
	if len(entry) > *entryLimit {
		done(nil, replica.ErrOverloaded)
		return
	}
	result := s.applyToShard(entry)
	if s.answers++; s.answers%3 == 0 {
		done(nil, replica.ErrUnknown)
		return
	}
	done(result, nil)
}

func (s *scan) applyToShard(entry []byte) []byte {
	whole, err := s.pieces.Add(entry)
	if whole == nil && err == nil {
		return nil
	}
	var step hop.Step
	if err != nil || step.Decode(whole) != nil {
		s.Fatalf("the shard can't read a step: %v", err)
	}
	if step.Number == s.applied+1 {
		s.applied++
		for _, d := range step.Deltas {
			for _, r := range d.Rows {
				s.counts[r.Key.Caller().Service()] += r.Flows
			}
		}
	}
	return binary.LittleEndian.AppendUint64(nil, s.applied)
}

// wantCallers checks that all flows are counted under the services from first on.
func (s *scan) wantCallers(first hop.ServiceID) {
	s.Helper()
	s.world.Run(5 * time.Second)
	var others int64
	for service, flows := range s.counts {
		if service < first || service >= first+hop.ServiceID(*scanners) {
			others += max(flows, -flows)
		}
	}
	for service := first; service < first+hop.ServiceID(*scanners); service++ {
		if s.counts[service] != ports || others != 0 {
			s.Fatalf("service %d has %d flows of %d, and the wrong services have %d", service, s.counts[service], ports, others)
		}
	}
}

// The step and the correction were each refused for their size, and sent again for ever.
func TestPortScanThatOutgrowsAnEntryIsCountedAndCorrected(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := startScan(t)
	s.wantCallers(257)
	s.view.Position = 2
	s.wantCallers(1)
}

func restored(t *testing.T, m *Machine) *Machine {
	t.Helper()
	var snapshot bytes.Buffer
	other := new(Machine)
	if err := cmp.Or(m.Snapshot().Write(&snapshot), other.Restore(&snapshot)); err != nil {
		t.Fatal(err)
	}
	return other
}
