package hop

// An IPHash stands for a callee's IP in a row of FailedAt or ErredAt. Only the IPs of one service need differ in it,
// and no two of one IPv4 /10 are alike. Stored data depends on HashIP.
type IPHash uint32

// HashIP takes the four words of an IPv6 or IPv4-mapped address.
func HashIP(ip [4]uint32) IPHash {
	const mix = 0x9E3779B97F4A7C15
	high := (uint64(ip[0])<<32 | uint64(ip[1])) * mix
	high = (high ^ high>>32 ^ uint64(ip[2])<<32 ^ uint64(ip[3]/MaxServices)) * mix
	return IPHash((ip[3] ^ uint32(high>>42)) % MaxServices)
}

// IPKey names a row of FailedAt or ErredAt. The hash takes the place of a plain caller.
func IPKey(ip IPHash, callee Party, port uint16) Key {
	return PortKey(NewParty(ServiceID(ip), Plain), callee, port)
}

// IPHash returns the hash that the caller of an IPKey stands for.
func (p Party) IPHash() IPHash { return IPHash(p.Service()) }
