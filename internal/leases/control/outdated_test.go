package control

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnOutdatedSenderStatesNoMoreProgress(t *testing.T) {
	for _, from := range []sender{{Run: "old"}, {Instance: "one"}} {
		s, req := newScenario(t), api.LeaseRequest{Source: "agent", Run: from.Run, Instance: from.Instance, CompleteBefore: at(500)}
		s.send(req)
		s.commit(EncodeOutdated(&req))
		req.CompleteBefore = at(900)
		s.wantCode(req, api.CodeInvalid)
		s.want(500, unset)
		req.Run, req.Open = "new", from.Run == ""
		s.send(req)
		s.want(900, unset)
	}
}

func TestRetiringOrDeclaringASourceForgetsItsOutdatedSender(t *testing.T) {
	s, req := newScenario(t), api.LeaseRequest{Source: "agent", Instance: "one", CompleteBefore: at(500)}
	for _, forget := range []func(){func() { s.change(api.Declare, "agent") }, func() { s.change(api.Retire, "agent") }} {
		s.send(req)
		s.commit(EncodeOutdated(&req))
		s.wantCode(req, api.CodeInvalid)
		forget()
		s.send(req)
	}
}
