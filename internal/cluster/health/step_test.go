package health

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
)

func TestSlowReadsAreASymptomOnlyOnceThisNodesOwnAreForgotten(t *testing.T) {
	s := newScene()
	began := s.now
	s.NoteStep(s.now, 0, time.Second)
	for !s.a.Behind(s.now) && s.now < began+2*holdMax {
		s.now++
		s.NoteStep(s.now, 0, 0)
		s.Note(s.a, Vitals{Sent: 1, StepWait: time.Second}, s.now, s.uptime())
	}
	if after := s.now - began; after <= holdMax+5*loop.Second || after > peakSpans*peakSpan {
		t.Errorf("it blames the peer after %d ticks", after)
	}
}

func TestHungReadsAreASymptomAsSoonAsThisNodesOwnAreAnswered(t *testing.T) {
	s := newScene()
	for _, own := range []time.Duration{30 * time.Second, 0} {
		s.now++
		s.NoteHung(own)
		s.Note(s.a, Vitals{Sent: 1, StepWait: 30 * time.Second}, s.now, s.uptime())
		if told := s.Tell(s.a, s.now, s.uptime()).StepWait; told != own || s.a.Behind(s.now) != (own == 0) {
			t.Errorf("with a read that has hung for %v, it tells of %v, and blames the peer: %v", own, told, s.a.Behind(s.now))
		}
	}
}
