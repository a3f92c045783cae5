package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Three releases in a row.
const nextVersion = compat.First + 1

var (
	oldBuild  = compat.Build{Name: "old", Oldest: compat.First, Newest: compat.First}
	nextBuild = compat.Build{Name: "next", Oldest: compat.First, Newest: nextVersion}
	lastBuild = compat.Build{Name: "last", Oldest: nextVersion, Newest: nextVersion + 1}
)

// A roll is a storm in which nodes change builds, and each write is in the format that its node may use.
type roll struct {
	*storm
	builds map[*node]compat.Build // For each node's next start.
}

func formatOf(v compat.Version) []byte { return fmt.Appendf(nil, "in the format of version %d", v) }

func newRoll(t *testing.T, seed uint64, founders int) *roll {
	c := newCluster(t, seed, founders, func(cfg *Config) { cfg.Build = oldBuild })
	r := &roll{&storm{cluster: c, backups: map[*node][]*sim.Disk{}, paused: map[*node]bool{}}, map[*node]compat.Build{}}
	for _, n := range c.nodes {
		r.builds[n] = oldBuild
		n.wrap = func(_ platform.Env, net mesh.Network) mesh.Network {
			r.checkDisk(n)
			if c.config.Build = r.builds[n]; c.config.CheckStore(n.Disk) != nil {
				c.config.Build = nextBuild // As its operator would.
			}
			return net
		}
	}
	return r
}

func contents(t *testing.T, d *sim.Disk) map[string]string {
	all := map[string]string{}
	for _, name := range d.Files() {
		f, err := d.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		data, _ := io.ReadAll(io.NewSectionReader(f, 0, 1<<40))
		all[name] = string(data)
		f.Close()
	}
	return all
}

// checkDisk holds the invariant: a store has nothing of a later version than it is marked with.
func (r *roll) checkDisk(n *node) {
	identity, _, err := store.ReadIdentity(n.Disk)
	if err != nil {
		return
	}
	for name, data := range contents(r.t, n.Disk) {
		if strings.HasPrefix(name, store.Dir(identity.Store)) && strings.Contains(data, string(formatOf(identity.Version+1))) {
			r.t.Fatalf("%s is marked with version %d, and %s has a later format", n.Addr, identity.Version, name)
		}
	}
}

func (r *roll) load() {
	if !r.loaded {
		return
	}
	r.After(r.Between(0, 20*time.Millisecond), r.load)
	if groups := r.groups(); len(groups) > 0 {
		r.writes++
		host, g, id := pick(r.storm, r.live()).host, pick(r.storm, groups), r.writes
		data := append(binary.LittleEndian.AppendUint64(nil, id), formatOf(host.Version())...)
		host.Submit(g, data, 3*time.Second, func(result []byte, err error) { r.oracle.sawOutcome(g, id, result, err) })
	}
}

func (r *roll) restartWith(n *node, b compat.Build) {
	r.builds[n] = b
	r.down(n)
	r.start(n)
}

func (r *roll) rollTo(b compat.Build) {
	for _, n := range r.nodes {
		r.restartWith(n, b)
		r.settle()
	}
}

func (r *roll) finalize(via *node) error {
	return r.await(func(done func(error)) { via.host.command(roster.Command{Finalize: nextVersion}, done) })
}

func refusedForVersion(err error) bool {
	return err != nil && strings.Contains(err.Error(), "has cluster version")
}

func TestNoBuildMeetsAFormatThatItCannotRead(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+(*seeds+3)/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRoll(t, seed, 3+int(seed%3))
			r.rollTo(nextBuild)
			r.loaded = true
			r.load()
			ordered := false
			finalize := func(*node) {
				for _, n := range r.live() {
					ordered = true
					n.host.command(roster.Command{Finalize: nextVersion}, func(error) {})
				}
			}
			forward := func(n *node) { r.restartWith(n, nextBuild) }
			back := func(n *node) { r.restartWith(n, oldBuild) }
			backAsItIsFinalized := func(n *node) {
				back(n)
				r.Run(r.Between(0, 1200*time.Millisecond))
				finalize(n)
			}
			for range 20 {
				pick(r.storm, []func(*node){
					forward, forward, forward, back, backAsItIsFinalized, backAsItIsFinalized, finalize,
					r.crash, r.powerCut, r.pause, r.partition, r.badNetwork, r.fullDisk, r.backUp, r.damage, r.recover, r.recover,
				})(pick(r.storm, r.nodes))
				r.Run(r.Between(0, pick(r.storm, []time.Duration{20 * time.Millisecond, 3 * time.Second})))
				for _, n := range r.nodes {
					r.checkDisk(n)
					switch err := n.Failure(); {
					case refusedForVersion(err) && ordered:
						r.builds[n] = nextBuild
					case err != nil && !errors.Is(err, sim.ErrPowerCut):
						t.Fatalf("%s failed: %v", n.Addr, err)
					case n.Up() && n.host.Version() > compat.First && (!ordered || n.host.Build() == oldBuild):
						t.Fatalf("%s runs version %d with %v; ordered: %v", n.Addr, n.host.Version(), n.host.Build(), ordered)
					}
				}
			}
			r.loaded = false
			r.recover(nil)
			for _, n := range r.nodes {
				forward(n)
			}
			r.verify()
		})
	}
}

// The roster still has its newer build, and entries of other groups may reach it before the order does.
func TestANodeThatGoesBackAsTheClusterIsFinalizedStops(t *testing.T) {
	r := newRoll(t, 1, 3)
	r.rollTo(nextBuild)
	n := r.nodes[2]
	r.restartWith(n, oldBuild)
	r.RunUntil(time.Minute, func() bool { return n.host.Status().Ready })
	r.isolate(n)
	if err := r.finalize(r.nodes[0]); err != nil {
		t.Fatal(err)
	}
	r.loaded = true
	r.load()
	r.Run(200 * time.Millisecond)
	r.Heal()
	r.Run(5 * time.Second)
	if r.checkDisk(n); !refusedForVersion(n.Failure()) {
		t.Fatal("it stopped with", n.Failure())
	}
	r.loaded = false
	r.restartWith(n, nextBuild)
	r.verify()
}

func TestCheckingBuildsFindsWhatTheRosterHasYetToLearn(t *testing.T) {
	r := newRoll(t, 1, 3)
	r.rollTo(nextBuild)
	n := r.nodes[2]
	want := func(via *node, words string) {
		t.Helper()
		if err := r.await(func(done func(error)) { via.host.CheckBuilds(nextVersion, done) }); !strings.Contains(fmt.Sprint(err), words) {
			t.Fatalf("the check gave %v, want %q", err, words)
		}
		r.Heal()
		r.restartWith(n, nextBuild)
		r.settle()
	}
	r.down(n)
	want(r.nodes[0], "node node-2 is not answering")
	r.isolate(n)
	want(r.nodes[0], "node node-2 is not answering")
	for _, via := range r.nodes {
		r.restartWith(n, oldBuild)
		r.RunUntil(time.Minute, func() bool { return via.host.Status().Ready })
		want(via, "node node-2 has build old")
	}
	r.isolate(n)
	r.After(greetTimeout/4, r.Heal)
	want(r.nodes[0], "<nil>")
}

func TestAHealthyNodeHasToldOfItsBuild(t *testing.T) {
	r := newRoll(t, 1, 3)
	r.rollTo(nextBuild)
	n := r.nodes[2]
	r.restartWith(n, oldBuild)
	r.RunUntil(time.Minute, func() bool { return len(n.host.Health()) == 0 })
	if err := r.finalize(r.nodes[0]); err == nil || !strings.Contains(err.Error(), "node node-2 has build old") {
		t.Fatal("finalizing gave", err)
	}
}

func TestABuildThatCannotRunTheVersionNeitherStartsNorJoins(t *testing.T) {
	r := newRoll(t, 1, 3)
	r.rollTo(nextBuild)
	refuses := func(b compat.Build, want string) {
		t.Helper()
		n := r.nodes[1]
		n.Kill()
		before := contents(t, n.Disk)
		env, net := n.Boot()
		if _, err := Start(env, net, Config{Name: n.Addr, Build: b}, nil); err == nil || err.Error() != "the data directory "+want {
			t.Fatalf("%v starts with %v", b, err)
		}
		if r.Run(time.Second); !maps.Equal(before, contents(t, n.Disk)) {
			t.Fatalf("%v has changed the disk", b)
		}
		r.restartWith(n, nextBuild)

		joiner := &node{Node: r.Node(b.Name)}
		r.config.Build = b
		r.start(joiner)
		r.verify()
		if err := joiner.Failure(); err == nil || err.Error() != "the cluster "+want || len(r.view().Members) != 3 {
			t.Fatalf("%v joins with %v, and the members are %v", b, err, r.view().Members)
		}
		if err := (&Config{Build: nextBuild}).CheckStore(joiner.Disk); err != nil {
			t.Fatal("the right build can't follow it:", err)
		}
	}
	refuses(lastBuild, fmt.Sprintf("has cluster version %d, and build last runs none before %d: upgrade one release at a time, and finalize each", compat.First, nextVersion))
	if err := r.finalize(r.nodes[0]); err != nil {
		t.Fatal(err)
	}
	r.settle()
	refuses(oldBuild, fmt.Sprintf("has cluster version %d, and build old runs none after %d: use a newer release", nextVersion, compat.First))
	r.rollTo(lastBuild)
	r.verify()
}
