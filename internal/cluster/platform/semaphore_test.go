package platform

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATurnComesWhenOneIsReturnedOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := NewSemaphore(1), time.Now()
		turns.Take()
		time.AfterFunc(time.Millisecond, turns.Return)
		if !turns.Take() || time.Since(began) != time.Millisecond {
			t.Errorf("the second turn came after %v", time.Since(began))
		}
		if turns.Take() || time.Since(began) != time.Millisecond+maxTurnWait {
			t.Errorf("the wait for a turn that was never returned ended after %v", time.Since(began))
		}
	})
}
