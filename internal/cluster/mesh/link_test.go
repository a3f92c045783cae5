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
