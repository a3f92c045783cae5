package replica

// Unreachable reports whether the machine at a peer address neither takes connections nor refuses them.
func (h *Host) Unreachable(addr string) bool { return h.peers.Unreachable(addr) }
