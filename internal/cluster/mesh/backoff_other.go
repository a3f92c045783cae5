//go:build !linux

package mesh

import "syscall"

// backingOff can't tell here, so a link waits for TCP.
func backingOff(syscall.Conn) bool { return false }
