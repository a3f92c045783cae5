package query

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestLostNodesAreAllNamedAndTheirGroupsCounted(t *testing.T) {
	nodes := []api.NodeStatus{{Name: "a", Up: true}, {Name: "b"}, {Name: "c"}}
	groups := []api.GroupStatus{{Name: "roster", Leader: "a"}, {Name: "log 0"}, {Name: "shard 0"}, {Name: "shard 1"}}
	problems := []string{"node b is not answering", "log 0 has no leader"}
	for _, g := range groups {
		problems = append(problems, g.Name+" has 2 of 3 copies current")
	}
	want(t, strings.Join(briefly(problems, nodes, groups), "; "), "node b is not answering; log 0 has no leader; 4 of 4 groups have 2 of 3 copies current")
	groups[0].Leader = ""
	want(t, strings.Join(briefly(problems, nodes, groups), "; "), "node b is not answering; node c is not answering; log 0 has no leader")
}

func TestStatusSaysUntilWhenAPauseHoldsFinality(t *testing.T) {
	n := newShop()
	n.Control.PausedFor = 40 * time.Second
	s := ask(t, engineOf(n).Status)
	want(t, s.Paused, "true")
	want(t, s.PausedUntil.Sub(s.Clock), "40s")
}

func TestSearchSuggestsNamesThatStartAsTyped(t *testing.T) {
	for typed, first := range map[string]string{"chek": "checkout", "checkout-service": "checkout", "web.prod.svc": "web"} {
		want(t, head(engineOf(newShop()).Services(typed, 5).Suggestions, 1), "["+first+"]")
	}
	want(t, engineOf(newShop()).Services("zebra", 5).Suggestions, "[]")
}
