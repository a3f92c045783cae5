//go:build !linux

package bench

import "syscall"

func useAllPorts(_, _ string, _ syscall.RawConn) error { return nil }
