package flowlog

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

func newVersion6Incident(t *testing.T) *incident {
	c := &incident{T: t, state: newState(0, 1), clock: 1000, version6: true}
	c.view.Settings = c.Settings
	c.pass(1, false)
	return c
}

func TestAnEntryOfVersion6KeepsItsNotice(t *testing.T) {
	c := newVersion6Incident(t)
	for i, blind := range []string{"", api.BlindToRefusals, "", "", api.BlindToRefusals} {
		c.version6 = i < 3
		c.send(stating(wire.Header{Source: "a", Blind: blind}, 15+10*i), saved)
		c.pass(1, false)
	}
	c.wantNotices("probe_blind a 10-30 " + api.BlindToRefusals + ", refusals_unseen a 40-60")
}

// One replica replays a batch of version 6, and the other starts from that version's snapshot, which lacks Probes.
func TestAProbeFromVersion6StillWatchesOnceItSendsALog(t *testing.T) {
	for _, fromSnapshot := range []bool{false, true} {
		c := newVersion6Incident(t)
		if c.send(batch("a", 1), saved, 905); fromSnapshot {
			c.byName["a"].Probes = false
		}
		entry := withBatch(make([]byte, batchesAt), new(wire.Encoder).AppendLog(nil, batch("a", 2), []wire.Request{}))
		stampBatches(entry, at(c.clock))
		c.applyBatches(c.index+1, entry)
		if src := c.byName["a"]; !src.Logs || !src.watches() {
			t.Errorf("from a snapshot %v: it sends logs: %v, and watches: %v", fromSnapshot, src.Logs, src.watches())
		}
	}
}

// A step of version 6 may have to be sent again, and a move must not take back rows that its count never had.
func TestWindowsThatVersion6CountedGetNoRowsByPort(t *testing.T) {
	c := newVersion6Incident(t)
	c.send(batch("a", 1), saved, 905, 993)
	c.pass(1, false)
	if from := c.portsFrom(); from != hop.Forever {
		t.Errorf("during the replay, rows by port begin at %v", from.UTC())
	}
	c.version6 = false
	for seq := range uint64(2) {
		c.send(batch("a", 2+seq), saved, 995, 1001)
		c.pass(1, false)
		if from := c.portsFrom(); from != at(1000) {
			t.Errorf("rows by port begin at %v, want %v", from.UTC(), at(1000).UTC())
		}
	}
}
