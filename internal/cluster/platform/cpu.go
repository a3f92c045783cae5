package platform

import (
	"runtime"
	"syscall"
	"time"
)

// CPU returns the processor time that this process has used.
func (m *Machine) CPU() time.Duration { return ProcessCPU() }

// ProcessCPU is Env.CPU, for code outside the core.
func ProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Cores follows GOMAXPROCS, and so a container's CPU limit.
func (m *Machine) Cores() int { return runtime.GOMAXPROCS(0) }

// Contended asks Go's scheduler, and so holds also where the machine gives a core only part of its time.
func (m *Machine) Contended() bool {
	return readMetrics("/sched/goroutines/runnable:goroutines")[0] > 1
}
