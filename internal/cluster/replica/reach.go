package replica

// Unreachable reports whether the machine at a peer address neither takes connections nor refuses them,
// and no other node passes frames on to it.
func (h *Host) Unreachable(addr string) bool { return h.peers.Unreachable(addr) }
