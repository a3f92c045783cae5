package codec

import (
	"reflect"
	"testing"
)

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

// An array's header takes a second byte from 24 elements on.
func TestDecodeGrownReadsEveryEarlierLength(t *testing.T) {
	type wide struct {
		_                                                                            struct{} `cbor:",toarray"`
		A, B, C, D, E, F, G, H, I, J, K, L, M, N, O, P, Q, R, S, T, U, V, W, X, Y, Z int
	}
	var want wide
	var stored []int
	for i := 1; i <= 26; i++ {
		stored = append(stored, i)
		reflect.ValueOf(&want).Elem().Field(i).SetInt(int64(i))
		var got wide
		if err := DecodeGrown(Append(nil, stored)[1:], &got); err != nil || got != want {
			t.Errorf("%d elements give %+v, %v", i, got, err)
		}
	}
}
