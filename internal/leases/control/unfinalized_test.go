package control

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A replica of release 0.6.0 applies each entry at once, and reads a snapshot into arrays of its own lengths.
func TestUntilAnUpgradeIsFinalizedNoEntryPausesAndTheLastReleaseCanReadTheSnapshot(t *testing.T) {
	s := newScenarioAt(t, compat.First)
	s.table.PartitionEvents = smallPartition
	big := &bulkSource{scenario: s, claims: true, next: api.LeaseRequest{Source: "big"}}
	s.send(api.LeaseRequest{Source: "other", Events: acquired(s.now, "db"), Services: []api.ServiceLabels{{Service: "db", Labels: api.Labels{Team: "data"}}}})
	big.open("first")
	big.lease(0, bulkAddresses, s.now, false)
	big.send(api.LeaseRequest{CompleteBefore: at(s.now + 1)})
	s.run(20)
	if s.begin(EncodeSourceChange(api.SourceChange{Name: "big", Kind: api.LeaseSource, Action: api.Retire}, nil)); s.long != nil {
		t.Fatal("the retirement paused")
	}

	var state struct {
		Fleet     []any
		Catalogue struct{ Entries [][]any }
	}
	var table struct {
		Version                int
		Tombstones, Partitions []any
	}
	snapshot := snapshotOf(t, s.core)
	if in := bytes.NewReader(snapshot); lease.ReadSection(in, &state) != nil || lease.ReadSection(in, &table) != nil {
		t.Fatal("the snapshot can't be read")
	}
	if len(state.Fleet) != 39 || len(state.Catalogue.Entries[0]) != 5 || table.Version != 4 || len(table.Tombstones) != 1 || table.Partitions != nil {
		t.Errorf("the snapshot has %+v and %+v", state, table)
	}

	s.core, s.version = newCore(lease.NewTable(nil, "")), compat.Second
	s.board, s.table.PartitionEvents = newBoard(&s.state), smallPartition
	if err := s.restore(bytes.NewReader(snapshot)); err != nil {
		t.Fatal(err)
	}
	s.run(1)
	for i := range bulkAddresses {
		if h, err := s.table.Holder(address.From(address.Shared, bulkAddress(i)), sec(s.now)); err != nil || h.Workload != "" {
			t.Fatalf("once it is finalized, the retired source's %v is %q's, %v", bulkAddress(i), h.Workload, err)
		}
	}
}
