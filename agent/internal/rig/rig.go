// Package rig starts the real programs that the agent's tests run against.
package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/tools/local"
)

// patience is how long a test waits for something before it fails. It is no claim
// about speed.
const patience = 2 * time.Minute

// Unsupported skips a test that can't run on this machine. In CI it fails it.
func Unsupported(t testing.TB, why string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(why)
	}
	t.Skip(why)
}

// Need calls Unsupported unless the programs are on PATH.
func Need(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			Unsupported(t, "this test needs "+program+" on PATH")
		}
	}
}

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until try returns nil.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// Unless returns an error unless ok.
func Unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// root is the repository's directory. It is found from the one in which a test
// starts, since a build with -trimpath does not know where its source is.
var root = func() string {
	dir, _ := os.Getwd()
	for dir != filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "cmd", "leasemap")); err == nil {
			break
		}
		dir = filepath.Dir(dir)
	}
	return dir
}()

// Repo returns the path of a file in the repository.
func Repo(parts ...string) string { return filepath.Join(root, filepath.Join(parts...)) }

// Run runs a program to its end.
func Run(t testing.TB, program string, args ...string) {
	t.Helper()
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
}

// built has the paths that each program has had. Those of tests that have ended are gone.
var built = struct {
	sync.Mutex
	paths map[string][]string
}{paths: map[string][]string{}}

// Build builds the program in cmd/name of a module, and returns its path. Tests
// that overlap share one file, since writing a copy for each would stall their clusters' disk.
func Build(t testing.TB, module, name string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	built.Lock()
	defer built.Unlock()
	if !slices.ContainsFunc(built.paths[name], func(other string) bool { return os.Link(other, path) == nil }) {
		Run(t, "go", "build", "-C", Repo(module), "-buildvcs=false", "-o", path, "./cmd/"+name)
	}
	built.paths[name] = append(built.paths[name], path)
	return path
}

// A Process is a program that runs until it is stopped or the test ends.
type Process struct {
	cmd    *exec.Cmd
	output string
}

// Start starts a program. If the test fails, the end of its output is logged.
func Start(t testing.TB, program string, args ...string) *Process {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	Check(t, err)
	defer output.Close()
	p := &Process{exec.Command(program, args...), output.Name()}
	p.cmd.Stdout, p.cmd.Stderr = output, output
	Check(t, p.cmd.Start())
	t.Cleanup(func() {
		_ = p.Stop(syscall.SIGKILL)
		if text := p.Output(); t.Failed() {
			t.Logf("%s said:\n%s", filepath.Base(program), text[max(0, len(text)-1500):])
		}
	})
	return p
}

// Output returns what the process has written so far.
func (p *Process) Output() string {
	text, _ := os.ReadFile(p.output)
	return string(text)
}

// PeakMemory returns the most bytes that the running process has had resident, on Linux.
func (p *Process) PeakMemory(t testing.TB) int64 {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
	Check(t, err)
	var kibibytes int64
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &kibibytes)
	Check(t, err)
	return kibibytes << 10
}

// CPUTime returns how much the running process has used, on Linux.
func (p *Process) CPUTime(t testing.TB) time.Duration {
	const userField, tick = 13, 10 * time.Millisecond
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.Pid()))
	Check(t, err)
	var user, system time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(stat))[userField:], " "), &user, &system)
	Check(t, err)
	return (user + system) * tick
}

// Wait returns how the process ended.
func (p *Process) Wait() error { return p.cmd.Wait() }

// Signal sends the process a signal.
func (p *Process) Signal(s os.Signal) error { return p.cmd.Process.Signal(s) }

// Pid returns the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Stop sends a signal, and returns how the process ended.
func (p *Process) Stop(s os.Signal) error { return errors.Join(p.Signal(s), p.cmd.Wait()) }

// FreeAddress returns a HOST:PORT on loopback that no other test is given.
func FreeAddress(t testing.TB) string {
	t.Helper()
	address, err := local.FreeAddress()
	Check(t, err)
	return address
}
