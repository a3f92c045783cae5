package node

import "testing"

func TestLargeRequestsGoOneAtATimeAndLiveOnesFirst(t *testing.T) {
	var queue turns
	var order string
	take := func(name string, urgent bool) { queue.take(urgent, func() { order += name }) }
	take("a", false)
	take("b", false)
	take("C", true)
	take("d", false)
	for _, want := range []string{"a", "aC", "aCb", "aCbd"} {
		if order != want {
			t.Fatalf("%q have run, want %q", order, want)
		}
		queue.next()
	}
	if take("e", false); order != "aCbde" {
		t.Errorf("after a rest, %q have run", order)
	}
}
