package node

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A hangingDisk runs a function during each read.
type hangingDisk struct {
	platform.FS
	platform.File
	meanwhile func()
}

func (d *hangingDisk) Open(string) (platform.File, error)       { return d, nil }
func (d *hangingDisk) OpenDirect(string) (platform.File, error) { return d, nil }
func (d *hangingDisk) ReadAt([]byte, int64) (int, error)        { d.meanwhile(); return 0, nil }

func TestAHungReadOfAnyFileCountsThoughOthersAreAnswered(t *testing.T) {
	disk := new(hangingDisk)
	d := newWatchedDisk(disk, nil)
	want := func(step, hung time.Duration) {
		t.Helper()
		if got := d.reads.tick(step); got != hung {
			t.Errorf("a read has hung for %v, want %v", got, hung)
		}
	}
	for _, open := range []func(string) (platform.File, error){d.Open, d.OpenDirect} {
		f, _ := open("snapshot")
		disk.meanwhile = func() {
			want(time.Second, 0)
			disk.meanwhile = func() {}
			_, _ = f.ReadAt(nil, 0)
			want(hungAfter, hungAfter+time.Second)
		}
		_, _ = f.ReadAt(nil, 0)
		want(time.Minute, 0)
	}
}
