package client

import (
	"slices"
	"testing"
	"time"
)

// A reader went back to a paused or starved node every 3 s, and each question there waited a second.
func TestQuestionsStayAwayFromANodeThatGaveNoAnswer(t *testing.T) {
	r := newRouter([]string{"dead:1", "slow:1", "healed:1", "well:1"}, true, nil)
	defer r.close()
	now := time.Now()
	r.failedAt = map[string]time.Time{"dead:1": now.Add(time.Hour), "slow:1": now.Add(-suspicion), "healed:1": now.Add(-shunned)}
	if got := r.inOrder(); !slices.Equal(got, []string{"healed:1", "well:1", "slow:1", "dead:1"}) {
		t.Errorf("the order is %v", got)
	}
}
