package demo

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/testkit/programtest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// A transcript is output that is read while it is written.
type transcript struct {
	mu   sync.Mutex
	text string
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.text += string(p)
	return len(p), nil
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text
}

func TestACutHidesTheOtherRegionUntilItHeals(t *testing.T) {
	slowtest.SkipIfShort(t)
	binary, err := programtest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
	defer stop()
	const all = "east says: checkout is called by billing in east, cart in east, cart in west, mobile in west, and calls payments in east, pricing in west"
	// The story goes on once each of these has been told, and not by the clock.
	awaited := []string{
		all + "\n",
		"east says, in a partial answer: checkout is called by billing in east, cart in east, and calls payments in east, pricing in west",
		"pricing-v2 takes over",
		all + ", pricing-v2 in west\n",
	}
	var out transcript
	pause := func(ctx context.Context, _ time.Duration) bool {
		for !strings.Contains(out.String(), awaited[0]) {
			if !wait.For(ctx, 10*time.Millisecond) {
				return false
			}
		}
		if awaited = awaited[1:]; len(awaited) == 0 {
			stop()
		}
		return ctx.Err() == nil
	}
	if err := runRegions(ctx, local.Options{Binary: binary}, pause, &out); err != nil || len(awaited) > 0 {
		t.Fatalf("the demo ended with %v before it told %q:\n%s", err, awaited, &out)
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("the demo left %v behind: %v", left, err)
	}
}
