package main

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// An installation is a real cluster, for real agents to feed.
type installation struct {
	*rig.Cluster
	t     *testing.T
	agent string
}

func install(t *testing.T) *installation {
	return &installation{rig.StartCluster(t), t, rig.Build(t, "agent", "leasemap-agent")}
}

func (in *installation) start(command, dir string, args ...string) *rig.Process {
	return rig.Start(in.t, in.agent, append([]string{command, "--to", in.To(), "--dir", dir}, args...)...)
}

// awaitProgress waits until so many sources of a kind have got past the present, and
// returns their names.
func (in *installation) awaitProgress(kind api.SourceKind, sources int) (names []string) {
	in.t.Helper()
	now := time.Now()
	rig.Eventually(in.t, func() error {
		answer, err := in.Sources(in.t.Context(), kind, api.SourceActive, 0)
		names = nil
		for _, s := range answer.Sources {
			if s.Progress.After(now) {
				names = append(names, s.Name)
			}
		}
		return rig.Unless(len(names) == sources, "want progress from %d sources of %s: %v, %+v", sources, kind, err, answer)
	})
	slices.Sort(names)
	return names
}

func (in *installation) wantOwner(network, address string, at time.Time, service string) api.WhoisAnswer {
	in.t.Helper()
	answer, err := in.WhoisIn(in.t.Context(), network, netip.MustParseAddr(address), at)
	rig.Check(in.t, err)
	if answer.Service != service {
		in.t.Errorf("at %v, %s belongs to %+v, want %s", at, address, answer.Holder, service)
	}
	return answer
}

// warningOf returns the message of a warning, or "" if the answer has none of that code.
func warningOf(answer api.EdgesAnswer, code api.WarningCode) string {
	for _, w := range answer.Warnings {
		if w.Code == code {
			return w.Message
		}
	}
	return ""
}

func (in *installation) wantNoneTooLate(agent *rig.Process, from time.Time) {
	in.t.Helper()
	answer, err := in.Edges(in.t.Context(), client.Query{From: from})
	rig.Check(in.t, err)
	if message := warningOf(answer, "lease_too_late"); message != "" || strings.Contains(agent.Output(), "had settled") {
		in.t.Errorf("leases came too late: %s\n%s", message, agent.Output())
	}
}

func TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests(t *testing.T) {
	t.Parallel()
	in, large := install(t), rig.Large{Pods: 150_000, Started: time.Now().Add(-10 * time.Minute)}
	kubeconfig, dir := large.Start(t), t.TempDir()
	for _, run := range []string{"first start", "restart"} {
		agent := in.start("kubernetes", dir, "--kubeconfig", kubeconfig, "--delay", "0s")
		in.awaitProgress(api.LeaseSource, 1)
		if run == "first start" {
			in.awaitProgress(api.LeaseSource, 1) // That takes a second list, beside the first.
		}
		in.wantNoneTooLate(agent, large.Started)
		for i := 0; i < large.Pods; i += 997 {
			address, service := large.Pod(i)
			// A start is given in whole seconds, and a pod that is gone may have had the address earlier in that one.
			sure := large.Started.Truncate(time.Second).Add(time.Second)
			in.wantOwner("", address.String(), sure.Add(-1), api.Unattributed)
			in.wantOwner("", address.String(), sure, service)
		}
		peak, requested := agent.PeakMemory(t), requestedMemory(t)
		t.Logf("%s: %d MiB at most", run, peak>>20)
		if peak > requested {
			t.Errorf("the manifest requests only %d MiB", requested>>20)
		}
		rig.Check(t, agent.Stop(syscall.SIGTERM))
	}
}

func requestedMemory(t *testing.T) int64 {
	var source appsv1.Deployment
	rig.ReadManifest(t, rig.Repo("deploy/kubernetes/2-leases.yaml")).Find(t, "Deployment/leasemap-leases", &source)
	return source.Spec.Template.Spec.Containers[0].Resources.Requests.Memory().Value()
}

func TestLeasesOutlastChangesToTheirSource(t *testing.T) {
	t.Parallel()
	in, k, began := install(t), rig.StartKubernetes(t), time.Now()
	k.RunPod(t, "cart", "10.0.0.7", began.Add(-time.Hour))
	file, dir := filepath.Join(t.TempDir(), "machines"), t.TempDir()
	rig.Check(t, os.WriteFile(file, []byte("10.0.0.5 db\n10.0.0.0/8 office\n"), 0o600))
	kubernetes := func(dir string, args ...string) *rig.Process {
		return in.start("kubernetes", dir, append(args, "--kubeconfig", k.Kubeconfig(t), "--delay", "2s")...)
	}

	// On a first install, windows may settle before the Kubernetes source starts.
	in.start("static", t.TempDir(), file)
	in.awaitProgress(api.LeaseSource, 1)
	agent := kubernetes(dir)
	name := in.awaitProgress(api.LeaseSource, 2)[0]
	in.wantNoneTooLate(agent, began.Add(-time.Hour))
	in.wantOwner("", "10.0.0.6", time.Now(), "office")
	if got := in.wantOwner("", "10.0.0.7", time.Now(), "default/cart"); got.Name != "cart" || got.Node != "worker" {
		t.Errorf("whois lacks the pod's name and node: %+v", got)
	}

	// It is retired while it is away, and comes back.
	rig.Check(t, agent.Stop(syscall.SIGTERM))
	rig.Check(t, in.ChangeSource(t.Context(), api.SourceChange{Name: name, Kind: api.LeaseSource, Action: api.Retire}))
	in.wantOwner("", "10.0.0.7", time.Now(), "office")
	agent = kubernetes(dir)
	in.awaitProgress(api.LeaseSource, 2)
	in.wantOwner("", "10.0.0.7", time.Now(), "default/cart")

	// It is given a name, a network and a prefix, and its old name holds nothing back.
	rig.Check(t, agent.Stop(syscall.SIGTERM))
	east := []string{"--cluster", "east", "--local", "10.0.0.0/24", "--service-prefix", "east/"}
	kubernetes(dir, east...)
	if names := in.awaitProgress(api.LeaseSource, 2); names[0] != "kubernetes-east" {
		t.Errorf("the sources are %v", names)
	}
	renamed := time.Now()
	in.wantOwner("east", "10.0.0.7", renamed, "east/default/cart")
	in.wantOwner(api.SharedNetwork, "10.0.0.7", renamed, "office")
	rig.Eventually(t, func() error {
		answer, err := in.Edges(t.Context(), client.Query{})
		return rig.Unless(answer.SettledBefore.After(renamed), "nothing settles: %v, %+v", err, answer)
	})

	// Another cluster is given the same name.
	twin := kubernetes(t.TempDir(), east...)
	rig.Eventually(t, func() error {
		return rig.Unless(strings.Contains(twin.Output(), "its own --cluster"), "the second agent does not say what to set")
	})
}

func TestTokenIsNotSentInClearText(t *testing.T) {
	t.Parallel()
	agent := rig.Build(t, "agent", "leasemap-agent")
	for _, command := range [][]string{{"kubernetes"}, {"static", "missing"}, {"probe", "--netns", "/missing"}} {
		// The refusal comes before any file is read or connection is made.
		cmd := exec.Command(agent, append(command, "--dir", t.TempDir(), "--to", "map.invalid:7400", "--token", "secret")...)
		cmd.Env = []string{}
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "clear text") || !strings.Contains(string(out), "give --ca") {
			t.Errorf("%s gives %v: %s", command[0], err, out)
		}
	}
}
