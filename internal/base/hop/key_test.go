package hop

import "testing"

func TestFrontKeepsItsPortAndCallsAsAPlainService(t *testing.T) {
	front, plain := NewParty(7, Front), NewParty(8, Plain)
	if k := NewKey(plain, front, 443); k.Port() != 443 || k.Callee() != front || front.Middlebox() {
		t.Errorf("a hop into a front has port %d and callee %d", k.Port(), k.Callee())
	}
	if got, want := NewKey(front, plain, 443), NewKey(NewParty(7, Plain), plain, 0); got != want {
		t.Errorf("a front's own call is hop %x, want %x", got, want)
	}
}
