package driver

import "io"

// A Machine is the state that a group replicates. Every method runs on Group.Executor.
type Machine interface {
	// Apply gets each committed entry once it is durable here. Data is immutable, and may be
	// kept unless this replica follows and its Kind Forgets the entry.
	Apply(index uint64, data []byte) (result []byte)
	// Lead is called with true once this replica leads and has applied all entries of
	// earlier terms, and with false when it no longer does.
	Lead(leading bool)
	// Serve answers Host.Call. Reply may be called later, from any executor.
	Serve(method uint8, request []byte, reply func([]byte, error))
	// Snapshot must be quick: its Write runs later, on another executor.
	Snapshot() Snapshot
	// Restore replaces all state. The snapshot's files are in Group.Dir by then;
	// any others there are for the machine to Discard.
	Restore(io.Reader) error
	// Close ends the machine: the node is stopping, or the replica has moved or is being rebuilt.
	Close()
}

// A Snapshot is a machine's state as of the last entry that it applied.
type Snapshot struct {
	// Write is called once. It is nil if the machine is between two entries that belong together, and is to be asked again later.
	Write func(io.Writer) error
	// Keep, unless zero, is the first entry that must stay readable. Entries from
	// there on travel with the snapshot to a new or lagging replica.
	Keep uint64
	// Files are immutable, synced files that travel with the snapshot, named relative to Group.Dir.
	Files []string
}
