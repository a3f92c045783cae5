package stream

import (
	"testing"
	"time"
)

func TestABatchHasTimeForAsLongAsItKeepsArriving(t *testing.T) {
	s, st := &Server{large: map[*stream]struct{}{}, maxPartialBytes: maxPartialBytes}, &stream{}
	data, now := make([]byte, 10*smallFrame), time.Now()
	for n := smallFrame; n < len(data); n += smallFrame {
		now = now.Add(frameTimeout / 2)
		if s.await(st, data[:n], now); now.After(st.deadline) {
			t.Fatalf("it is overdue at %d bytes", n)
		}
	}
	now = now.Add(2 * frameTimeout)
	if s.await(st, data[:len(st.partial)+1], now); !now.After(st.deadline) {
		t.Error("one byte bought more time")
	}
}
