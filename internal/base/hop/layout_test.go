package hop

import (
	"reflect"
	"testing"
)

func TestAddedShardsShareOnlyLaterWindows(t *testing.T) {
	l := Layout{{Shards: 6}, {From: 100, Shards: 12}, {From: 100, Shards: 18}, {From: 300, Shards: 24}}
	if got := []int{l.At(-1), l.At(99), l.At(100), l.At(299), l.At(300), l.Shards()}; !reflect.DeepEqual(got, []int{6, 6, 18, 18, 24, 24}) {
		t.Errorf("the counts are %v", got)
	}
	if got := []Window{l.Start(5), l.Start(6), l.Start(17), l.Start(18), l.Start(24)}; !reflect.DeepEqual(got, []Window{0, 100, 100, 300, Forever.Window()}) {
		t.Errorf("the shards start at %v", got)
	}
	if earlier := l.UpTo(12); !reflect.DeepEqual(earlier, l[:2]) {
		t.Errorf("with 12 shards it was %v", earlier)
	}
}

func TestStepOfVersion1HasNoLayout(t *testing.T) {
	s := Step{First: true, Layout: NewLayout(3)}
	// Log 2, step 7, three watermarks, and no deltas.
	if err := s.Decode([]byte{1, 4, 7, 30, 20, 10, 0}); err != nil || s.Log != 2 || s.Number != 7 || s.Closed != 10 || s.First || len(s.Layout) > 0 {
		t.Errorf("got %+v, %v", s, err)
	}
}
