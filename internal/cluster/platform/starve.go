package platform

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A cpuWatch sleeps for napLength at a time, which is short beside the period of a CPU quota.
	// A nap of up to napLimit is on time.
	napLength = 10 * time.Millisecond
	napLimit  = 12 * time.Millisecond
	// maxDenied is that period. No nap counts for more, so one pause of any length is no shortage.
	maxDenied = 100 * time.Millisecond
	// cpuWindow is the time that CPUWait looks back.
	cpuWindow = time.Second
)

// A nap is the time between two wakings. In the denied part the process was due to run, and was not on its cores.
type nap struct{ granted, denied time.Duration }

// A cpuWatch tells a process that is kept from its cores from one that keeps them busy. Both
// wake late, but only the second has spent the time.
type cpuWatch struct {
	mu   sync.Mutex
	naps [cpuWindow / napLength]nap // A ring.
	last int
}

// note takes a nap's length, and the processor time that was spent meanwhile for each core.
func (w *cpuWatch) note(length, spent time.Duration) {
	granted := min(length, max(napLimit, spent))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last = (w.last + 1) % len(w.naps)
	w.naps[w.last] = nap{granted, min(length-granted, maxDenied)}
}

func (w *cpuWatch) wait(work time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	var all, denied time.Duration
	for back := 0; back < len(w.naps) && all < cpuWindow; back++ {
		n := w.naps[(w.last+len(w.naps)-back)%len(w.naps)]
		all, denied = all+n.granted+n.denied, denied+n.denied
	}
	return time.Duration(float64(work) * float64(denied) / float64(max(all, cpuWindow)-denied))
}

func (m *Machine) watchCPU() {
	for woke, spent := m.Uptime(), m.CPU(); !m.isClosed(); {
		time.Sleep(napLength)
		now, total := m.Uptime(), m.CPU()
		m.cpu.note(now-woke, (total-spent)/time.Duration(min(m.Cores(), runtime.NumCPU())))
		woke, spent = now, total
	}
}

// CPUWait counts a quota, other processes and a hypervisor alike.
func (m *Machine) CPUWait(work time.Duration) time.Duration { return m.cpu.wait(work) }
