package api

import (
	"cmp"
	"slices"
	"time"
)

// An import's sources have names that start with ImportPrefix, and its flows have the run
// ImportRun. It is finished by being run again, however much later. So its flow sources are awaited
// until they end or are retired, and running it again takes up those that were retired.
const (
	ImportPrefix = "import-"
	ImportRun    = "file"
)

// ImportsPath answers a GET with an [ImportsAnswer], and takes an [ImportRequest] by POST.
const ImportsPath = "/v1/imports"

// DefaultFeed is the feed of the imports that name none.
const DefaultFeed = "default"

// MaxImports is how many imports a cluster remembers, which is about 20 MB of them. At the limit
// it forgets those whose windows are final, and refuses new ones if that is not enough.
const MaxImports = 50_000

// MaxSketchBytes bounds the Sketch of an [ImportOrigin].
const MaxSketchBytes = 64 << 10

// ImportState says how far an import has got.
type ImportState string

// The states of an import.
const (
	ImportOpen      ImportState = "open" // Its source holds both watermarks.
	ImportDone      ImportState = "done"
	ImportAbandoned ImportState = "abandoned" // Its source was retired, so it may lack any of its flows.
	ImportHeld      ImportState = "held"      // Its flows were not sent, since later rows may change them. Its source holds both watermarks.
)

// An Import is a run of one file's flows, or else one file's lease events. A cluster remembers the
// first kind for as long as their history, and the second kind only while it is open.
type Import struct {
	Name string `json:"name"`
	// Feed names the observer that recorded the flows. Different feeds have different calls.
	Feed string `json:"feed"`
	// Network is that of the flows' scope, if they have one.
	Network string `json:"network,omitempty"`
	// Digest is a hash of the records in their order.
	Digest string `json:"digest"`
	// First and Last are the times of the earliest flow and the latest.
	First time.Time `json:"first,omitzero"`
	Last  time.Time `json:"last,omitzero"`
	// From and To bound the times that another file may give one of these calls. They lie beyond First
	// and Last for a capture, which dates a connection by its own first event in each window.
	From  time.Time `json:"from,omitzero"`
	To    time.Time `json:"to,omitzero"`
	Flows int       `json:"flows"`
	// Uncounted is how many of a finished import's flows were late or refused.
	Uncounted int `json:"uncounted,omitempty"`
	// Distinct is the sender's word that no other import has any of these calls.
	Distinct bool `json:"distinct,omitempty"`
	// File says where the records came from, for people.
	File string `json:"file,omitempty"`
	// Origin finds the flows in that file once it has grown. A cluster keeps the first that it is given.
	Origin ImportOrigin `json:"origin,omitzero"`

	// The cluster sets State, and Source to that of the request which last began the import.
	State  ImportState `json:"state,omitempty"`
	Source string      `json:"source,omitempty"`
}

// An ImportOrigin says which of a file's rows an import has. It is zero for the imports of release 0.5.0.
type ImportOrigin struct {
	// Rows is how many rows of the flows' scope the file had, and Sum a hash of them.
	Rows int    `json:"rows"`
	Sum  string `json:"sum"`
	// The import has those from Start up to End whose times are from its First to its Last.
	Start int `json:"start"`
	End   int `json:"end"`
	// HeldFrom, if set, is the first row that was held back. The rows from there on helped to date the import's calls.
	HeldFrom int `json:"held_from,omitempty"`
	// More says that the file was not called complete.
	More bool `json:"more,omitempty"`
	// Inode is only in the imports of release 0.5.1. Nothing reads it.
	Inode string `json:"inode,omitempty"`
	// Observers stands for those that the file's rows name, and Handshakes for those that a capture ends within.
	Observers  string `json:"observers,omitempty"`
	Handshakes string `json:"handshakes,omitempty"`
	// Head and Tail are hashes of the import's first and last two flows that differ in source port, or else in time.
	// For held flows they are hashes of the first, and of all.
	Head string `json:"head,omitempty"`
	Tail string `json:"tail,omitempty"`
	// Middle has hashes of some pairs between those, evenly spaced, that differ in source port.
	// For held flows it has those of single ones, up to the last. Release 0.6.0 gave them none.
	Middle string `json:"middle,omitempty"`
	// Sketch has a short hash of each held flow. It needs cluster version 9, as Dated does.
	Sketch string `json:"sketch,omitempty"`
	// Dated is a hash of the flows as they are sent, if they are Redated.
	Dated string `json:"dated,omitempty"`
	// Fractions says that some time in the file is no whole second.
	Fractions bool `json:"fractions,omitempty"`
	// Redated says that a call which several observers report counts at its earliest row in the import, and not at its first.
	Redated bool `json:"redated,omitempty"`
	// Strays is how many of its flows were not sent, since earlier captures showed them to be no calls. StraySum is a hash of them.
	Strays   int    `json:"strays,omitempty"`
	StraySum string `json:"stray_sum,omitempty"`
}

// SameObserver reports whether one call may be in both imports, if their times allow.
func (i *Import) SameObserver(other *Import) bool {
	return i.Flows > 0 && other.Flows > 0 && i.Feed == other.Feed && (i.Network == other.Network || i.Network == "" || other.Network == "")
}

// Overlaps reports whether another import may have one of i's calls.
func (i *Import) Overlaps(other *Import) bool {
	return !i.From.After(other.Last) && !other.First.After(i.To) && i.SameObserver(other)
}

// An ImportRequest begins or finishes all the imports of one command at once. It is safe to repeat.
//
// Beginning is refused with [CodeConflict] if a new import overlaps one that the request does not name.
// So naming several says that the sender has had all their flows, and found no call in two of them.
type ImportRequest struct {
	// Source is new for each command. While any of its imports is open, it is listed as a lease
	// source, and holds both watermarks at HoldAt. Retiring it abandons those imports.
	Source  string    `json:"source"`
	Feed    string    `json:"feed"`
	HoldAt  time.Time `json:"hold_at"`
	Imports []Import  `json:"imports"`
	// ClusterID, if set, has any other cluster refuse the request with [CodeConflict].
	ClusterID string `json:"cluster_id,omitempty"`
	// PlannedAfter, if set, names the feed's last import of flows that the sender knows of, or is empty for none.
	// An import that overlaps a later one is then refused with [CodeConflict], even if it is Distinct.
	PlannedAfter *string `json:"planned_after,omitempty"`
	// HeldAfter, if set, names the feed's last held flows that the sender knows of, or is empty for none. Beginning is then
	// refused with [CodeConflict] if others are the last by now, or if a later import overlaps Held. It needs cluster version 9.
	HeldAfter *string `json:"held_after,omitempty"`
	// Finish says that all their records are in.
	Finish bool `json:"finish,omitempty"`
	// Gaps go with Finish.
	Gaps []ImportGap `json:"gaps,omitempty"`
	// More goes with Finish, and keeps the hold at HoldAt until the feed's next command finishes.
	More bool `json:"more,omitempty"`
	// Held goes with HeldAfter, or else with More, and stands for the flows that were not sent. The hold lasts until each is settled.
	Held []Import `json:"held,omitempty"`
	// Settles goes with Finish, and names the feed's held flows that this command has sent, or holds anew.
	// With HeldAfter it names those that it will.
	Settles []string `json:"settles,omitempty"`
}

// An ImportGap puts a notice on the windows from First to Last: flows_lost if Lost is set, and probe_blind if Blind is.
type ImportGap struct {
	// Source is the notice's.
	Source string    `json:"source"`
	First  time.Time `json:"first"`
	Last   time.Time `json:"last"`
	Lost   uint64    `json:"lost,omitempty"`
	Blind  string    `json:"blind,omitempty"`
}

// Check returns why no cluster would take the request, or nil.
func (r *ImportRequest) Check() *Error {
	err := cmp.Or(CheckName("source", r.Source), CheckName("feed", r.Feed))
	decides := r.HeldAfter != nil && !r.Finish
	if !inOrder(r.HoldAt) || (r.More || len(r.Gaps) > 0) && !r.Finish || !decides && (len(r.Held) > 0 && !r.More || len(r.Settles) > 0 && !r.Finish) {
		return Errorf(CodeInvalid, "an import needs a hold_at between 1970 and 2200; more and gaps need finish, and without held_after settles does too, and held needs more")
	}
	if len(r.Imports)+len(r.Held)+len(r.Settles)+len(r.Gaps) > MaxImports {
		return Errorf(CodeTooLarge, "a request may have up to %d imports and gaps", MaxImports)
	}
	names := map[string]bool{}
	for n, i := range slices.Concat(r.Imports, r.Held) {
		err = cmp.Or(err, CheckName("name", i.Name), CheckName("digest", i.Digest),
			checkOptionalLabel("network", i.Network), checkOptionalLabel("file", i.File))
		for _, text := range []string{i.Origin.Sum, i.Origin.Inode, i.Origin.Observers, i.Origin.Handshakes, i.Origin.Head, i.Origin.Tail, i.Origin.Middle, i.Origin.StraySum, i.Origin.Dated} {
			err = cmp.Or(err, checkOptionalLabel("origin", text))
		}
		switch {
		case names[i.Name] || i.Feed != r.Feed:
			return Errorf(CodeInvalid, "imports[%d] needs a name of its own, and the request's feed", n)
		case len(i.Origin.Sketch) > MaxSketchBytes || i.Origin.Sketch != "" && n < len(r.Imports):
			return Errorf(CodeInvalid, "imports[%d]: only held flows have a sketch, of up to %d bytes", n, MaxSketchBytes)
		case i.Uncounted < 0 || i.Uncounted > i.Flows:
			return Errorf(CodeInvalid, "imports[%d]: uncounted must be between 0 and flows", n)
		case i.Flows > 0 && (!inOrder(i.From, i.First, i.Last, i.To) || !r.Finish && !inOrder(r.HoldAt, i.First)):
			return Errorf(CodeInvalid, "imports[%d]: from, first, last and to must be in that order, and hold_at no later than first", n)
		}
		names[i.Name] = true
	}
	for n, g := range r.Gaps {
		if err = cmp.Or(err, CheckName("source", g.Source), checkOptionalLabel("blind", g.Blind)); !inOrder(g.First, g.Last) {
			return Errorf(CodeInvalid, "gaps[%d]: first and last must be in that order", n)
		}
	}
	if err != nil {
		return Errorf(CodeInvalid, "%v", err)
	}
	return nil
}

// NeedsVersion9 reports whether the request has anything that a node of release 0.6.0 would pass over.
func (r *ImportRequest) NeedsVersion9() bool {
	return r.HeldAfter != nil || slices.ContainsFunc(slices.Concat(r.Imports, r.Held), func(i Import) bool { return i.Origin.Sketch+i.Origin.Dated != "" })
}

// inOrder reports whether times are sorted, and lie between 1970 and 2200.
func inOrder(times ...time.Time) bool {
	return slices.IsSortedFunc(times, time.Time.Compare) && times[0].After(time.Unix(0, 0)) && times[len(times)-1].Year() < 2200
}

// ImportsAnswer says what has been imported.
type ImportsAnswer struct {
	// Imports are in the order in which they began.
	Imports []Import `json:"imports"`
	// Held has the flows that commands have held back, until their files come again.
	Held []Import `json:"held,omitempty"`
	// Sources has those whose names start with ImportPrefix. They are the only record of the imports of releases up to 0.4.1.
	Sources []Source `json:"sources"`
	// A batch with a flow from before ExpiredBefore is refused.
	ExpiredBefore time.Time `json:"expired_before"`
	// A flow from before FinalBefore adds to no total.
	FinalBefore time.Time `json:"final_before"`
}

// FlowTimes bound the flows of an import's source.
type FlowTimes struct {
	// From is the start of its file's first window.
	From time.Time `json:"from"`
	// Newest is the time of its latest flow, if it has had any saved.
	Newest time.Time `json:"newest,omitzero"`
}
