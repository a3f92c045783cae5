package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A logHistory is one observer's log, and the commands that import pieces of it.
type logHistory struct {
	series
	random *rand.Rand
	lines  []string
	leases string
	flags  []string
	// accepted marks the lines of the commands that have succeeded.
	accepted       []bool
	kills, refused int
}

const (
	logHeader = "time,src_ip,src_port,dst_ip,dst_port,failed\n"
	// A log grows by blocks, which end within a second.
	logBlocks, linesPerBlock = 60, 23
)

func generateLog(t *testing.T, seed uint64, wholeSeconds, ports, unsorted bool) *logHistory {
	h := &logHistory{series: startSeries(t), random: rand.New(rand.NewPCG(seed, 0)), accepted: make([]bool, logBlocks*linesPerBlock)}
	for i := range h.accepted {
		at, port := h.start.Add(time.Duration(i)*83*time.Millisecond), ""
		if unsorted { // Each line is written as its connection ends.
			at = at.Add(time.Duration(h.random.Int64N(int64(3 * time.Second))))
		}
		if wholeSeconds {
			at = at.Truncate(time.Second)
		}
		if ports {
			port = fmt.Sprint(32768 + h.random.IntN(28000))
		}
		h.lines = append(h.lines, fmt.Sprintf("%s,10.0.1.%d,%s,10.0.0.9,443,%t\n", stamp(at), h.random.IntN(40), port, h.random.IntN(20) == 0))
	}
	table := leaseTable + database
	for host := range 40 {
		table += fmt.Sprintf("@0,,10.0.1.%d,old-%[1]d,old-%[1]d\n@1,,10.0.1.%[1]d,new-%[1]d,new-%[1]d\n", host)
	}
	h.leases = h.args([]string{table})[3]
	return h
}

// An importCommand has a file for each range of lines.
type importCommand struct {
	ranges [][2]int
	args   []string
	// killAfter, unless it is negative, is how long the first try lives once some import has reached the cluster.
	killAfter time.Duration
	killed    bool
	out       []byte
	err       error
}

func (h *logHistory) command(ranges ...[2]int) *importCommand {
	c := &importCommand{ranges: ranges, args: append([]string{"import", "--to", h.Addr(h.random.IntN(3)), h.leases}, h.flags...)}
	c.killAfter = time.Duration(h.random.IntN(12)-4) * time.Millisecond
	for _, b := range ranges {
		text := logHeader + strings.Join(h.lines[b[0]:b[1]], "")
		c.args = append(c.args, writeFile(h.t, filepath.Join(h.t.TempDir(), "log"), text))
	}
	return c
}

// imported counts the names of imports' sources that the cluster gives.
func (h *logHistory) imported(ctx context.Context) int {
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+h.Addr(0)+"/v1/imports", nil)))
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return bytes.Count(body, []byte("import-"))
}

// play runs commands side by side. One that is killed is run again, as its user would.
func (h *logHistory) play(commands ...*importCommand) {
	var group sync.WaitGroup
	for _, c := range commands {
		group.Go(func() {
			try, kill := context.WithCancel(h.t.Context())
			defer kill()
			if before := h.imported(try); c.killAfter >= 0 {
				group.Go(func() {
					for try.Err() == nil && h.imported(try) == before {
						time.Sleep(time.Millisecond)
					}
					time.AfterFunc(c.killAfter, kill)
				})
			}
			c.out, c.err = exec.CommandContext(try, program(), c.args...).CombinedOutput()
			if c.killed = c.err != nil && try.Err() != nil; c.killed {
				c.out, c.err = exec.CommandContext(h.t.Context(), program(), c.args...).CombinedOutput()
			}
		})
	}
	group.Wait()
	for _, c := range commands {
		if c.killed {
			h.kills++
		}
		switch {
		case c.err == nil:
			for _, b := range c.ranges {
				copy(h.accepted[b[0]:], slices.Repeat([]bool{true}, b[1]-b[0]))
			}
		case bytes.Contains(c.out, []byte("would count twice")):
			h.refused++
		default:
			h.t.Fatalf("the import of the lines %v: %v\n%s", c.ranges, c.err, c.out)
		}
	}
}

// playRotations lets the log grow and be rotated. After each step it imports the open file, and some other cuts of the log.
func (h *logHistory) playRotations() {
	blocks := func(first, end int) [2]int { return [2]int{first * linesPerBlock, min(end, logBlocks) * linesPerBlock} }
	var rotated [][2]int
	for first, end := 0, 0; end < logBlocks; {
		justRotated := first == end && first > 0
		end = min(logBlocks, end+1+h.random.IntN(6))
		open, from, within := blocks(first, end), h.random.IntN(end), first+h.random.IntN(end-first)
		if justRotated { // An export that begins a few lines too early.
			h.play(h.command([2]int{open[0] - 1 - h.random.IntN(4), open[1]}))
		}
		choices := [][][2]int{
			{open}, {blocks(first, end+1)}, {blocks(0, end)}, append(slices.Clone(rotated), open),
			{blocks(from, from+1+h.random.IntN(end-from))}, {open, blocks(within, within+1)},
		}
		commands := []*importCommand{h.command(append(slices.Clone(rotated[max(0, len(rotated)-1):]), open)...)}
		for range 2 {
			commands = append(commands, h.command(choices[h.random.IntN(len(choices))]...))
		}
		if h.play(commands...); h.random.IntN(2) == 0 {
			rotated, first = append(rotated, open), end
		}
	}
}

// Whichever commands are refused, the cluster must end with each line of the others once, and with no hold.
func TestPiecesOfALogThatAreImportedSideBySideCountOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(7) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := generateLog(t, seed, seed&1 == 1, seed&2 == 2, seed > 4)
			run(t, "sources", "declare", "hold", "--kind", "leases", "--to", h.Addr(0))
			if seed == 4 { // No two lines have one time, so skipping loses none.
				h.flags = []string{"--skip-covered"}
			}
			h.playRotations()
			run(t, "sources", "retire", "hold", "--kind", "leases", "--to", h.Addr(0))
			var accepted []string
			for i, line := range h.lines {
				if h.accepted[i] {
					accepted = append(accepted, line)
				}
			}
			t.Logf("%d of %d lines were accepted; %d commands were killed, and %d refused", len(accepted), len(h.lines), h.kills, h.refused)
			if a := h.edges(h.start, h.at(2), func(a api.EdgesAnswer) bool { return a.Flows >= int64(len(accepted)) }); a.Flows != int64(len(accepted)) || len(accepted) == 0 {
				t.Fatalf("the cluster has %d flows", a.Flows)
			}
			path := writeFile(t, filepath.Join(t.TempDir(), "accepted"), logHeader+strings.Join(accepted, ""))
			run(t, "recompute", "--to", h.Addr(0), "--wait", "1m", h.leases, path)
		})
	}
}
