package mesh

import (
	"io"
	"slices"
	"testing"
	"time"
)

func TestAPeerOfAnotherReleaseIsNamedWhileItRuns(t *testing.T) {
	a, old := newPeer(t, anyPort, nil), listen(t, anyPort)
	addr := old.Addr().String()
	go func() {
		for {
			c, err := old.Accept()
			if err != nil {
				return
			}
			_, _ = c.Write(append(le.AppendUint16([]byte(magic), version-1), 0, 0))
			_, _ = io.Copy(io.Discard, c)
			c.Close()
		}
	}()
	for _, want := range [][]string{{addr}, nil} {
		for deadline := time.Now().Add(time.Minute); !slices.Equal(a.OtherReleases(), want); time.Sleep(10 * time.Millisecond) {
			if a.Send(addr, Control, []byte("hello")); time.Now().After(deadline) {
				t.Fatalf("it names %v, not %v", a.OtherReleases(), want)
			}
		}
		old.Close()
	}
}
