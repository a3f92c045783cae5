package node

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/replica"
)

func TestDiskLastsByItsLogAndItsOtherFilesTogether(t *testing.T) {
	var f filling
	disk := replica.DiskStatus{Total: 1e9, Free: 9e8, Room: 8e8}
	for second := range time.Duration(600) {
		got := f.lasts(second*time.Second, disk).Round(time.Second)
		want := time.Duration(float64(disk.Room) / 4000 * float64(time.Second)).Round(time.Second)
		if second < 5 {
			want = 0
		}
		if got != want {
			t.Fatalf("after %d s it lasts %v, want %v", second, got, want)
		}
		// The log's file is not growing yet, since spare segments are written over.
		disk.WrittenBytes, disk.Free, disk.Room = disk.WrittenBytes+3000, disk.Free-1000, disk.Room-4000
	}
}
