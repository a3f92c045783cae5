package mesh

import "testing"

func TestOnlyAPeerThatNeitherTakesNorRefusesConnectionsIsUnreachable(t *testing.T) {
	const nowhere = "127.0.0.1:99999"
	a, running, stopped := newPeer(t, anyPort, nil), newPeer(t, anyPort, nil), listen(t, anyPort)
	stopped.Close()
	a.Send(running.Addr(), Control, []byte("x"))
	running.next(t)
	for _, peer := range []string{stopped.Addr().String(), nowhere} {
		eventually(t, "the dial fails", func() bool { return !a.Send(peer, Control, []byte("x")) })
	}
	if a.Unreachable(running.Addr()) || a.Unreachable(stopped.Addr().String()) || !a.Unreachable(nowhere) {
		t.Errorf("unreachable: running %v, stopped %v, nowhere %v",
			a.Unreachable(running.Addr()), a.Unreachable(stopped.Addr().String()), a.Unreachable(nowhere))
	}
}

func TestAPeerMayBeCutOffUntilItsFirstDialEnds(t *testing.T) {
	a, running := newPeer(t, anyPort, nil), newPeer(t, anyPort, nil)
	a.Send(running.Addr(), Control, []byte("x"))
	running.next(t)
	// Each link is as it would be while it dials.
	dialling := &TCP{dialled: a.dialled, links: map[route]*link{{running.Addr(), Control}: {}, {"new", Control}: {}}}
	if !dialling.Unreachable("new") || dialling.Unreachable(running.Addr()) {
		t.Errorf("unreachable: at a first dial %v, at a later one %v", dialling.Unreachable("new"), dialling.Unreachable(running.Addr()))
	}
}
