package main

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/tools/local"
)

const (
	// hostCommand is the first argument of the child process that holds ClickHouse.
	hostCommand = "host"
	// sessions bounds the statements that run at once: two inserts for each round, a count, two retractions and the readers'.
	sessions = 2*insertsAtOnce + 3 + readersAtOnce

	// allocatorConfig keeps large buffers mapped, in huge pages. Page faults took nearly half of an insert without it.
	allocatorConfig = "oversize_threshold:0,dirty_decay_ms:60000,thp:always,narenas:4,percpu_arena:disabled,prof:false"

	engineConfig = `<clickhouse>
  <send_crash_reports><enabled>false</enabled></send_crash_reports>
  <max_partition_size_to_drop>0</max_partition_size_to_drop>
</clickhouse>`
	// One thread costs the least CPU, and each insert makes one part. Stored flows are mapped, and read without checking them.
	sessionSettings = `SET max_threads = 1, max_insert_threads = 1, async_insert = 0, insert_deduplicate = 0, optimize_on_insert = 0,
		min_insert_block_size_rows = 100000000, min_insert_block_size_bytes = 0, max_insert_block_size = 100000000,
		max_query_size = 100000000, max_ast_elements = 10000000, max_expanded_ast_elements = 10000000,
		use_query_condition_cache = 0, materialize_statistics_on_insert = 0, storage_file_read_method = 'pread',
		local_filesystem_read_method = 'mmap', min_bytes_to_use_mmap_io = 1, checksum_on_read = 0,
		group_by_two_level_threshold = 0, group_by_two_level_threshold_bytes = 0, max_bytes_ratio_before_external_group_by = 0`
)

// A session runs one statement at a time, and returns its rows as tab-separated text.
type session func(sql string) (string, error)

// Host serves statements in the child process.
type Host struct{ idle chan session }

// Query runs a statement in an idle session.
func (h *Host) Query(sql string, rows *string) (err error) {
	s := <-h.idle
	defer func() { h.idle <- s }()
	*rows, err = s(sql)
	return err
}

// pipes join a process to its parent or its child.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// host is the child process. It does nothing but run ClickHouse, so its CPU time is ClickHouse's.
func host(library, dir string) error {
	config := filepath.Join(dir, "config.xml")
	if err := errors.Join(loadLibrary(library), os.WriteFile(config, []byte(engineConfig), 0o644)); err != nil {
		return err
	}
	h := &Host{idle: make(chan session, sessions)}
	for range sessions {
		s, err := openSession(filepath.Join(dir, "database"), config)
		if err != nil {
			return err
		}
		if _, err := s(sessionSettings); err != nil {
			return err
		}
		h.idle <- s
	}
	if err := rpc.Register(h); err != nil {
		return err
	}
	rpc.ServeConn(pipes{os.NewFile(3, "statements"), os.NewFile(4, "rows")})
	return nil
}

// An engine is a ClickHouse in a process of its own.
type engine struct {
	process *exec.Cmd
	client  *rpc.Client
}

func startEngine(library, dir string) (*engine, error) {
	self, err := os.Executable()
	statementsOut, statementsIn, err1 := os.Pipe()
	rowsOut, rowsIn, err2 := os.Pipe()
	if err := errors.Join(err, err1, err2, os.Mkdir(dir, 0o755)); err != nil {
		return nil, err
	}
	defer statementsOut.Close()
	defer rowsIn.Close()
	process := exec.Command(self, hostCommand, library, dir)
	process.Stderr, process.ExtraFiles = os.Stderr, []*os.File{statementsOut, rowsIn}
	process.Env = append(os.Environ(), "MALLOC_CONF="+allocatorConfig, "JE_MALLOC_CONF="+allocatorConfig)
	process.SysProcAttr = local.Background(true)
	if err := process.Start(); err != nil {
		return nil, err
	}
	return &engine{process, rpc.NewClient(pipes{rowsOut, statementsIn})}, nil
}

func (e *engine) stop() {
	_ = e.process.Process.Kill() // Its files are about to be deleted.
	_ = e.process.Wait()
	e.client.Close()
}

func (e *engine) query(sql string) (rows string, err error) {
	if err := e.client.Call("Host.Query", sql, &rows); err != nil {
		return "", fmt.Errorf("%.80s: %w", sql, err)
	}
	return rows, nil
}

// inOrder runs statements one after another.
func (e *engine) inOrder(statements ...string) error {
	for _, sql := range statements {
		if _, err := e.query(sql); err != nil {
			return err
		}
	}
	return nil
}

// atOnce runs statements at the same time.
func (e *engine) atOnce(statements ...string) error {
	var all errgroup.Group
	for _, sql := range statements {
		all.Go(func() error { return e.inOrder(sql) })
	}
	return all.Wait()
}

// cpuSeconds returns what the kernel has charged the process so far, in user and system time.
func (e *engine) cpuSeconds() (float64, error) {
	process, err := procfs.NewProc(e.process.Process.Pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}
