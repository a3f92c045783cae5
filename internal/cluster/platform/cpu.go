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
