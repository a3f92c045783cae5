// Package simulation tests a whole cluster in one process, in virtual time. A seed
// decides the fleet, the cluster's shape, what the senders do and every fault, so a
// schedule that fails can be replayed. See docs/testing.md.
package simulation
