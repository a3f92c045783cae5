// Package deploytest checks the files in deploy/ against the programs that read them.
package deploytest

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func TestManifestsGiveOnlyFlagsThatExist(t *testing.T) {
	t.Parallel()
	k := rig.StartKubernetes(t)
	programs := map[string]string{"/leasemap": rig.Build(t, ".", "leasemap"), "/leasemap-agent": rig.Build(t, "agent", "leasemap-agent")}
	for _, name := range []string{"StatefulSet/leasemap", "Deployment/leasemap-guard", "Deployment/leasemap-leases", "DaemonSet/leasemap-probe"} {
		command, args := commandOf(t, k, name)
		rig.Run(t, programs[command], append(args, "--help")...) // An unknown flag fails even so.
	}
}

func podOf(t *testing.T, k *rig.Kubernetes, name string) corev1.PodTemplateSpec {
	template, _, err := unstructured.NestedMap(k.Manifests[name].Object, "spec", "template")
	rig.Check(t, err)
	var pod corev1.PodTemplateSpec
	rig.Check(t, runtime.DefaultUnstructuredConverter.FromUnstructured(template, &pod))
	return pod
}

// commandOf returns what a manifest's first container runs. As a kubelet does, it fills in the variables
// of the ConfigMaps that the manifests have.
func commandOf(t *testing.T, k *rig.Kubernetes, name string) (command string, args []string) {
	container, variables := podOf(t, k, name).Spec.Containers[0], map[string]string{}
	for _, from := range container.EnvFrom {
		if shipped, ok := k.Manifests["ConfigMap/"+from.ConfigMapRef.Name]; ok {
			data, _, _ := unstructured.NestedStringMap(shipped.Object, "data")
			maps.Copy(variables, data)
		} else if optional := from.ConfigMapRef.Optional; optional == nil || !*optional {
			t.Fatalf("%s needs the ConfigMap %s, which no manifest has", name, from.ConfigMapRef.Name)
		}
	}
	for _, arg := range container.Args {
		for variable, value := range variables {
			arg = strings.ReplaceAll(arg, "$("+variable+")", value)
		}
		args = append(args, arg)
	}
	return container.Command[0], args
}

func TestNodesAskToBeSpreadOverZonesAndRunWithoutAny(t *testing.T) {
	t.Parallel()
	pod := podOf(t, rig.StartKubernetes(t), "StatefulSet/leasemap")
	if !slices.ContainsFunc(pod.Spec.TopologySpreadConstraints, func(c corev1.TopologySpreadConstraint) bool {
		return c.TopologyKey == corev1.LabelTopologyZone && c.MaxSkew == 1 && c.WhenUnsatisfiable == corev1.ScheduleAnyway &&
			maps.Equal(c.LabelSelector.MatchLabels, pod.Labels)
	}) {
		t.Errorf("the nodes are spread by %+v", pod.Spec.TopologySpreadConstraints)
	}
}

// prometheus is the HOST:PORT of one.
type prometheus string

func (p prometheus) get(path string, data any) error {
	response, err := http.Get("http://" + string(p) + "/api/v1/" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(&struct{ Data any }{data})
}

// await waits until a query gives so many series, or more.
func (p prometheus) await(t *testing.T, query string, series int) {
	t.Helper()
	rig.Eventually(t, func() error {
		var data struct{ Result []any }
		err := p.get("query?query="+url.QueryEscape(query), &data)
		return rig.Unless(err == nil && len(data.Result) >= series, "%s gives %d series, want %d (%v)", query, len(data.Result), series, err)
	})
}

type rule struct{ Name, Query, Health string }

func (p prometheus) rules(t *testing.T) []rule {
	var data struct{ Groups []struct{ Rules []rule } }
	rig.Eventually(t, func() error {
		if err := p.get("rules", &data); err != nil || len(data.Groups) == 0 {
			return fmt.Errorf("no rules are loaded: %w", err)
		}
		for _, r := range data.Groups[0].Rules {
			if r.Health != "ok" {
				return fmt.Errorf("the rule %s is %s", r.Name, r.Health)
			}
		}
		return nil
	})
	return data.Groups[0].Rules
}

func startPrometheus(t testing.TB, rules, job string, targets []string, sections ...string) prometheus {
	dir, address := t.TempDir(), rig.FreeAddress(t)
	config := fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{%s, static_configs: [{targets: ["%s"]}]}]
%s
`, rig.Repo("deploy/prometheus", rules), job, strings.Join(targets, `", "`), strings.Join(sections, "\n"))
	rig.Check(t, os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(config), 0o600))
	rig.Start(t, "prometheus", "--config.file", filepath.Join(dir, "config.yaml"), "--storage.tsdb.path", dir, "--web.listen-address", address)
	return prometheus(address)
}

var (
	metricName = regexp.MustCompile(`leasemap_\w+`)
	// This cluster has none. The rotation tests in test/e2e look for these two.
	needsCredentials = regexp.MustCompile(`^leasemap_(certificate_expiry_timestamp_seconds|credentials_reload_failed)$`)
	warningCodes     = regexp.MustCompile(`code=~?"([^"]+)"`)
)

// checkRules waits for every series that a rule reads, and looks for the rule in the runbook.
func (p prometheus) checkRules(t *testing.T) {
	runbook, err := os.ReadFile(rig.Repo("docs/runbook.md"))
	rig.Check(t, err)
	for _, r := range p.rules(t) {
		for _, name := range metricName.FindAllString(r.Query, -1) {
			if _, awaitedElsewhere := incidentMetrics[name]; !awaitedElsewhere && !needsCredentials.MatchString(name) && name != "leasemap_region" { // That one is a label.
				p.await(t, name, 3)
			}
		}
		for _, match := range warningCodes.FindAllStringSubmatch(r.Query, -1) {
			for code := range strings.SplitSeq(match[1], "|") {
				p.await(t, fmt.Sprintf("leasemap_warning{code=%q}", code), 3)
			}
		}
		if !strings.Contains(string(runbook), "`"+r.Name+"`") {
			t.Errorf("the runbook says nothing of %s", r.Name)
		}
	}
}

func TestPrometheusScrapesAClusterAndAlerts(t *testing.T) {
	t.Parallel()
	rig.Need(t, "prometheus")
	cluster := rig.StartCluster(t)
	p := startPrometheus(t, "alerts.yaml", "job_name: leasemap", cluster.Addresses)
	// Some series exist only once a window is final.
	_, err := cluster.NewLeaseSource("scheduler").Send(t.Context(), nil, time.Now())
	rig.Check(t, err)
	rig.Check(t, cluster.Post(t.Context(), "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: time.Now()}, nil))
	p.await(t, "leasemap_healthy == 1", 3)

	p.checkRules(t)

	_ = cluster.Nodes[2].Stop(syscall.SIGKILL)
	p.await(t, fmt.Sprintf(`ALERTS{alertname="LeasemapNodeDown",instance=%q}`, cluster.Addresses[2]), 1)
	p.await(t, `ALERTS{alertname="LeasemapUnhealthy"}`, 1)
	p.await(t, "leasemap_ready == 1", 2) // Readiness is the node's own.
}
