//go:build !amd64

package platform

// prefetch loads the elements in a loop so short that their cache misses overlap. Its result
// keeps the compiler from dropping the loads.
//
//go:noinline
func prefetch(table []byte, size uintptr, places []uint32) (sum byte) {
	for _, place := range places {
		if at := uintptr(place) * size; at < uintptr(len(table)) {
			sum += table[at]
		}
	}
	return sum
}
