package upgrade

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// checkWatched waits until a node knows when the release, which kept no record of it, was
// watching: in each window that has flows, and not before the first or in the hours without any.
func (c *cluster) checkWatched(node *client.Client, final time.Time) {
	c.t.Helper()
	want := map[time.Time]bool{firstDay.Add(-time.Hour): false, firstDay.Add(10 * time.Hour): false}
	for _, window := range c.recompute(false, api.Status{}) {
		if window.Start.Before(final) {
			want[window.Start] = true
		}
	}
	for start, watched := range want {
		c.eventually(func() error {
			if a := c.hops(node, start, start.Add(recompute.WindowLength)); (a.WatchedSeconds > 0) != watched {
				return fmt.Errorf("the window at %v was watched for %v s", start, a.WatchedSeconds)
			}
			return nil
		})
	}
}
