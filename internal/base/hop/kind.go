package hop

import "time"

// A Kind says which records some rows count. Every kind is joined, moved, stored and sealed
// alike, and rows of different kinds never add up. Only those of Flow are in totals.
// Stored data has these numbers.
type Kind uint8

const (
	// Flow rows count calls, each once.
	Flow Kind = iota
	// Witness rows count the sightings that a probe left to another to report.
	Witness
	// Undirected rows count the sightings that don't show which end called, once in each direction.
	Undirected
	// Translated rows count the calls that are reported elsewhere, as they looked after source NAT.
	Translated
	// Request rows count the lines of a middlebox's access log, from client to backend, and
	// their errors as failed. A line with no backend goes to the middlebox.
	Request
	// Served rows count the lines that named an upstream, by their backend and that. See UpstreamKey.
	Served
	// Unserved rows count the errors that named an upstream and had no backend, by their client and that.
	Unserved
	// Failure rows count again each failed flow whose row of Flow has no port.
	Failure
	// Released rows count again each failed flow to an unattributed address, with its last owner as the callee. See ReleasedFor.
	Released
	// Answered rows count again, with no caller, each good flow whose row of Flow has no port.
	Answered
	// Relayed rows count again each flow from a middlebox whose row of Flow has no port.
	Relayed
	// FailedAt rows count again, by IPKey, each failed flow to a workload.
	FailedAt
	// ErredAt rows count again, by IPKey, each request to a backend that had an error. Their port is 0.
	ErredAt

	kinds
)

// Known reports whether this release has the kind.
func (k Kind) Known() bool { return k < kinds }

// NeedsMatch reports whether a row of the kind shows only a possible call. A shard lists those that no row of Flow or Translated accounts for.
func (k Kind) NeedsMatch() bool { return k == Witness || k == Undirected }

// Logged reports whether rows of the kind are from the access log of one middlebox.
func (k Kind) Logged() bool { return k >= Request && k <= Unserved }

// ByPort reports whether rows of the kind count again, by PortKey, flows that rows of Flow have. They are in no
// answer, are never collapsed, and are not kept by the hour.
func (k Kind) ByPort() bool { return k >= Failure && k <= ErredAt }

// ByIP reports whether rows of the kind, which is ByPort, have the callee's IP in place of a caller.
func (k Kind) ByIP() bool { return k == FailedAt || k == ErredAt }

// Shard returns which of n shards has a row of the kind. The rows by port of one pair are together, as are those by IP of one callee, and all requests of one client.
func (k Kind) Shard(key Key, n int) int {
	switch {
	case k.ByIP():
		key = IPKey(0, key.Callee(), 0)
	case k.ByPort():
		key = key.WithPort(0)
	case k == Flow && key.Lookup():
		key = key.Counted()
	case k == Request:
		key = Key(NewParty(key.Caller().Service(), Plain))
	}
	return key.Shard(n)
}

// ReleasedFor is how long before a flow's window the last owner of its destination is sought. The lease
// table keeps that much beyond retention, so every replica finds the same.
const ReleasedFor = time.Hour

// NoMiddlebox is the Via of the requests that a sidecar logged, and of those that ended at their middlebox.
const NoMiddlebox = Party(VirtualIP)

// UpstreamKey names a row of Served or Unserved. Its party is the key's callee.
func UpstreamKey(p Party, upstream uint32) Key { return Key(p)<<endpointBits | Key(upstream) }

// Upstream returns that of an UpstreamKey.
func (k Key) Upstream() uint32 { return uint32(k) }
