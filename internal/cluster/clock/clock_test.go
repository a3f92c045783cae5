package clock

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

func TestWithAVoterDownARestartedNodeKeepsTheClustersClock(t *testing.T) {
	voters := []roster.Member{{Name: "down", Store: 1}, {Name: "self", Store: 2}, {Name: "slow", Store: 3}}
	right := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	slow := right.Add(-1500 * time.Millisecond)
	for word, want := range map[int64]time.Time{right.UnixNano(): right, right.Add(time.Hour).UnixNano(): right, 0: slow} {
		var c Clock
		c.Note(3, Reading{Own: slow.UnixNano() + 1, Cluster: word + min(word, 1), Sent: 1, Received: 1})
		c.Update(voters, "self", right, 0)
		if got, _ := c.Now(0); !got.Equal(want) {
			t.Errorf("told %v, it takes %v for the cluster's clock", time.Unix(0, word), got)
		}
	}
}
