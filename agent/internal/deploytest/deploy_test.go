// Package deploytest checks the files in deploy/ against the programs that read them.
package deploytest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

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
		return rig.Unless(len(data.Result) >= series, "%s gives %d series, want %d (%v)", query, len(data.Result), series, err)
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

func startPrometheus(t *testing.T, rules, job string, targets []string) prometheus {
	dir, address := t.TempDir(), rig.FreeAddress(t)
	config := fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{%s, static_configs: [{targets: ["%s"]}]}]
`, rig.Repo("deploy/prometheus", rules), job, strings.Join(targets, `", "`))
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
			if _, awaitedElsewhere := incidentMetrics[name]; !awaitedElsewhere && !needsCredentials.MatchString(name) {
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
