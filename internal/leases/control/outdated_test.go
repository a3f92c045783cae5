package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnOutdatedRunStatesNoMoreProgress(t *testing.T) {
	s := newScenario(t)
	s.send(api.LeaseRequest{Source: "agent", Run: "old", CompleteBefore: at(500)})
	s.commit(EncodeOutdated("agent", "old"))
	s.wantCode(api.LeaseRequest{Source: "agent", Run: "old", CompleteBefore: at(900)}, api.CodeInvalid)
	s.want(500, unset)
	s.send(api.LeaseRequest{Source: "agent", Run: "new", CompleteBefore: at(900)})
	s.want(900, unset)
}
