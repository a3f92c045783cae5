package deploytest

import (
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	"k8s.io/apimachinery/pkg/util/yaml"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// everything is the argument of Helm that turns on every part of the chart.
const everything = "--values=testdata/everything.yaml"

// programs gives the module of each program in the image.
var programs = map[string]string{"leasemap": ".", "leasemap-agent": "agent", "leasemap-backup": "agent"}

func TestChartPassesLint(t *testing.T) {
	t.Parallel()
	rig.Need(t, "helm")
	rig.Run(t, "helm", "lint", "--strict", rig.Repo("deploy"))
	rig.Run(t, "helm", "lint", "--strict", rig.Repo("deploy"), everything)
}

// podsOf returns the pod of each workload, by the workload's name.
func podsOf(t *testing.T, objects rig.Objects) map[string]corev1.PodSpec {
	type template struct{ Template corev1.PodTemplateSpec }
	pods := map[string]corev1.PodSpec{}
	for _, o := range objects {
		var workload struct{ Spec template }
		objects.Find(t, o.GetKind()+"/"+o.GetName(), &workload)
		if pod := workload.Spec.Template.Spec; len(pod.Containers) > 0 {
			pods[o.GetName()] = pod
		}
	}
	return pods
}

func TestChartGivesOnlyFlagsThatExist(t *testing.T) {
	t.Parallel()
	pods := podsOf(t, rig.Chart(t, everything))
	if len(pods) != 10 {
		t.Errorf("the chart has %d workloads", len(pods))
	}
	built := map[string]string{}
	for name, module := range programs {
		built["/"+name] = rig.Build(t, module, name)
	}
	for _, pod := range pods {
		for _, c := range slices.Concat(pod.InitContainers, pod.Containers) {
			rig.Run(t, built[c.Command[0]], append(c.Args, "--help")...) // An unknown flag fails even so.
		}
	}
}

func TestChartFoundsAClusterOnlyAtInstall(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]bool{everything: true, "--is-upgrade": false, "--set=nodes.init=false": false} {
		founds := false
		for _, pod := range podsOf(t, rig.Chart(t, args)) {
			founds = founds || pod.Containers[0].Args[0] == "init"
		}
		if founds != want {
			t.Errorf("with %s, the chart runs init: %v", args, founds)
		}
	}
}

// The lease source's tests run with the manifests' account, and measure its memory against their request.
func TestChartGivesTheLeaseSourceWhatTheManifestsDo(t *testing.T) {
	t.Parallel()
	given := func(objects rig.Objects) []any {
		var role rbacv1.ClusterRole
		objects.Find(t, "ClusterRole/leasemap-leases", &role)
		return []any{role.Rules, podsOf(t, objects)["leasemap-leases"].Containers[0].Resources}
	}
	if chart, manifests := given(rig.Chart(t)), given(rig.ReadManifest(t, rig.Repo("deploy/kubernetes/2-leases.yaml"))); !reflect.DeepEqual(chart, manifests) {
		t.Errorf("the chart gives\n%v, and the manifests\n%v", chart, manifests)
	}
}

func TestAPIServerTakesSeveralReleasesOfOtherShapes(t *testing.T) {
	t.Parallel()
	k := rig.StartEmptyKubernetes(t)
	install := func(namespace, values string) map[string]corev1.PodSpec {
		objects := rig.Chart(t, "--namespace", namespace, "--set", values)
		k.CreateNamespace(t, namespace)
		k.Create(t, objects)
		return podsOf(t, objects)
	}
	install("leasemap", "hubble.enabled=true")
	agents := install("agents", "nodes.enabled=false,to=map.example.com:7400,probe.flags.probed={10.0.0.0/8,fd00::/8}")
	args := agents["leasemap-probe"].Containers[0].Args
	if len(agents) != 3 || !slices.Contains(args, "--to=map.example.com:7400") || !slices.Contains(args, "--probed=10.0.0.0/8,fd00::/8") {
		t.Errorf("without nodes there are %d workloads, and the probe has %q", len(agents), args)
	}
	node := install("zoneless", "nodes.zoneLabel=,probe.enabled=false,nodes.storage.class=fast,nodes.podLabels.team=sre,imagePullSecrets[0].name=registry")["leasemap"]
	if len(node.InitContainers)+len(node.TopologySpreadConstraints) > 0 || strings.Contains(strings.Join(node.Containers[0].Args, " "), "--zone") {
		t.Errorf("without zones a node is %+v", node)
	}
}

func TestChartGivesEveryPodAPriorityAndAReaderItsGroups(t *testing.T) {
	t.Parallel()
	pods := podsOf(t, rig.Chart(t, "--is-upgrade", "--set", "guard.priorityClassName=ours,logs.edge.format=envoy,logs.edge.files={/var/log/pods/a.log},logs.edge.groups={4}"))
	for name, pod := range pods {
		if want := map[bool]string{false: "leasemap-agent", true: "ours"}[name == "leasemap-guard"]; pod.PriorityClassName != want {
			t.Errorf("%s has the priority %q", name, pod.PriorityClassName)
		}
	}
	if groups := pods["leasemap-logs-edge"].SecurityContext.SupplementalGroups; !slices.Equal(groups, []int64{4}) {
		t.Errorf("the reader has the groups %v", groups)
	}
}

func TestChartKeepsEachItemOfAListWhole(t *testing.T) {
	t.Parallel()
	objects := rig.Chart(t, "--set-json", `signIn={"issuer": "https://id.invalid", "adminGroups": ["Engineering, Leads", "cn=sre,ou=groups", "the \"A\" team", "sre"]}`,
		"--set-json", `nodes.flags={"oidc-flows-groups": [10000000, 2]}`)
	args := podsOf(t, objects)["leasemap"].Containers[0].Args
	for flag, want := range map[string][]string{
		"--oidc-admin-groups=": {"Engineering, Leads", "cn=sre,ou=groups", `the "A" team`, "sre"},
		"--oidc-flows-groups=": {"10000000", "2"},
	} {
		arg := args[slices.IndexFunc(args, func(arg string) bool { return strings.HasPrefix(arg, flag) })]
		if got, err := csv.NewReader(strings.NewReader(arg[len(flag):])).Read(); !slices.Equal(got, want) {
			t.Errorf("a node reads %s as %q: %v", arg, got, err)
		}
	}
}

func TestNamespaceMayLookLikeANumber(t *testing.T) {
	t.Parallel()
	for _, o := range rig.Chart(t, everything, "--namespace", "2027", "--set-string", "hostNamespace.name=2028") {
		text, err := o.MarshalJSON()
		if err != nil || strings.Contains(string(text), `"namespace":202`) {
			t.Errorf("%s/%s has a number for a namespace: %v", o.GetKind(), o.GetName(), err)
		}
	}
}

func TestChartRefusesValuesThatCannotWork(t *testing.T) {
	t.Parallel()
	rig.Need(t, "helm")
	for values, want := range map[string]string{
		"node.replicas=5":                  "node",
		"nodes.replica=5":                  "replica",
		"signIn.issuer=https://id.invalid": "needs readGroups",
		"nodes.replicas=2":                 "replicas",
		"nodes.enabled=false":              "`to` must say where the map is",
		"tls.issuerRef.name=our":           "needs tls.secret",
		"signIn.public=no":                 "public",
		"hostNamespace.create=no":          "create",
		"url=map.example.com":              "url",
		"logs.edge.format=envoy":           "files",
		"logs.edge.format=nginx,logs.edge.files={/var/log/pods/a.log}": "needs an address",
		"logs.edge.format=envoy,logs.edge.files={/srv/a.log}":          "outside its directory",
	} {
		out, err := exec.Command("helm", "template", rig.Repo("deploy"), "--kube-version", "1.34.0", "--set", values).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s gives %v, want a refusal with %q: %.300s", values, err, want, out)
		}
	}
}

// A serviceMonitor has the fields of the Prometheus Operator's that the chart sets.
type serviceMonitor struct {
	Spec struct {
		Selector  struct{ MatchLabels map[string]string }
		Endpoints []endpoint
	}
}

type endpoint struct {
	Port, Scheme, Path string
	Interval           string
	Params             map[string][]string
	Relabelings        []struct{ Action, Regex, TargetLabel, Replacement string }
	Authorization      struct{ Credentials corev1.SecretKeySelector }
	TLS                struct {
		ServerName string
		CA         struct{ Secret corev1.SecretKeySelector }
	} `json:"tlsConfig"`
}

func TestChartShipsEveryRuleWithItsScrapeJob(t *testing.T) {
	t.Parallel()
	type group struct {
		Name  string
		Rules []any
	}
	var (
		shipped, backups struct{ Spec struct{ Groups []group } }
		pods             struct {
			Spec struct{ PodMetricsEndpoints []endpoint }
		}
		monitor serviceMonitor
		jobs    []string
	)
	objects := rig.Chart(t, everything)
	objects.Find(t, "PrometheusRule/leasemap", &shipped)
	objects.Find(t, "ServiceMonitor/leasemap", &monitor)
	objects.Find(t, "PrometheusRule/leasemap-backup", &backups)
	objects.Find(t, "PodMonitor/leasemap-backup", &pods)
	shipped.Spec.Groups = append(shipped.Spec.Groups, backups.Spec.Groups...)
	for _, e := range slices.Concat(monitor.Spec.Endpoints, pods.Spec.PodMetricsEndpoints) {
		jobs = append(jobs, e.Relabelings[0].TargetLabel+"="+e.Relabelings[0].Replacement)
		if apart := len(e.Relabelings) > 1 && e.Relabelings[1].TargetLabel == "leasemap_region"; apart != (e.Path == "/metrics" || e.Path == "") {
			t.Errorf("only what is not about the whole fleet should have its region, and %s has %+v", e.Path, e.Relabelings)
		}
		if e.Path == "/metrics/failing" && e.Interval != failingInterval {
			t.Errorf("outages are scraped each %s, and the time to page is measured at %s", e.Interval, failingInterval)
		}
	}
	files, err := filepath.Glob(rig.Repo("deploy/prometheus/*.yaml"))
	rig.Check(t, err)
	for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.yaml") }) {
		text, err := os.ReadFile(file)
		rig.Check(t, err)
		const instance = `{{ with query "topk(1, leasemap_failing_up or up{job='leasemap-failing'})" }}{{ first . | label "instance" }}{{ end }}`
		var rules struct{ Groups []group }
		rig.Check(t, yaml.Unmarshal([]byte(strings.ReplaceAll(string(text), instance, "map.example.com")), &rules))
		for _, want := range rules.Groups {
			if !slices.ContainsFunc(shipped.Spec.Groups, func(g group) bool { return reflect.DeepEqual(g, want) }) {
				t.Errorf("the chart lacks the group %s, or changes more than its link", want.Name)
			}
		}
		if job := "job=" + rules.Groups[0].Name; !slices.Contains(jobs, job) {
			t.Errorf("no endpoint has %s: %q", job, jobs)
		}
	}
	if !strings.Contains(fmt.Sprint(shipped), "https://map.example.com/?outage=") {
		t.Error("no alert links to the map's address")
	}
}
