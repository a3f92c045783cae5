package diskcheck

import (
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A Question goes to a peer in a greeting.
type Question struct {
	Round int   `cbor:"1,keyasint,omitempty"` // Of a survey, or 0 if no positions are wanted.
	Fence Claim `cbor:"2,keyasint,omitzero"`
}

// An Answer comes back in the welcome.
type Answer struct {
	Positions []store.Progress `cbor:"1,keyasint,omitempty"`
	Fence     Claim            `cbor:"2,keyasint,omitzero"`
	Vouched   uint64           `cbor:"3,keyasint,omitempty"` // The ID of the asker's fence, if this node vouches for it.
	Saving    bool             `cbor:"4,keyasint,omitempty"` // A power cut might undo this answer, so ask again.
}

// Presence is what a node believes of a peer. It decides when fences go up and come down, and
// so how long a restart waits. No belief, however wrong, can lose a write.
type Presence uint8

// The presences.
const (
	Unknown Presence = iota // Neither heard from lately nor missed, as just after a start.
	Here
	Suspect
	Gone // For so long that a restart should not wait for it.
)

// An env is all that the protocol knows of its node, and all that it does to it.
type env interface {
	// witnesses returns the other holders of this node's groups, but for the silent ones of a group that
	// has shown it to have no vote. Only the newest view names them all, so it returns the roster's
	// holders too, until their answers show a leader that most still follow.
	witnesses() []roster.StoreID
	// keepers returns the other holders of the groups that this node shares with a store,
	// and the Index of the last view that placed any of those groups or changed its voters.
	keepers(out roster.StoreID) (stores []roster.StoreID, placed uint64)
	// standing returns the keepers that must vouch for a fence, or none if it is void. They have
	// been keepers in every view since the fence's.
	standing(f fence) []roster.StoreID
	presence(roster.StoreID) Presence
	gone() []roster.StoreID
	// groups returns those in which this node may have promised something.
	groups() []roster.GroupID
	last(roster.GroupID) store.Position
	progress() []store.Progress
	newID() uint64

	// ask leads to a call of heard, unless a message is lost, or forget is called first.
	ask(to roster.StoreID, q Question)
	forget()
	// save leads to a call of saved, once the record and all that this node has taken into its
	// logs before it are durable.
	save(record)
}

// protocol is one opening's state. It has no clock and does no I/O, so that a test can take it
// through every order of events.
type protocol struct {
	env env

	passed  bool
	survey  survey
	terms   map[roster.GroupID]uint64 // The highest that the check found.
	floors  map[roster.GroupID]store.Position
	skipped map[roster.StoreID]bool // By an operator.

	record record
	saving int            // How many records are on their way to the disk.
	out    roster.StoreID // Whose Raft messages are dropped: the record's, until its lifting is durable.
	// withdrawn has the keepers that no longer vouch for the fence. It is nil unless that is being lifted.
	withdrawn map[roster.StoreID]bool
	// steady has the peers that have neither restarted nor lifted a fence, as far as their questions
	// show, since the answers that are still to come were asked for.
	steady map[roster.StoreID]bool
}

func newProtocol(e env, found record) *protocol {
	return &protocol{
		env: e, survey: newSurvey(), record: found, out: found.Fence.Out,
		floors: map[roster.GroupID]store.Position{}, skipped: map[roster.StoreID]bool{}, steady: map[roster.StoreID]bool{},
	}
}

// step does what is due, and asks again all that has not been answered.
func (p *protocol) step() {
	if !p.passed {
		if p.runSurvey() {
			p.pass()
		}
		return
	}
	p.tendFloors()
	p.tendFence()
}

// answer is this node's part as a witness and as a keeper.
func (p *protocol) answer(from roster.StoreID, q Question) Answer {
	p.withdraw(from, q.Fence)
	if q.Fence.Out == 0 {
		delete(p.steady, from)
	}
	a := Answer{Fence: p.claim(), Vouched: p.record.Vouched[from], Saving: p.saving > 0}
	if q.Round != 0 {
		a.Positions = p.env.progress()
	}
	return a
}

// heard takes a peer's answer to a question.
func (p *protocol) heard(from roster.StoreID, q Question, a Answer) {
	if a.Saving {
		return
	}
	if q.Round == p.survey.round {
		p.survey.reports[from] = report{q.Round, a.Positions, a.Vouched}
	}
	if p.withdrawn != nil && a.Vouched == 0 {
		p.withdrawn[from] = true
	}
	p.withdraw(from, a.Fence)
	p.vouch(from, a.Fence)
	p.step()
}

func (p *protocol) saved() {
	if p.saving--; p.saving == 0 {
		p.out = p.record.Fence.Out
	}
}
