package local

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// TestMain lets the test binary stand in for a node. It logs its command line, keeps
// a file in its data directory, and is always healthy.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		os.Exit(m.Run())
	}
	fmt.Println(strings.Join(os.Args[1:], " "))
	flag := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	err := os.WriteFile(flag("--data")+"/store", nil, 0o644)
	if slices.Contains(os.Args, "--broken=true") {
		err = os.ErrInvalid
	}
	if err == nil {
		err = http.ListenAndServe(flag("--listen"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"healthy": true}`)
		}))
	}
	fmt.Println("can't serve:", err)
	os.Exit(1)
}

func open(t *testing.T, o Options) *Cluster {
	t.Helper()
	var err error
	if o.Dir == "" {
		o.Dir = t.TempDir()
		if o.Port, err = FreePort(0, 4); err != nil {
			t.Fatal(err)
		}
	}
	o.Attached = true
	c, err := Open(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Destroy() })
	return c
}

func up(t *testing.T, o Options) *Cluster {
	t.Helper()
	c := open(t, o)
	if err := c.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestUpAgainStartsOnlyWhatIsDownAndCreatesNothing(t *testing.T) {
	c := up(t, Options{Settings: map[string]string{"close-delay": "1s"}})
	first, _ := c.PID(0)
	if err := c.Kill(1); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(c.DataDir(1)); err != nil {
		t.Fatal(err)
	}
	c = up(t, Options{Dir: c.options.Dir, Nodes: 4})
	if pid, _ := c.PID(0); pid != first {
		t.Errorf("node 0 went from process %d to %d", first, pid)
	}
	for node, want := range []struct{ starts, creates int }{{1, 1}, {2, 1}, {1, 1}, {1, 0}} {
		log := c.LogTail(node)
		if strings.Count(log, "--close-delay=1s") != want.starts || strings.Count(log, "--create") != want.creates {
			t.Errorf("node %d should have had %+v:\n%s", node, want, log)
		}
	}
}

func TestDownStopsAPausedNodeAndKeepsTheData(t *testing.T) {
	c := up(t, Options{})
	if err := c.Signal(2, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if stopped, err := c.Down(); stopped != 3 || err != nil {
		t.Fatalf("stopped %d: %v", stopped, err)
	}
	if err := c.checkPorts(2); err != nil || !c.hasData() {
		t.Errorf("the port is held or the data is gone: %v", err)
	}
}

func TestStalePIDFileNeverLeadsToAnotherProcess(t *testing.T) {
	c := up(t, Options{})
	if err := c.Kill(0); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(c.path(0, "pid"), []byte(strconv.Itoa(os.Getpid())), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, running := c.PID(0); running {
		t.Fatal("the test's own process was taken for node 0")
	}
	if pid, running := up(t, Options{Dir: c.options.Dir}).PID(0); !running || pid == os.Getpid() {
		t.Errorf("node 0 was not started again: process %d", pid)
	}
}

func TestUpSaysWhatIsWrong(t *testing.T) {
	c := open(t, Options{})
	squatter, err := net.Listen("tcp", c.Addr(2))
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	wantError(t, c.Up(t.Context()), "node-2 can't have its port")
	if _, running := c.PID(0); running {
		t.Error("node 0 was started all the same")
	}

	broken := open(t, Options{Settings: map[string]string{"broken": "true"}})
	wantError(t, broken.Up(t.Context()), "can't serve: invalid argument")
	_, err = Open(Options{Dir: broken.options.Dir, Port: broken.layout.Port + 1})
	wantError(t, err, "can't move")
	_, err = Open(Options{Dir: t.TempDir(), Nodes: 2})
	wantError(t, err, "3 to 100 nodes")
}
