package outage_test

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/outage"
)

func TestRelease060ReadsAnExcuseThatItLacksAsNone(t *testing.T) {
	for excuse := range outage.LateRelays + 1 {
		var now outage.Record
		var then struct{ Excuse uint8 }
		data := codec.Append(nil, outage.Record{Outage: outage.Outage{Excuse: excuse}})
		if err := codec.Decode(data, &now); err != nil || now.Excuse != excuse {
			t.Errorf("excuse %d comes back as %d: %v", excuse, now.Excuse, err)
		}
		want := map[bool]outage.Excuse{true: excuse}[excuse <= outage.Rerouted]
		if err := codec.Decode(data, &then); err != nil || then.Excuse != uint8(want) {
			t.Errorf("that release reads excuse %d as %d: %v", excuse, then.Excuse, err)
		}
	}
}
