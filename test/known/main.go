// Command known runs the tests that show docs/known-issues.md's bugs. Each is expected to
// fail, and some depend on timing, so the command reports every result and still exits with 0.
//
//	go run ./test/known [-jobs N] [-for TIME] [-control] [-fixed] [ID...]
//
// With -fixed it runs the scripts of bugs that are fixed, and fails unless all pass.
//
// Run it in the project's root, as root. Scripts.txt says how a script is called.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/programtest"
)

const (
	scriptsDir = "test/known"
	// Each job has its own ports, which lie below those that the kernel hands out.
	portsPerJob, lastPort = 500, 32767
	// largeJobs is how many run at once of the scripts that take up to 10 GB each.
	largeJobs = 2
	// cleanUp is how long a script gets to stop its programs once it is interrupted.
	cleanUp = 20 * time.Second
)

// A verdict is what a script says of its bug.
type verdict string

const (
	shown  verdict = "XFAIL"
	hidden verdict = "XPASS"
	broken verdict = "BROKEN"
)

// A script that crashes exits with 1 too, so one that has seen its bug must also say so.
var saysBug = regexp.MustCompile(`(?m)^BUG\b`)

func verdictOf(err error, out []byte) verdict {
	if err == nil {
		return hidden
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 && saysBug.Match(out) {
		return shown
	}
	return broken
}

type runner struct {
	dir     string
	env     []string
	timeout time.Duration
	// until, if set, is when the last script may start.
	until time.Time
	// fixed says that no script should show its bug.
	fixed bool
}

// run returns a script's verdict, and all that it printed.
func (r runner) run(s script, port int) (verdict, string) {
	ctx, cancel := context.WithTimeout(context.Background(), r.timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "env", s.command...)
	cmd.Dir, cmd.Env = r.dir, slices.Concat(os.Environ(), r.env, []string{fmt.Sprint("PORT=", port)})
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, cleanUp
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	out, err := cmd.CombinedOutput()
	if cmd.Process != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // Whatever it has left running.
	}
	if ctx.Err() != nil {
		return broken, fmt.Sprintf("%s\nit ran for over %v", out, r.timeout)
	}
	return verdictOf(err, out), strings.TrimSpace(string(out))
}

func (r runner) runAll(scripts []script, jobs, port int, verbose bool) map[verdict]int {
	var (
		mu      sync.Mutex
		counts  = map[verdict]int{}
		running sync.WaitGroup
		queue   = make(chan script)
	)
	for job := range jobs {
		running.Go(func() {
			for s := range queue {
				began := time.Now()
				v, out := r.run(s, port+job*portsPerJob)
				if (v == hidden || v == shown && !r.fixed) && !verbose {
					out = out[strings.LastIndexByte(out, '\n')+1:]
				}
				mu.Lock()
				counts[v]++
				fmt.Printf("%-6s %-14s %3.0f s  %s\n", v, s.name, time.Since(began).Seconds(), out)
				mu.Unlock()
			}
		})
	}
	for _, s := range scripts {
		if !r.until.IsZero() && time.Now().After(r.until) {
			break
		}
		queue <- s
	}
	close(queue)
	running.Wait()
	return counts
}

// build returns the variables that name the programs, which it builds in dir.
func build(dir string) ([]string, error) {
	program, err := programtest.Build(dir)
	if err != nil {
		return nil, err
	}
	if out, err := exec.Command("go", "build", "-o", dir, "./agent/cmd/...").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build the agents: %w\n%s", err, out)
	}
	root, err := os.Getwd()
	return []string{
		"LEASEMAP=" + program, "LEASEMAP_AGENT=" + program + "-agent", "LEASEMAP_BACKUP=" + program + "-backup", "SRC=" + root, "PYTHONDONTWRITEBYTECODE=1",
	}, err
}

// buildOldRelease is as build, for the scripts that upgrade from release 0.5.0. It needs the repository's history.
func buildOldRelease(dir string) ([]string, error) {
	dir = filepath.Join(dir, "old")
	if out, err := exec.Command("scripts/last-release", dir, "0.5.0").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build release 0.5.0: %w\n%s", err, out)
	}
	return []string{"LEASEMAP_OLD=" + filepath.Join(dir, "leasemap"), "LEASEMAP_AGENT_OLD=" + filepath.Join(dir, "leasemap-agent")}, nil
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	var (
		jobs    = flag.Int("jobs", max(1, runtime.NumCPU()*3/4), "how many scripts run at once")
		port    = flag.Int("port", 10000, "the first port; each job takes 500")
		timeout = flag.Duration("timeout", 6*time.Minute, "how long one script may run")
		limit   = flag.Duration("for", 0, "start no script after this long")
		control = flag.Bool("control", false, "leave each bug's trigger out, so that its script should pass")
		fixed   = flag.Bool("fixed", false, "run the scripts of fixed bugs, which must pass")
		verbose = flag.Bool("v", false, "print all that each script prints")
	)
	flag.Parse()
	scripts, err := choose(flag.Args(), *fixed)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "known")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	r := runner{dir: scriptsDir, timeout: *timeout, fixed: *fixed}
	if err := os.Chmod(dir, 0o755); err != nil { // Some scripts run a program as another user.
		return err
	}
	if r.env, err = build(dir); err != nil {
		return err
	}
	old, err := buildOldRelease(dir)
	if err != nil {
		log.Print("the scripts that upgrade won't work: ", err)
	}
	if r.env = append(r.env, old...); *control {
		r.env = append(r.env, "CONTROL=1")
	}
	if *limit > 0 {
		r.until = time.Now().Add(*limit)
	}
	counts := r.runAll(slices.DeleteFunc(slices.Clone(scripts), script.isLarge), max(1, min(*jobs, (lastPort-*port)/portsPerJob)), *port, *verbose)
	for v, n := range r.runAll(slices.DeleteFunc(slices.Clone(scripts), func(s script) bool { return !s.isLarge() }), min(*jobs, largeJobs), *port, *verbose) {
		counts[v] += n
	}
	fmt.Printf("Of %d scripts, %d showed their bug, %d did not, %d could not tell, and %d had no time.\n",
		len(scripts), counts[shown], counts[hidden], counts[broken], len(scripts)-counts[shown]-counts[hidden]-counts[broken])
	if *fixed && counts[hidden] < len(scripts) {
		return errors.New("a fixed bug is back, or its script is broken")
	}
	return nil
}
