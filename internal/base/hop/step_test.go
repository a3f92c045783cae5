package hop

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

var sample = Step{Log: 3, Number: 9, Move: true, AsOf: 1e18, Settled: 2e10, Closed: 1e10, Deltas: []Delta{
	{Window: 7, Rows: []Row{
		{NewKey(0, 0, 0), Count{1, 1}},
		{NewKey(NewParty(5, Proxy), 0, 80), Count{-3, 0}},
		{NewKey(NewParty(1, Plain), NewParty(MaxServices-1, Gateway), 65535), Count{1 << 40, 1 << 39}},
	}},
	{Window: 8, Late: true, Rows: []Row{{NewKey(4, 8, 0), Count{0, -2}}}},
	{Window: 8, Late: true, Kind: Witness, Rows: []Row{{NewKey(4, 8, 0), Count{1, 0}}}},
	{Window: 8, Kind: Request, Via: NewParty(9, Gateway), Rows: []Row{{NewKey(4, 8, 0), Count{7, 1}}}},
}}

func TestAStepSurvivesEncoding(t *testing.T) {
	var got Step
	if err := got.Decode(sample.Append(nil)); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("got %+v, %v; want %+v", got, err, sample)
	}
}

func TestChangesOfAnySizeAndSpacingSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anyWidth := func(most int) uint64 { return random.Uint64() >> (64 - random.IntN(most+1)) }
	const serviceShift = partyBits + entranceBits
	for range 2000 {
		var rows []Row
		width, endpoint := random.IntN(partyBits+1), Key(0)
		for range 1 + random.IntN(300) {
			if n := len(rows); n > 0 && random.IntN(2) == 0 && rows[n-1].Key.Caller() < 1<<23 {
				rows = append(rows, Row{rows[n-1].Key + 1 + Key(anyWidth(20)), Count{Flows: 1}})
				continue
			}
			endpoint += 1<<serviceShift + Key(anyWidth(5))<<serviceShift + Key(anyWidth(1)*anyWidth(17))<<partyBits
			rows = append(rows, Row{endpoint | Key(anyWidth(width)), Count{int64(anyWidth(40)) - int64(anyWidth(20)), int64(anyWidth(64))}})
		}
		var got Step
		if err := got.Decode((&Step{Deltas: []Delta{{Rows: rows}}}).Append(nil)); err != nil || !slices.Equal(got.Deltas[0].Rows, rows) {
			t.Fatalf("got %v, %v; want %v", got.Deltas, err, rows)
		}
	}
}

func TestARepeatedKeyIsRefusedAtAnyPlace(t *testing.T) {
	for repeated := 1; repeated < 11; repeated++ {
		rows := make([]Row, 11)
		for i := range rows {
			rows[i] = Row{1<<63 - 5 + Key(i), Count{Flows: 1}}
		}
		step := Step{Deltas: []Delta{{Rows: rows}}}
		sound := new(Step).Decode(step.Append(nil))
		rows[repeated].Key--
		if err := new(Step).Decode(step.Append(nil)); sound != nil || err == nil {
			t.Errorf("rising keys gave %v, and a repeat at place %d gave %v", sound, repeated, err)
		}
	}
}

func TestAStepThatIsCutShortIsRefused(t *testing.T) {
	data := sample.Append(nil)
	for n := range data {
		// The zero that starts the deltas is, alone, a step without any.
		if new(Step).Decode(data[:n]) == nil && n != len(sample.AppendHeader(nil))+1 {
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
