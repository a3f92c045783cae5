// Package slowtest keeps "go test -short ./..." within five minutes on two cores.
package slowtest

import "testing"

// SkipIfShort begins a test that takes over 2 s of CPU or 5 s in all. CI runs every test without -short too.
func SkipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("skipping a slow test: -short")
	}
}
