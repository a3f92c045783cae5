package calls

// Unreachable is mesh.TCP's, and false while a detour works or on a network that can't tell. It is safe from any goroutine.
func (ps *Peers) Unreachable(addr string) bool {
	net, tells := ps.net.Network.(interface{ Unreachable(peer string) bool })
	return tells && net.Unreachable(addr) && !ps.net.Relays(addr)
}

// OtherReleases is mesh.TCP's, and nil on a network that can't tell.
func (ps *Peers) OtherReleases() []string {
	if net, tells := ps.net.Network.(interface{ OtherReleases() []string }); tells {
		return net.OtherReleases()
	}
	return nil
}
