package platform

//go:noescape
func prefetch(table []byte, size uintptr, places []uint32)
