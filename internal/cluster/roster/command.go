package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/once"
)

// Copies is how many members hold each group, and so the least size of a cluster.
const Copies = 3

// Rules is a version of the placement rules. A command names those that follow it, so
// that it has the same effect whenever it is replayed.
type Rules uint8

const (
	// mindLeaders keeps the lead where an election put it, and gives new copies to members that lead little.
	mindLeaders Rules = 1
	// mindMajorities gives no zone of three most of the votes, leaves a group where it is
	// while most of its voters are silent, and keeps VotersSince.
	mindMajorities Rules = 2
	// mindDisks sends no copy to a member that is short of disk while one with room would do as well for the zones.
	// It also turns back a move that would make a zone vital.
	mindDisks Rules = 3
	// noteOff takes the drain of a silent member that can't be spared for the word that it is not running.
	noteOff Rules = 4
	// CurrentRules is for new commands.
	CurrentRules = noteOff
)

// A Command changes the roster. Beside Rules and Ticket, exactly one of its fields is set.
type Command struct {
	Rules    Rules          `cbor:",omitempty"`
	Join     *Join          `cbor:",omitempty"`
	Presence *Presence      `cbor:",omitempty"`
	Report   *GroupReport   `cbor:",omitempty"`
	Trouble  *TroubleReport `cbor:",omitempty"`
	Grow     *Growth        `cbor:",omitempty"`
	// These name a member. Resume undoes Drain.
	Drain, Resume, Remove string `cbor:",omitempty"`
	// Finalize raises the cluster's version.
	Finalize compat.Version `cbor:",omitempty"`
	// Look changes nothing, and asks for the Ticket that one of those four may then carry.
	Look   bool                 `cbor:",omitempty"`
	Ticket *once.IdempotencyKey `cbor:",omitempty"`
}

// A Join admits a new member, gives a member a new store, or changes its addresses or its build.
type Join struct {
	Member Member
	// Replaces is the store that the sender believes the member has now, or zero.
	// It keeps a delayed Join from evicting a newer store.
	Replaces StoreID
}

// Presence is what the roster's leader has noticed about a store.
type Presence struct {
	Store        StoreID
	Silent, Down bool
	// Since is when a silence began, in Unix milliseconds by the cluster's clock, or 0 if that is unknown.
	Since int64 `cbor:",omitempty"`
}

// A TroubleReport is a store's Trouble.
type TroubleReport struct {
	Store StoreID
	Trouble
}

// A GroupReport is a Report with the group that it is about.
type GroupReport struct {
	Group GroupID
	Report
}

// A Growth asks for at least Count groups of a kind.
type Growth struct {
	Kind  Kind
	Count int
	// Name, unless empty, adds the kind to a cluster that was founded without it.
	Name string `cbor:",omitempty"`
}

// Found returns the first view of a new cluster.
func Found(cluster uint64, founders []Member, kinds []KindInfo) (*View, error) {
	if len(founders) < Copies {
		return nil, fmt.Errorf("a cluster needs at least %d nodes to keep its copies, and %d were named", Copies, len(founders))
	}
	v := &View{Index: 1, Cluster: cluster} // Entry 1 is always Raft's own.
	// Shorter names first, so that node-9 comes before node-10.
	byName := func(a, b Member) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	}
	for _, m := range slices.SortedFunc(slices.Values(founders), byName) {
		if _, taken := v.Named(m.Name); taken {
			return nil, fmt.Errorf("two founders are named %q", m.Name)
		}
		v.admit(m)
	}
	for _, kind := range append([]KindInfo{{Name: "roster", Everywhere: true, Count: 1}}, kinds...) {
		if kind.PerNode {
			kind.Count = max(kind.Count, len(founders))
		}
		kind.Founding, kind.Count = kind.Count, 0
		v.Kinds = append(v.Kinds, kind)
	}
	slices.SortFunc(v.Kinds, func(a, b KindInfo) int { return cmp.Compare(a.Kind, b.Kind) })
	v.Finalized = v.newestCommon()
	v.place(CurrentRules)
	return v, nil
}

// Apply returns the view after the command at the given index of the roster's log,
// or why the command is refused.
func (v *View) Apply(index uint64, c Command) (*View, error) {
	next := &View{index, v.Cluster, slices.Clone(v.Members), slices.Clone(v.Kinds), slices.Clone(v.Groups), v.Orders, v.Finalized}
	if err := next.obey(c); err != nil {
		return nil, err
	}
	next.place(c.Rules)
	return next, nil
}

// obey changes v in place. Slices inside members and groups are shared with earlier
// views, so here and in placement they are replaced, never written to.
func (v *View) obey(c Command) error {
	switch {
	case c.Join != nil:
		return v.join(*c.Join)
	case c.Presence != nil:
		return v.notice(*c.Presence)
	case c.Report != nil:
		return v.report(*c.Report)
	case c.Trouble != nil:
		holder, _ := v.Holder(c.Trouble.Store)
		return v.change(holder.Name, func(m *Member) error {
			m.Trouble = c.Trouble.Trouble
			return nil
		})
	case c.Grow != nil:
		return v.want(*c.Grow)
	case c.Finalize != 0:
		return v.finalize(c.Finalize)
	case c.Drain != "":
		return v.change(c.Drain, func(m *Member) error { return v.drain(m, c.Rules) })
	case c.Resume != "":
		return v.change(c.Resume, resume)
	case c.Remove != "":
		return v.change(c.Remove, v.remove)
	}
	return errors.New("the command names no node")
}

func (v *View) want(g Growth) error {
	i, known := slices.BinarySearchFunc(v.Kinds, g.Kind, func(k KindInfo, kind Kind) int { return cmp.Compare(k.Kind, kind) })
	if !known && g.Name == "" {
		return fmt.Errorf("there is no kind %d", g.Kind)
	} else if !known {
		v.Kinds = slices.Insert(v.Kinds, i, KindInfo{Kind: g.Kind, Name: g.Name})
	}
	v.Kinds[i].Wanted = max(v.Kinds[i].Wanted, g.Count)
	return nil
}

func (v *View) admit(m Member) {
	m.ID, m.State, m.Silent, m.Former = NodeID(len(v.Members)+1), Active, false, nil
	v.Members = append(v.Members, m)
}

// Retired reports whether a store was once a member's and no longer is.
func (v *View) Retired(store StoreID) bool {
	return slices.ContainsFunc(v.Members, func(m Member) bool {
		return (m.State == Removed && m.Store == store) || slices.Contains(m.Former, store)
	})
}

// CanJoin returns why a Join would be refused, or nil.
func (v *View) CanJoin(j Join) error {
	old, known := v.Named(j.Member.Name)
	switch {
	case j.Member.Name == "" || j.Member.Store == 0:
		return errors.New("a node needs a name and a store")
	case v.Retired(j.Member.Store):
		return fmt.Errorf("store %x has left the cluster", j.Member.Store)
	case old.Store != j.Replaces:
		return fmt.Errorf("node %s has changed since the request was made", j.Member.Name)
	case known && old.Store != j.Member.Store && old.PeerAddr != j.Member.PeerAddr && !old.Silent:
		return fmt.Errorf("a node named %s is already running at %s", old.Name, old.PeerAddr)
	}
	if err := j.Member.Build.Check(v.Version()); err != nil {
		return fmt.Errorf("the cluster %w", err)
	}
	return nil
}

func (v *View) join(j Join) error {
	if err := v.CanJoin(j); err != nil {
		return err
	}
	old, known := v.Named(j.Member.Name)
	if !known {
		v.admit(j.Member)
		return nil
	}
	m := &v.Members[old.ID-1]
	m.PeerAddr, m.ClientAddr, m.Zone, m.Build = j.Member.PeerAddr, j.Member.ClientAddr, j.Member.Zone, j.Member.Build
	if m.Store != j.Member.Store {
		m.Store, m.Former = j.Member.Store, append(slices.Clip(m.Former), m.Store)
	}
	return v.notice(Presence{Store: m.Store})
}

func (v *View) notice(p Presence) error {
	holder, ok := v.Holder(p.Store)
	if !ok {
		return fmt.Errorf("store %x is not a member's", p.Store)
	}
	m := &v.Members[holder.ID-1]
	m.Silent, m.SilentSince, m.Off = p.Silent, p.Since, m.Off && p.Silent
	switch {
	case m.State == Active && p.Down:
		m.State = Down
	case m.State == Down && !p.Silent:
		m.State = Active
	}
	return nil
}

func (v *View) report(r GroupReport) error {
	i, ok := v.groupIndex(r.Group)
	if !ok {
		return fmt.Errorf("there is no group %v", r.Group)
	}
	p := &v.Groups[i]
	if r.Term < p.Term || r.ConfIndex < p.ConfIndex {
		return errors.New("the report is out of date")
	}
	if !slices.Equal(slices.Sorted(slices.Values(p.Voters)), slices.Sorted(slices.Values(r.Voters))) {
		p.VotersSince = 0 // Until place, which knows the rules.
	}
	p.Report = r.Report
	return nil
}

// ErrNoNode starts the refusal of a command for a name that no member has.
var ErrNoNode = errors.New("no node is named")

func (v *View) change(name string, change func(*Member) error) error {
	m, ok := v.Named(name)
	if !ok {
		return fmt.Errorf("%w %q", ErrNoNode, name)
	}
	return change(&v.Members[m.ID-1])
}

func (v *View) drain(m *Member, rules Rules) error {
	switch err := v.canSpare(m); {
	case err == nil:
		m.State = Draining
	case m.Silent && rules >= noteOff:
		m.Off = true
	default:
		return err
	}
	return nil
}

func resume(m *Member) error {
	if m.Off = false; m.State == Draining {
		m.State = Active
	}
	return nil
}

// remove forgets a member that is drained or gone. It never takes away a live copy,
// nor a vote that a group still needs.
func (v *View) remove(m *Member) error {
	if err := v.canSpare(m); err != nil {
		return err
	}
	if held := v.Held(*m); len(held) > 0 && !m.Silent {
		return fmt.Errorf("%s still holds %d copies: drain it, and remove it when they have moved", m.Name, len(held))
	}
	m.State = Removed
	for _, p := range v.Groups {
		if slices.Contains(p.Voters, m.Store) && v.liveVoters(p) <= len(p.Voters)/2 {
			return fmt.Errorf("without %s, most copies of %s would be out of reach: bring the other nodes back first", m.Name, v.Name(p.ID))
		}
	}
	return nil
}

func (v *View) canSpare(m *Member) error {
	others := 0
	for _, other := range v.Members {
		if other.ID != m.ID && other.State == Active {
			others++
		}
	}
	if others < Copies {
		return fmt.Errorf("without %s only %d active nodes would be left, and %d are needed: add a node first", m.Name, others, Copies)
	}
	return nil
}

// liveVoters counts a group's voters that are on members which answer.
func (v *View) liveVoters(p Placement) int {
	live := 0
	for _, store := range p.Voters {
		if m, ok := v.Holder(store); ok && !m.Silent {
			live++
		}
	}
	return live
}
