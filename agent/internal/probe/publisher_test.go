package probe

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"
)

func TestHungDiskDoesNotKeepAPublisherFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, thawed := time.Now(), make(chan struct{})
		defer close(thawed)
		p := newPublisher(Config{Sweep: DefaultSweep}, began)
		p.write = func(string, []byte, fs.FileMode) error { <-thawed; return nil }
		if err := p.stop(began, "forwards"); err == nil || time.Since(began) >= askTimeout {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
