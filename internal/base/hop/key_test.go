package hop

import "testing"

func TestFrontKeepsItsPortAndCallsAsAPlainService(t *testing.T) {
	virtualIP, plain := NewParty(7, VirtualIP), NewParty(8, Plain)
	if k := NewKey(plain, virtualIP, 443); k.Port() != 443 || k.Callee() != virtualIP || virtualIP.Middlebox() {
		t.Errorf("a hop into a front has port %d and callee %d", k.Port(), k.Callee())
	}
	if got, want := NewKey(virtualIP, plain, 443), NewKey(NewParty(7, Plain), plain, 0); got != want {
		t.Errorf("a front's own call is hop %x, want %x", got, want)
	}
}
