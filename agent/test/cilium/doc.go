// Package cilium tests leasemap-agent against Cilium's own Hubble servers. It is a module
// of its own, so that Cilium's dependencies are no part of any program's.
package cilium
