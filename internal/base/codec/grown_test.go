package codec

import "testing"

func TestDecodeGrownReadsShorterArraysAndRefusesLongerOnes(t *testing.T) {
	type grown struct {
		_     struct{} `cbor:",toarray"`
		A, B  int
		Later string
	}
	for _, c := range []struct {
		stored []any
		want   grown
		fails  bool
	}{
		{stored: []any{1, 2}, want: grown{A: 1, B: 2}},
		{stored: []any{1, 2, "x"}, want: grown{A: 1, B: 2, Later: "x"}},
		{stored: []any{1, 2, "x", 4}, fails: true},
	} {
		var got grown
		if err := DecodeGrown(Append(nil, c.stored)[1:], &got); (err != nil) != c.fails || err == nil && got != c.want {
			t.Errorf("%v gives %+v, %v", c.stored, got, err)
		}
	}
}
