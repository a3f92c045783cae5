package logs

import (
	"os"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestLogThatIsTouchedJustAfterItWasOpenedIsNotBlind(t *testing.T) {
	s := newScene(t)
	s.write(100)
	s.step()
	rig.Check(t, os.Chtimes(s.path, time.Time{}, time.Now().Add(time.Second)))
	if s.want(0, false); s.f.blind != "" {
		t.Error("it gives the notice", s.f.blind)
	}
}

func TestLargeLogWithANewTimeIsBlindOnlyIfItsTextHasChanged(t *testing.T) {
	const size = recallBytes + sumBytes
	s := newScene(t)
	s.step()
	s.crash()
	s.path += "-large" // A log that is added is not read.
	s.cfg.Patterns = append(s.cfg.Patterns, s.path)
	s.reopen()
	s.write(30)
	rig.Check(t, os.Truncate(s.path, size))
	s.write(1)
	for range size/sumBytes + 1 {
		s.step()
	}
	for i, changes := range []bool{false, true} {
		if changes {
			out, err := os.OpenFile(s.path, os.O_WRONLY, 0)
			rig.Check(t, err)
			_, err = out.WriteAt([]byte(s.line()), size-sumBytes)
			rig.Check(t, err)
			rig.Check(t, out.Close())
		}
		rig.Check(t, os.Chtimes(s.path, time.Time{}, time.Now().Add(time.Duration(i+1)*time.Second)))
		if s.step(); s.f.blind != "" != changes {
			t.Errorf("with a change %v, the notice is %q", changes, s.f.blind)
		}
	}
}
