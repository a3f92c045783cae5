package driver

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// In linear time this takes a tenth of a second, and with a scan inside a scan some minutes.
func TestTheFilesOfALongHistoryAreComparedQuickly(t *testing.T) {
	offered := make([]string, 400_000)
	for i := range offered {
		offered[i] = strconv.Itoa(1e6 + i)
	}
	missing := make(chan []string, 1)
	go func() { missing <- without(offered, offered[1:]...) }()
	select {
	case got := <-missing:
		if !slices.Equal(got, offered[:1]) {
			t.Fatalf("%d files are missing", len(got))
		}
	case <-time.After(20 * time.Second):
		t.Fatal("the node would still be frozen")
	}
}
