package control

import (
	"strings"
	"testing"
)

func TestANoticeOfLostFlowsGivesTheirNumberHoweverOftenItIsSent(t *testing.T) {
	var all Notices
	for _, lost := range []uint64{1, 40, 40, 7} {
		n := NewNotice(FlowsLost, "p1", Span{From: sec(1), To: sec(2)})
		n.Lost = lost
		all = all.With(n)
	}
	if len(all) != 1 || !strings.HasPrefix(all[0].Message(), "p1 missed at least 40 flows") {
		t.Errorf("got %+v", all)
	}
}
