package platform

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// garbageBytes is how far the heap may grow between collections. A node at full
	// load makes that much garbage in about 4 s.
	garbageBytes = 400 << 20
	// A collection costs the bytes with pointers. Where those are many, the heap grows by garbagePerScanned
	// for each, up to one part in garbageShare of the limit. The rest caches the address index.
	garbagePerScanned, garbageShare = 4, 6
	// leastGarbage is the same in percent of what is live, for the largest heaps.
	leastGarbage = 25
	// fullSize is the Limit that the bounds on buffers are chosen for: that of a node with 4 GiB.
	fullSize = 3 << 30
)

// Memory is how much of it a process needs, and how much it may use. Both leave out garbage
// and the program itself. Limit is 0 if it is not known.
type Memory struct{ Used, Limit int64 }

// Tight reports whether to give up work that answers can do without.
func (m Memory) Tight() bool { return m.Limit > 0 && m.Used > m.Limit/4*3 }

// Short reports whether to take no more work. The last eighth is for garbage.
func (m Memory) Short() bool { return m.Limit > 0 && m.Used > m.Limit/8*7 }

// Spare returns how much more may be used before memory is short. It may be negative.
func (m Memory) Spare() int64 {
	if m.Limit == 0 {
		return math.MaxInt64
	}
	return m.Limit/8*7 - m.Used
}

// Scale shrinks a bound on a buffer, on a node with less than the usual memory.
func (m Memory) Scale(bound int) int {
	if m.Limit == 0 {
		return bound
	}
	return int(float64(bound) * min(1, float64(m.Limit)/fullSize))
}

// Fit is Scale for a bound that also grows, up to fourfold, on a node with more than the usual memory.
func (m Memory) Fit(bound int) int {
	return max(m.Scale(bound), int(float64(bound)*min(4, float64(m.Limit)/fullSize)))
}

// Memory follows the limit that PaceHeap sets.
func (m *Machine) Memory() Memory { return ProcessMemory() }

// ProcessMemory is Env.Memory, for code outside the core.
func ProcessMemory() Memory {
	v := readMetrics("/gc/gomemlimit:bytes", "/gc/heap/live:bytes", "/memory/classes/total:bytes",
		"/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/released:bytes")
	return Memory{Used: v[1] + v[2] - v[3] - v[4] - v[5], Limit: v[0] % math.MaxInt64}
}

func readMetrics(names ...string) []int64 {
	samples, values := make([]metrics.Sample, len(names)), make([]int64, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	for i, s := range samples {
		values[i] = int64(s.Value.Uint64())
	}
	return values
}

// residentLimit is that of the process's cgroup, or else the machine's memory.
var residentLimit = sync.OnceValue(func() uint64 {
	limit := uint64(math.MaxInt64)
	for _, from := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if bytes, err := from(); err == nil {
			limit = min(limit, bytes)
		}
	}
	return limit
})

func softLimit(resource int) int64 {
	limit := unix.Rlimit{Cur: math.MaxInt64}
	_ = unix.Getrlimit(resource, &limit)
	return int64(min(limit.Cur, math.MaxInt64))
}

// heapLimit returns what Go's runtime may take. A fifth is spare, for the work in hand and for sockets.
// What is mapped outside the runtime comes off a resource limit first. That on addresses counts the
// holes in the heap too, which reach a third of it, and a large answer fits in none of them.
func heapLimit() int64 {
	limit := int64(residentLimit())
	if data, space := softLimit(unix.RLIMIT_DATA), softLimit(unix.RLIMIT_AS); min(data, space) < math.MaxInt64 {
		var status procfs.ProcStatus
		if self, err := procfs.Self(); err == nil {
			status, _ = self.NewStatus()
		}
		v := readMetrics("/memory/classes/total:bytes", "/memory/classes/heap/released:bytes")
		limit = min(limit, data-max(0, int64(status.VmData)-v[0]+v[1]), (space-max(0, int64(status.VmSize)-v[0]))/3*2)
	}
	return max(1, limit/5*4)
}

// garbagePercent returns how far the heap may grow between collections, in steps of five.
func garbagePercent(live, scanned, limit int64) int64 {
	garbage := max(garbageBytes, min(garbagePerScanned*scanned, limit/garbageShare))
	return min(max(100*garbage/max(1, live)/5*5, leastGarbage), 100)
}

// PaceHeap keeps the heap within the process's memory, and a large one from doubling between
// collections, until ctx ends. GOMEMLIMIT and GOGC each replace one of the two.
func PaceHeap(ctx context.Context) {
	// Most of a node's cache misses also miss the TLB. Huge pages waste some memory, so a small node goes without.
	if heapLimit() >= fullSize {
		reserveHuge(fullSize / 2)
	}
	var limit, percent, cycles int64 = 0, 100, 0
	// Setting either stops the world, so they go in steps.
	pace := func() {
		if to := heapLimit(); os.Getenv("GOMEMLIMIT") == "" && max(to-limit, limit-to) > limit/64 {
			debug.SetMemoryLimit(to)
			limit = to
		}
		v := readMetrics("/gc/heap/live:bytes", "/gc/cycles/total:gc-cycles", "/gc/scan/heap:bytes", "/gc/gomemlimit:bytes")
		if to := garbagePercent(v[0], v[2], min(v[3], heapLimit())); os.Getenv("GOGC") == "" && to != percent {
			debug.SetGCPercent(int(to))
			percent = to
		}
		// A node that refuses makes little garbage, and only a collection shows that it has room again.
		if v[1] == cycles && ProcessMemory().Short() {
			runtime.GC()
		}
		cycles = v[1]
	}
	pace()
	go func() {
		for ticks := time.Tick(time.Second); ; pace() {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	}()
}

// threadStackBytes is ample for Go's own use of a thread's stack, and for the C resolver's.
const threadStackBytes = 512 << 10

// MapLess starts the program again, in the same process, if it has a resource limit on memory. Those
// count what is mapped, touched or not, and the settings that keep this small are read only as a program
// starts. By default, with cgo, each thread maps a stack of 8 MiB and an arena of 64 MiB, and memory that Go
// has given back stays writable. It returns if that is done already, or fails.
func MapLess() {
	const decommit = "harddecommit="
	unlimited := min(softLimit(unix.RLIMIT_DATA), softLimit(unix.RLIMIT_AS)) == math.MaxInt64
	program, err := os.Executable()
	if unlimited || err != nil || runtime.GOOS != "linux" || strings.Contains(os.Getenv("GODEBUG"), decommit) {
		return
	}
	var stack unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_STACK, &stack) == nil {
		stack.Cur = min(stack.Cur, threadStackBytes)
		_ = unix.Setrlimit(unix.RLIMIT_STACK, &stack)
	}
	if os.Setenv("MALLOC_ARENA_MAX", "1") == nil && os.Setenv("GODEBUG", decommit+"1,"+os.Getenv("GODEBUG")) == nil {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}
