package hop

// HotCallee, unless nil, places hops by their callee and not by the whole hop. It
// says which callees are split over all shards regardless. It is an experiment: it
// must be set before any node starts, and be the same for a cluster's whole life.
var HotCallee func(ServiceID) bool

// CalleeShard returns the shard of the hops into a plain service that is not hot, with
// port 0, or into one port of a middlebox. So a middlebox is split by port, and the
// hops that a route leads to its backend stay together.
func CalleeShard(callee ServiceID, port uint16, n int) int {
	return spread(uint64(callee)<<portBits|uint64(port), n)
}

// placedByCallee is asked for evidence by shards, which may not know the callee's name
// yet. So evidence is never split.
func (k Key) placedByCallee() bool {
	callee := k.Callee()
	return callee.Middlebox() || k.Evidence() || callee.Service() != Unattributed && !HotCallee(callee.Service())
}
