package calls

// Unreachable is mesh.TCP's, and false on a network that can't tell. It is safe from any goroutine.
func (ps *Peers) Unreachable(addr string) bool {
	net, tells := ps.net.Network.(interface{ Unreachable(peer string) bool })
	return tells && net.Unreachable(addr)
}
