package flowlog

import "testing"

func TestOneLogAtATimeHasTheBulkTurnForAllItsWorkers(t *testing.T) {
	var turn BulkTurn
	first, second := new(workers), new(workers)
	for range 2 {
		if !turn.take(first) {
			t.Fatal("a worker of the log that has the turn must wait")
		}
	}
	for range 2 {
		if turn.take(second) {
			t.Fatal("two logs have the turn")
		}
		turn.give()
	}
	if !turn.take(second) {
		t.Fatal("the turn was not given back")
	}
}
