package roster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
)

const first, second, third = compat.First, compat.First + 1, compat.First + 2

var builds = []compat.Build{{Name: "a", Oldest: first, Newest: first}, {Name: "b", Oldest: first, Newest: second}, {Name: "c", Oldest: second, Newest: third}}

// A versionModel is the rule, apart from the roster.
type versionModel struct {
	version compat.Version
	builds  map[string]compat.Build
	silent  map[string]bool
}

func runs(b compat.Build, v compat.Version) bool { return b.Oldest <= v && v <= b.Newest }

func (m *versionModel) mayFinalize(to compat.Version) bool {
	for name, b := range m.builds {
		if to != m.version && (m.silent[name] || !runs(b, to)) {
			return false
		}
	}
	return to >= m.version
}

// draw returns a command and, for a Join or a Finalize, whether the rule allows it.
func (m *versionModel) draw(r *rand.Rand, v *View, unused StoreID) (c Command, allowed bool) {
	name := fmt.Sprint(r.IntN(5))
	old, _ := v.Named(name)
	switch r.IntN(6) {
	case 0, 1:
		member := Member{Name: name, Store: cmp.Or(old.Store, unused), Build: builds[r.IntN(len(builds))]}
		return Command{Join: &Join{member, old.Store}}, runs(member.Build, m.version)
	case 2:
		return Command{Presence: &Presence{Store: old.Store, Silent: r.IntN(3) == 0}}, false
	case 3:
		return Command{Remove: name}, false
	}
	to := first - 1 + compat.Version(r.IntN(5))
	return Command{Finalize: to}, m.mayFinalize(to)
}

func (m *versionModel) obey(v *View, c Command) {
	switch {
	case c.Join != nil:
		m.builds[c.Join.Member.Name], m.silent[c.Join.Member.Name] = c.Join.Member.Build, false
	case c.Presence != nil:
		holder, _ := v.Holder(c.Presence.Store)
		m.silent[holder.Name] = c.Presence.Silent
	case c.Remove != "":
		delete(m.builds, c.Remove)
	default:
		m.version = c.Finalize
	}
}

func TestTheVersionRisesOnlyByOrderAndOnlyIfEveryMemberRunsIt(t *testing.T) {
	reached := map[compat.Version]bool{}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		model := versionModel{version: second, builds: map[string]compat.Build{}, silent: map[string]bool{}}
		var founders []Member
		for i := range Copies {
			m := Member{Name: fmt.Sprint(i), Store: StoreID(i + 1), Build: builds[r.IntN(2)]}
			founders, model.builds[m.Name], model.version = append(founders, m), m.Build, min(model.version, m.Build.Newest)
		}
		v, err := Found(1, founders, nil)
		if err != nil {
			t.Fatal(err)
		}
		for step := range 300 {
			c, want := model.draw(r, v, StoreID(10+step))
			next, err := v.Apply(v.Index+1, c)
			if (c.Join != nil || c.Finalize != 0) && (err == nil) != want {
				t.Fatalf("seed %d, step %d: %+v, %+v gives %v at %+v", seed, step, c, c.Join, err, model)
			}
			if err == nil {
				model.obey(v, c)
				v, reached[model.version] = next, true
			}
			if v.Version() != model.version {
				t.Fatalf("seed %d, step %d: the version is %d, not %d", seed, step, v.Version(), model.version)
			}
		}
	}
	if !reached[second] || !reached[third] {
		t.Fatal("the histories reach only", reached)
	}
}
