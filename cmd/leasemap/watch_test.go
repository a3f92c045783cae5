package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
)

func TestWatchSaysThatAnAnswerIsOverdueAndStillTakesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 16*time.Second)
		defer cancel()
		var out strings.Builder
		cmd, f := &cobra.Command{}, askFlags{json: true, watch: true, every: time.Minute}
		cmd.SetContext(ctx)
		cmd.SetOut(&out)
		err := f.keepAsking(cmd, nil, func(context.Context, *client.Client) (reply, error) {
			time.Sleep(15 * time.Second)
			return reply{answer: "slow"}, nil
		})
		if lines := strings.Split(out.String(), "\n"); err != nil || len(lines) != 3 || !strings.Contains(lines[0], "no node has answered for 10s") || lines[1] != `"slow"` {
			t.Errorf("it ended with %v after:\n%s", err, &out)
		}
	})
}
