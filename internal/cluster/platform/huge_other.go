//go:build !linux

package platform

// MakeTable returns n zeroed elements that will be used in random order.
func MakeTable[T any](n int) []T { return make([]T, n) }

func reserveHuge(int64) {}
