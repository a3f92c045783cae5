package platform

import "testing"

func TestOnlyAHeapWithManyPointersAndRoomGrowsFurther(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ live, scanned, limit, want int64 }{
		{200, 100, 3200, 100},
		{800, 80, 12_800, 50},
		{2000, 1000, 12_800, 100},
		{2000, 1000, 3200, 25},
		{8000, 4000, 12_800, 25},
	} {
		if got := garbagePercent(c.live*mib, c.scanned*mib, c.limit*mib); got != c.want {
			t.Errorf("%+v: it grows by %d%%", c, got)
		}
	}
}
