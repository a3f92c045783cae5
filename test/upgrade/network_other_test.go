//go:build !linux

package upgrade

func runIsolated() (status int, ran bool) { return 0, false }
