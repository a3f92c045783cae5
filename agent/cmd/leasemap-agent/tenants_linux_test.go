package main

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A caller is a probe that reports the calls that a test makes up.
type caller struct {
	*client.Probe
	t *testing.T
}

func (in *installation) newCaller() caller {
	probe, err := in.NewProbe(client.ProbeConfig{Source: "probe", BatchDelay: 100 * time.Millisecond})
	rig.Check(in.t, err)
	in.t.Cleanup(func() { _ = probe.Stop() })
	return caller{probe, in.t}
}

func (c caller) call(at time.Time, from, to string) {
	rig.Check(c.t, c.Add(c.t.Context(), api.Flow{
		Time: at, Src: netip.AddrPortFrom(netip.MustParseAddr(from), 40000), Dst: netip.AddrPortFrom(netip.MustParseAddr(to), 80),
	}))
}

// final says that all calls have been made, and returns their edges once they are final.
func (in *installation) final(c caller, from, to time.Time) (answer api.EdgesAnswer) {
	in.t.Helper()
	rig.Eventually(in.t, func() (err error) {
		c.Advance(time.Now())
		answer, err = in.Edges(in.t.Context(), client.Query{From: from, To: to})
		return rig.Unless(err == nil && answer.IsFinal(), "not final: %v, %+v", err, answer)
	})
	return answer
}

// Each source has an address that changes hands after the backup, and one that is given up.
// Two agents run throughout, one is restarted, one loses its directory, and one returns only once it is retired.
func TestRestoreBesideAgentsDrawsNoFalseEdge(t *testing.T) {
	t.Parallel()
	restoreBesideAgents(t, true)
}

func TestRestoreBesideAgentsThatKeepTheirDirectoriesLosesNoOwner(t *testing.T) {
	t.Parallel()
	restoreBesideAgents(t, false)
}

// restoreBesideAgents only restarts the agents that are named wiped and retired, unless records are lost.
func restoreBesideAgents(t *testing.T, recordsLost bool) {
	in, k := install(t), rig.StartKubernetes(t)
	statics := []string{"running", "restarted", "wiped", "retired"}
	files, dirs, agents := t.TempDir(), map[string]string{}, map[string]*rig.Process{}
	write := func(name, lines string) {
		text := strings.NewReplacer("NAME", name, "NET", fmt.Sprint("10.1.", slices.Index(statics, name))).Replace(lines)
		rig.Check(t, os.WriteFile(filepath.Join(files, "next"), []byte(text), 0o600))
		rig.Check(t, os.Rename(filepath.Join(files, "next"), filepath.Join(files, name)))
	}
	start := func(name string) {
		agents[name] = in.start("static", dirs[name], "--source", name, filepath.Join(files, name))
	}
	for _, name := range statics {
		in.changeSource(name, api.Declare)
		write(name, "NET.1 NAME-old\nNET.2 NAME-gone\nNET.3 NAME-steady\nNET.4 NAME-edge gateway 80=NAME-old\n")
		dirs[name] = t.TempDir()
		start(name)
	}
	for i, name := range []string{"old", "gone", "steady", "db"} {
		k.RunPod(t, name, fmt.Sprint("10.0.0.", i+1), time.Now().Add(-time.Hour))
	}
	in.start("kubernetes", t.TempDir(), "--kubeconfig", k.Kubeconfig(t), "--delay", "2s")
	in.awaitProgress(api.LeaseSource, 5)
	archive := in.BackUp(t)

	for _, name := range []string{"old", "gone"} {
		rig.Check(t, k.CoreV1().Pods("default").Delete(t.Context(), name, *metav1.NewDeleteOptions(0)))
	}
	k.RunPod(t, "new", "10.0.0.1", time.Now())
	for _, name := range statics {
		write(name, "NET.1 NAME-new\nNET.3 NAME-steady\nNET.4 NAME-edge gateway\n")
	}
	in.start("static", t.TempDir(), "--source", "newcomer", writeFile(t, "10.2.0.1 newcomer\n"))
	in.awaitProgress(api.LeaseSource, 6)
	in.awaitProgress(api.LeaseSource, 6) // The agents have been told that they may forget the old tenants.

	c, want := in.newCaller(), map[string]int64{}
	calls := func(linesKnown bool) {
		for i := range 3 {
			c.call(time.Now(), fmt.Sprint("10.0.0.", i+1), "10.0.0.4")
			for net := range statics {
				c.call(time.Now(), fmt.Sprintf("10.1.%d.%d", net, i+1), "10.0.0.4")
			}
		}
		c.call(time.Now(), "10.0.0.3", "10.1.0.4")
		c.call(time.Now(), "10.2.0.1", "10.0.0.4")
		line := func(name string) string { // A lost record may have had a line that took any other's address.
			if !linesKnown {
				return api.Unattributed
			}
			return name
		}
		callers := []string{"default/new", api.Unattributed, "default/steady", line("newcomer")}
		for _, name := range statics {
			callers = append(callers, line(name+"-new"), api.Unattributed, line(name+"-steady"))
		}
		for _, caller := range callers {
			want[caller+" -> default/db"]++
		}
		want["default/steady -> "+line("running-edge")]++
	}
	var lost time.Time
	in.Restore(t, archive, func() {
		lost = time.Now()
		for _, name := range statics[1:] {
			rig.Check(t, agents[name].Stop(syscall.SIGTERM))
		}
		calls(!recordsLost) // These wait in the probe.
	})
	if recordsLost {
		dirs["wiped"] = t.TempDir()
	}
	start("restarted")
	start("wiped")
	in.awaitProgress(api.LeaseSource, 5)
	answer, err := in.Edges(t.Context(), client.Query{From: lost})
	rig.Check(t, err)
	if message := warningOf(answer, api.WarnLeasesStale); !answer.SettledBefore.Before(lost) || !strings.Contains(message, "retired is") {
		t.Errorf("with one source away, windows are settled before %v, and the warnings are %+v", answer.SettledBefore, answer.Warnings)
	}
	calls(!recordsLost)
	if recordsLost {
		in.awaitProgress(api.LeaseSource, 5) // The lost time ends at the last tick.
		in.changeSource("retired", api.Retire)
		for _, address := range []string{"10.1.0.1", "10.1.1.1", "10.1.2.1", "10.1.2.2", "10.1.2.3", "10.1.3.1", "10.1.3.2", "10.1.3.3", "10.2.0.1"} {
			c.call(time.Now(), address, "10.1.0.4")
		}
		for _, caller := range []string{"running-new", "restarted-new", "wiped-new", "wiped-steady", "newcomer"} {
			want[caller+" -> running-edge"]++
		}
		want[api.Unattributed+" -> running-edge"] = 4
	} else {
		start("retired")
	}
	answer = in.final(c, lost, time.Now())
	rig.WantEdges(t, answer, want)
	if message := warningOf(answer, "lease_too_late") + warningOf(answer, api.WarnLeasesStale); message != "" {
		t.Error(message)
	}

	if recordsLost {
		start("retired")
	}
	in.awaitProgress(api.LeaseSource, 6)
	for i, service := range []string{"retired-new", api.Unattributed, "retired-steady"} {
		in.wantOwner("", fmt.Sprint("10.1.3.", i+1), time.Now(), service)
	}
}

func (in *installation) changeSource(name string, action api.SourceAction) {
	rig.Check(in.t, in.ChangeSource(in.t.Context(), api.SourceChange{Name: name, Kind: api.LeaseSource, Action: action}))
}

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	rig.Check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// The agent has its default delay. The test begins 80 s after the handovers, which nobody has reported.
func TestPodsThatEndUndatedAndAreReportedLateDrawNoFalseEdge(t *testing.T) {
	t.Parallel()
	in, k, old := install(t), rig.StartKubernetes(t), time.Now().Add(-72*time.Hour)
	k.RunPod(t, "db", "10.0.0.1", old)
	addresses, ends := map[string]string{}, map[string]func(){}
	for name, ending := range rig.Endings {
		addresses[name] = fmt.Sprint("10.0.1.", len(addresses)+1)
		ends[name] = k.RunUntil(t, ending, "default", name, addresses[name], old)
	}
	agent := in.start("kubernetes", t.TempDir(), "--kubeconfig", k.Kubeconfig(t))
	rig.Eventually(t, func() error {
		answer, err := in.Edges(t.Context(), client.Query{})
		return rig.Unless(answer.SettledBefore.After(old), "nothing settles: %v, %+v", err, answer)
	})

	c, want, handover := in.newCaller(), map[string]int64{}, time.Now().Add(-80*time.Second).Truncate(time.Second)
	for name, address := range addresses {
		c.call(old.Add(time.Hour), address, "10.0.0.1")
		if strings.Contains(name, "crash-loop") || strings.Contains(name, "backing-off") {
			want[api.Unattributed+" -> default/db"]++ // It has restarted, and no container runs to date its address.
		} else {
			want["default/"+name+" -> default/db"]++
		}
		for second := range 9 {
			c.call(handover.Add(time.Duration(second+1)*time.Second), address, "10.0.0.1")
			want["default/after-"+name+" -> default/db"]++
		}
	}
	rig.Check(t, c.Flush(t.Context()))
	time.Sleep(time.Until(handover.Add(85 * time.Second)))
	for name, address := range addresses {
		k.RunPod(t, "after-"+name, address, handover)
		ends[name]()
	}
	t.Logf("the reports were %v late", time.Since(handover))
	rig.WantEdges(t, in.final(c, old, handover.Add(10*time.Second)), want)
	in.wantNoneTooLate(agent, old)
}
