package hop

import (
	"reflect"
	"testing"
)

var sample = Step{Log: 3, Number: 9, AsOf: 1e18, Settled: 2e10, Closed: 1e10, Deltas: []Delta{
	{Window: 7, Rows: []Row{
		{NewKey(0, 0, 0), 1},
		{NewKey(NewParty(5, Proxy), 0, 80), -3},
		{NewKey(NewParty(1, Plain), NewParty(MaxServices-1, Gateway), 65535), 1 << 40},
	}},
	{Window: 8, Late: true, Rows: []Row{{NewKey(4, 8, 0), 2}}},
}}

func TestAStepSurvivesEncoding(t *testing.T) {
	var got Step
	if err := got.Decode(sample.Append(nil)); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("got %+v, %v; want %+v", got, err, sample)
	}
}

func TestAStepThatIsCutShortIsRefused(t *testing.T) {
	data := sample.Append(nil)
	for n := range data {
		if new(Step).Decode(data[:n]) == nil {
			t.Errorf("the first %d of %d bytes were taken for a step", n, len(data))
		}
	}
}

func FuzzDecodedRowsAreInOrder(f *testing.F) {
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Step
		if s.Decode(data) != nil {
			return
		}
		for _, d := range s.Deltas {
			for i := 1; i < len(d.Rows); i++ {
				if d.Rows[i].Key <= d.Rows[i-1].Key {
					t.Fatalf("rows out of order: %v", d.Rows)
				}
			}
		}
	})
}
