package deploytest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/client"
)

// A site is Kubernetes' own API server, controllers and scheduler, over four machines in the zones a, b and c.
type site struct {
	podKubelets
	// Cluster has only its client, once connect has been called.
	rig.Cluster
	// dir is where the manual's commands run.
	dir, kubeconfig string
}

func newSite(t *testing.T, namespace string) *site {
	rig.Need(t, "kube-controller-manager", "kube-scheduler", "kubectl", "helm", "unshare", "setpriv", "chroot")
	network := podNetwork{namespace: namespace, router: rig.NewMachine(t), machines: map[string]podMachine{}}
	runtime := &containers{podNetwork: network, t: t, image: buildImage(t), api: rig.StartEmptyKubernetes(t), disks: t.TempDir(), relayed: map[string]bool{}}
	s := &site{
		dir: t.TempDir(), kubeconfig: runtime.api.AdminKubeconfig(t),
		podKubelets: podKubelets{containers: runtime, running: map[string]runningPod{}, broken: map[string]bool{}, lost: map[string]bool{}},
	}
	rig.Check(t, os.CopyFS(filepath.Join(s.dir, "deploy"), os.DirFS(rig.Repo("deploy"))))
	rig.Start(t, "kube-controller-manager", "--kubeconfig", s.kubeconfig, "--leader-elect=false", "--secure-port", "0", "--root-ca-file", s.api.Admin.CAFile,
		"--controllers", "statefulset,job,deployment,replicaset,daemonset,disruption,persistentvolume-binder,garbagecollector,root-ca-cert-publisher")
	// A busy scheduler can miss that a pod's volume claim was made, and by default tries such a pod again only after 5 minutes.
	rig.Start(t, "kube-scheduler", "--kubeconfig", s.kubeconfig, "--leader-elect=false", "--secure-port", "0", "--pod-max-in-unschedulable-pods-duration", "1s")
	for _, name := range []string{"a1", "a2", "b1", "c1"} {
		s.create(`{apiVersion: v1, kind: Node, status: {capacity: {cpu: "8", memory: 32Gi, pods: "110"}},
  metadata: {name: %s, labels: {kubernetes.io/hostname: %[1]s, kubernetes.io/os: linux, topology.kubernetes.io/zone: %s}}}`, name, zoneOf(name))
		s.patchMachine(name, `{"spec": {"taints": null}}`) // The API server takes a new one to be not ready.
	}
	for i := range 9 {
		s.create(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: volume-%d},
  spec: {accessModes: [ReadWriteOnce], capacity: {storage: 100Gi}, hostPath: {path: %q}}}`, i, t.TempDir())
	}
	return s
}

func zoneOf(machine string) string { return "zone-" + machine[:1] }

func (s *site) create(format string, args ...any) {
	s.t.Helper()
	s.api.Create(s.t, rig.ReadObjects(s.t, fmt.Appendf(nil, format, args...)))
}

func (s *site) patchMachine(name, patch string) {
	_, err := s.api.CoreV1().Nodes().Patch(s.t.Context(), name, types.MergePatchType, []byte(patch), metav1.PatchOptions{})
	rig.Check(s.t, err)
}

// await keeps the kubelets going until try returns nil.
func (s *site) await(try func() error) {
	s.t.Helper()
	rig.Eventually(s.t, func() error {
		s.sync()
		return try()
	})
}

// run runs an operator's commands, while the kubelets go on.
func (s *site) run(script string) {
	s.t.Helper()
	shell := rig.Start(s.t, "env", "--chdir", s.dir, "HOME="+s.dir, "KUBECONFIG="+s.kubeconfig, "PATH="+s.image+":"+os.Getenv("PATH"),
		"bash", "-ec", "trap 'echo exit status $?.' EXIT\n"+script)
	s.await(func() error {
		return rig.Unless(strings.Contains(shell.Output(), "exit status "), "this does not end: %s", script)
	})
	rig.Check(s.t, shell.Wait())
}

// followManual runs the last commands under a heading of docs/kubernetes.md, with values that close windows soon.
func (s *site) followManual(heading string) {
	s.t.Helper()
	manual, err := os.ReadFile(rig.Repo("docs/kubernetes.md"))
	rig.Check(s.t, err)
	_, section, _ := strings.Cut(string(manual), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(blocks) == 0 {
		s.t.Fatalf("the manual has no commands under %q", heading)
	}
	rig.Check(s.t, os.WriteFile(filepath.Join(s.dir, "values.yaml"), []byte("nodes: {flags: {close-delay: 2s, outage-pause: 2s}}"), 0o600))
	s.run(blocks[len(blocks)-1][1])
}

// connect gives the site a client of the founders.
func (s *site) connect(authority, token []byte) { s.Client = s.clientOf(authority, token, founders...) }

func (s *site) clientOf(authority, token []byte, nodes ...string) *client.Client {
	addresses, cfg := map[string]string{}, client.Config{TLS: trusting(authority), Token: strings.TrimSpace(string(token)), OnlyNodes: true}
	for _, node := range nodes {
		name := s.hostOf(node) + ":7400"
		cfg.Nodes, addresses[name] = append(cfg.Nodes, name), s.machine(node).address+":7400"
	}
	cfg.Dial = func(_ context.Context, _, node string) (net.Conn, error) { return s.router.Dial(addresses[node]) }
	c, err := client.New(cfg)
	rig.Check(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

// connectAsInManual is connect with the credentials that the manual's commands made.
func (s *site) connectAsInManual() {
	read := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(s.dir, "creds", name))
		rig.Check(s.t, err)
		return data
	}
	s.connect(read("ca.pem"), read("admin.token"))
}

func trusting(authority []byte) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &tls.Config{RootCAs: roots}
}

// awaitZones waits until the cluster is healthy, with so many nodes in the three zones, and each knows its machine's.
func (s *site) awaitZones(nodes int) {
	s.t.Helper()
	s.await(func() error {
		status, err := s.Status(s.t.Context())
		zones := map[string]bool{}
		for _, n := range status.Nodes {
			pod, err := s.api.CoreV1().Pods(s.namespace).Get(s.t.Context(), n.Name, metav1.GetOptions{})
			if err != nil || pod.Spec.NodeName == "" || n.Zone != zoneOf(pod.Spec.NodeName) || !n.Up || n.Copies == 0 {
				return rig.Unless(false, "the node on %q is %+v: %v", pod.Spec.NodeName, n, err)
			}
			zones[n.Zone] = true
		}
		return rig.Unless(status.Healthy && len(status.Nodes) == nodes && len(zones) == 3, "the nodes are %+v: %v, %v", status.Nodes, status.Problems, err)
	})
}
