package impair

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFlappingImpairmentComesAndGoesAndIsGoneAtTheEnd(t *testing.T) {
	for flap, want := range map[time.Duration][]int{0: {0, 45}, 10 * time.Second: {0, 10, 20, 30, 40, 45}} {
		synctest.Test(t, func(t *testing.T) {
			var turns []int
			began := time.Now()
			turn := func() error {
				turns = append(turns, int(time.Since(began).Seconds()))
				return t.Context().Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
			defer cancel()
			err := Kind{begin: func(Target) (func() error, error) { return turn, turn() }}.Hold(ctx, Target{}, flap)
			if err != nil || !slices.Equal(turns, want) {
				t.Errorf("with a flap of %v it came and went at %v, and %v", flap, turns, err)
			}
		})
	}
}

func TestADelayLineHoldsEachPacketAsLongAndLosesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, sender := io.Pipe()
		receiver, out := io.Pipe()
		go func() { out.CloseWithError(delayLine(in, out, time.Second)) }()
		go func() {
			defer sender.Close()
			for i := range byte(3) {
				_, _ = sender.Write([]byte{i})
				time.Sleep(100 * time.Millisecond)
			}
		}()
		began, packet := time.Now(), make([]byte, 9)
		for i := range byte(3) {
			n, err := receiver.Read(packet)
			if err != nil || n != 1 || packet[0] != i || time.Since(began) != time.Second+time.Duration(i)*100*time.Millisecond {
				t.Errorf("packet %d came as %v after %v, with %v", i, packet[:n], time.Since(began), err)
			}
		}
	})
}
