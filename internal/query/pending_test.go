package query

import (
	"strings"
	"testing"
)

func TestAnEmptyAnswerGivesNoTimeToWaitForWhileALeaseSourceStandsStill(t *testing.T) {
	for idle, when := range map[float64]string{0: "at about", 25: "once the lease sources have caught up"} {
		n := newShop()
		n.Control.LeaseSources[0].IdleSeconds = idle
		if w := edgesOf(t, n, Filter{Callee: "checkout"}).Warnings; len(w) == 0 || !strings.Contains(w[len(w)-1].Message, when) {
			t.Errorf("after %v s, the warnings are %v", idle, w)
		}
	}
}
