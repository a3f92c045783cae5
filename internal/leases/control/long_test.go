package control

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const smallPartition, bulkAddresses = 16, 400

// A bystander leases addresses between the turns of another source's long entry or of a cut, and follows the changes as a flow log does.
type bystander struct {
	*scenario
	rng *rand.Rand
	// tenants has the truth about the present, by the number of the address.
	tenants map[int]string
	// seen has each address's spans as of the changes up to a position.
	seen   map[address.Address][]lease.Span
	seenAt lease.Position
	turns  int
}

func (b *bystander) spans(a address.Address, v lease.Position) []lease.Span {
	spans, err := b.table.Spans(nil, a, v, sec(990), hop.Forever)
	if err != nil {
		b.Fatal(err)
	}
	return spans
}

// follow fails if an address has changed with no change for it, or if an entry has changed too many.
func (b *bystander) follow() {
	b.Helper()
	perEntry := map[lease.Position]int{}
	for c := range b.table.EachChange(b.seenAt, b.Position) {
		if b.seen[c.Address] = b.spans(c.Address, b.Position); b.turns > 0 {
			perEntry[c.At]++
		}
		if perEntry[c.At] > 8*smallPartition {
			b.Fatalf("entry %d has over %d changes", c.At, 8*smallPartition)
		}
	}
	b.seenAt = b.Position
	for a, spans := range b.seen {
		if now := b.spans(a, b.Position); !slices.Equal(now, spans) {
			b.Fatalf("%v went from %v to %v with no change", a, spans, now)
		}
	}
}

// during begins an entry, and leases between its turns. It returns the entry's result.
func (b *bystander) during(data []byte) []byte {
	b.Helper()
	fixed, answer := b.FixedBefore, b.begin(data)
	for b.long != nil || b.table.IsCutting() {
		b.turns++
		i := b.rng.IntN(2 * bulkAddresses)
		if b.tenants[i] == "" {
			b.tenants[i] = fmt.Sprint("other-", i)
			req := api.LeaseRequest{Source: "other", ClusterID: "this", CompleteBefore: at(b.now), Events: acquired(b.now+1, b.tenants[i])}
			req.Events[0].Address = bulkAddress(i)
			if answer, refusal := b.sendOnce(req); refusal != nil || len(answer.TooLate) > 0 {
				b.Fatalf("another source got %v, and was too late for %v", refusal, answer.TooLate)
			}
		}
		if b.long != nil {
			if _, refusal := b.sendOnce(api.LeaseRequest{Source: "big"}); refusal == nil || refusal.Code != api.CodeOverloaded || b.FixedBefore != fixed {
				b.Fatalf("meanwhile the source itself got %v, and the fixed time went from %v to %v", refusal, fixed, b.FixedBefore)
			}
		}
		b.begin(entry{Resume: true}.encode())
		b.follow()
	}
	if at, pending := Pending(answer); pending {
		return b.view().Result(at)
	}
	return answer
}

func (s *scenario) encode(req api.LeaseRequest) []byte {
	data, refusal := encodeLeases(s.table, &req, sec(s.now), s.memory)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return data
}

func (s *scenario) sendOnce(req api.LeaseRequest) (api.LeaseResponse, *api.Error) {
	return DecodeLeaseResult(s.begin(s.encode(req)))
}

func (b *bystander) wantTruth(second int) {
	b.Helper()
	for i := range 2 * bulkAddresses {
		if h, err := b.table.Holder(address.From(address.Shared, bulkAddress(i)), sec(second)); err != nil || h.Workload != b.tenants[i] {
			b.Fatalf("%v is %q's, and the table says %q, %v", bulkAddress(i), b.tenants[i], h.Workload, err)
		}
	}
}

// wantReplicaAgrees replays the log on one that restarts from a snapshot whenever it can take one.
func (b *bystander) wantReplicaAgrees() {
	b.Helper()
	start := func() *core {
		c := newCore(lease.NewTable(nil, ""))
		c.table.PartitionEvents = smallPartition
		return c
	}
	replica := start()
	for i, data := range b.log {
		if _, err := replica.apply(lease.Position(i+1), data); err != nil {
			b.Fatal(err)
		}
		if replica.long == nil && b.rng.IntN(8) == 0 {
			snapshot := snapshotOf(b, replica)
			if replica = start(); replica.restore(bytes.NewReader(snapshot)) != nil {
				b.Fatal("a snapshot can't be read")
			}
		}
	}
	if !bytes.Equal(snapshotOf(b, b.core), snapshotOf(b, replica)) {
		b.Error("the replicas differ")
	}
}

// archive lets time pass until a cut has taken the tenants that began at a second. Big is nil if it has been retired.
func (b *bystander) archive(big *bulkSource, began int) {
	s := b.scenario
	s.probes(0, 1, s.now)
	for b.turns = 0; s.table.Horizon() < sec(began+60); s.now++ {
		if s.probes(0, 1, s.now); big != nil {
			big.send(api.LeaseRequest{CompleteBefore: at(s.now)})
		}
		s.states("other", s.now)
		for log := range s.logs {
			s.tell(s.nextReport(log))
		}
		b.during(s.nextTick())
	}
	if _, events, _ := s.table.Size(); b.turns < 10 || events != len(b.tenants) {
		s.Errorf("%d events are left after a cut of %d turns", events, b.turns)
	}
	b.wantTruth(s.now + 1)
	for i := range bulkAddresses {
		if h, err := s.table.Holder(address.From(address.Shared, bulkAddress(i)), sec(began)); err != nil || h.Workload != bulkWorkload(i, began) {
			s.Fatalf("the first tenant of %v is %q, %v", bulkAddress(i), h.Workload, err)
		}
	}
}

func TestOtherLeasesAreTakenWhileASourceEndsAndIsArchived(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newScenario(t)
			s.table.PartitionEvents = smallPartition
			b := &bystander{scenario: s, rng: rand.New(rand.NewPCG(seed, 0)), tenants: map[int]string{}, seen: map[address.Address][]lease.Span{}}
			big, began := &bulkSource{scenario: s, claims: seed%2 == 0, next: api.LeaseRequest{Source: "big"}}, s.now
			s.states("other", s.now)
			big.open("first")
			big.lease(0, bulkAddresses, began, false)
			big.send(api.LeaseRequest{CompleteBefore: at(began + 1)})
			s.run(20)

			ending := EncodeSourceChange(api.SourceChange{Name: "big", Kind: api.LeaseSource, Action: api.Retire}, nil)
			if seed%4 < 2 {
				kept := b.rng.IntN(bulkAddresses / 2)
				big.open("second")
				big.lease(0, kept, began, false)
				for i := range kept {
					b.tenants[i] = bulkWorkload(i, began)
				}
				ending = s.encode(big.ending())
			}
			b.follow()
			if _, refusal := DecodeLeaseResult(b.during(ending)); refusal != nil || b.turns < 10 {
				t.Fatalf("it got %v after %d turns", refusal, b.turns)
			}
			b.wantTruth(s.now + 1)

			if seed%4 >= 2 {
				big = nil
			}
			b.archive(big, began)
			b.wantReplicaAgrees()
		})
	}
}

func TestASourceThatFallsOverdueWhileItIsRetiredKeepsItsPlainLeases(t *testing.T) {
	s := newScenario(t)
	s.table.PartitionEvents = smallPartition
	big := &bulkSource{scenario: s, next: api.LeaseRequest{Source: "big"}}
	big.lease(0, bulkAddresses, s.now, false)
	plain := acquired(s.now, "plain")
	plain[0].Address = bulkAddress(bulkAddresses)
	big.send(api.LeaseRequest{Events: plain, CompleteBefore: at(s.now + 1)})
	s.run(20)

	if s.begin(EncodeSourceChange(api.SourceChange{Name: "big", Kind: api.LeaseSource, Action: api.Retire}, nil)); s.long == nil {
		t.Fatal("the retirement did not pause")
	}
	s.commit(entry{PassOver: &[]string{"big"}}.encode())
	if h, err := s.table.Holder(address.From(address.Shared, bulkAddress(bulkAddresses)), sec(s.now)); err != nil || h.Workload != "plain" {
		t.Errorf("the plain lease is %q's, %v; the notices are %v", h.Workload, err, s.view().NoticesIn(0, hop.Forever))
	}
}

func TestAClaimThatEndsWhileAGapIsAppliedKeepsNoDoubt(t *testing.T) {
	s := newScenario(t)
	s.table.PartitionEvents = smallPartition
	claims := make([]api.Claim, bulkAddresses)
	for i := range claims {
		claims[i] = claimed(1000, 0, fmt.Sprint("job-", i))
		claims[i].Address, claims[i].Yields = api.Range(bulkAddress(i)), api.YieldForGood
	}
	a, b := s.listClaims("a", 1000, claims...), s.listClaims("b", 1000)
	s.run(30)
	s.begin(s.encode(api.LeaseRequest{Source: "b", Epoch: b.Epoch, Revision: 1, Unreported: []api.Unreported{{Period: between([2]int{1010, 1020})}}}))
	for i := range claims {
		claims[i].Sure.Until = at(1030)
	}
	if _, refusal := s.sendOnce(api.LeaseRequest{Source: "a", Epoch: a.Epoch, Revision: 1, Claims: claims}); refusal != nil || s.long == nil {
		t.Fatalf("the ends got %v, or the gap did not pause", refusal)
	}
	s.run(1)
	s.sendOnly("file", api.Event{Kind: api.Acquire, Time: at(1040), Prefix: prefixes("0.0.0.0/0")[0], Workload: "lan", Service: "lan"})
	for i := range claims {
		if h, err := s.table.Holder(address.From(address.Shared, bulkAddress(i)), sec(1600)); err != nil || h.Workload != "lan" {
			t.Fatalf("%v is %q's, %v", bulkAddress(i), h.Workload, err)
		}
	}
}
