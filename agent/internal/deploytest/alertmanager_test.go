package deploytest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"sigs.k8s.io/yaml"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

var alertmanagerFile = rig.Repo("deploy/alertmanager/alertmanager.yaml")

func TestAlertmanagerRoutesEachAlert(t *testing.T) {
	t.Parallel()
	rig.Need(t, "amtool")
	rig.Run(t, "amtool", "check-config", alertmanagerFile)
	for labels, receiver := range map[string]string{
		`alertname=LeasemapRootFailing,severity=critical,service=db,team=data`:   "team-data",
		`alertname=LeasemapRootFailing,severity=critical,service=cart,team=shop`: "platform",
		`alertname=LeasemapRootFailing,severity=critical,service="(zone b)"`:     "platform",
		`alertname=LeasemapJudgeBehind,severity=critical`:                        "platform",
		`alertname=LeasemapSomeCallsFailing,severity=warning,team=data`:          "chat",
	} {
		rig.Run(t, "amtool", append([]string{"config", "routes", "test", "--config.file", alertmanagerFile, "--verify.receivers", receiver}, strings.Split(labels, ",")...)...)
	}
}

// notifyingOnly returns the shipped configuration with every receiver at one address, and no wait.
func notifyingOnly(t *testing.T, address string) string {
	text, err := os.ReadFile(alertmanagerFile)
	rig.Check(t, err)
	dir := t.TempDir()
	for name, secret := range map[string]string{"slack": address + "/slack", "pagerduty-platform": "platform", "pagerduty-data": "data"} {
		rig.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(secret), 0o600))
	}
	var config map[string]any
	rig.Check(t, yaml.Unmarshal([]byte(strings.ReplaceAll(string(text), "/etc/alertmanager/secrets", dir)), &config))
	config["global"], config["route"].(map[string]any)["group_wait"] = map[string]any{"pagerduty_url": address + "/pagerduty"}, "0s"
	text, err = json.Marshal(config)
	rig.Check(t, err)
	rig.Check(t, os.WriteFile(filepath.Join(dir, "config"), text, 0o600))
	return filepath.Join(dir, "config")
}

func TestAlertmanagerSendsOnePageForEachCause(t *testing.T) {
	t.Parallel()
	rig.Need(t, "amtool")
	rig.Need(t, "prometheus-alertmanager")
	var (
		mu   sync.Mutex
		sent []string
	)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var n struct {
			Key         string `json:"routing_key"`
			Link        string `json:"client_url"`
			Payload     struct{ Summary string }
			Attachments []struct{ Text string }
		}
		_ = json.NewDecoder(r.Body).Decode(&n) // What is missing fails the test.
		mu.Lock()
		defer mu.Unlock()
		sent = append(sent, strings.TrimSpace(fmt.Sprint(n.Key, " ", n.Payload.Summary, " ", n.Link, " ", n.Attachments)))
		fmt.Fprint(w, "ok")
	}))
	defer receiver.Close()
	address := rig.FreeAddress(t)
	server := exec.Command("prometheus-alertmanager", "--config.file", notifyingOnly(t, receiver.URL), "--storage.path", t.TempDir(),
		"--cluster.listen-address=", "--web.listen-address", address)
	rig.Check(t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	amtool := func(args ...string) ([]byte, error) {
		return exec.Command("amtool", append([]string{"--alertmanager.url", "http://" + address, "alert"}, args...)...).CombinedOutput()
	}
	for _, alert := range [][]string{
		{"LeasemapRootFailing", "severity=critical", `service="(zone b)"`, "--annotation=summary=zone", "--annotation=map=https://map/zone"},
		{"LeasemapRootFailing", "severity=critical", "service=db", "team=data", "--annotation=summary=db", "--annotation=map=https://map/db"},
		{"LeasemapRegionUnreachable", "severity=critical", "leasemap_region=east", "--annotation=summary=cut", "--annotation=runbook_url=https://runbook"},
		{"LeasemapAnswersDegraded", "severity=critical", "leasemap_region=east", "--annotation=summary=degraded"},
		{"LeasemapSomeCallsFailing", "severity=warning", "service=db", "--annotation=summary=some"},
		{"LeasemapNewCaller", "severity=warning", "--annotation=summary=<!here>"},
	} {
		rig.Eventually(t, func() error {
			_, err := amtool(append([]string{"add"}, alert...)...)
			return err
		})
	}
	want := []string{"[{&lt;!here&gt;\n}]", "data db https://map/db []", "platform cut https://runbook []", "platform zone https://map/zone []"}
	rig.Eventually(t, func() error {
		inhibited, err := amtool("query", "--inhibited", "--output=json")
		mu.Lock()
		defer mu.Unlock()
		lacks := slices.ContainsFunc(want, func(n string) bool { return !slices.Contains(sent, n) })
		return rig.Unless(strings.Count(string(inhibited), `"suppressed"`) == 2 && !lacks, "it sent %q, and inhibits %q: %v", sent, inhibited, err)
	})
}

func TestChartTurnsOffAndTunesEachRule(t *testing.T) {
	t.Parallel()
	type rule struct {
		Alert, For, Expr string
		Labels           map[string]string
	}
	rules := func(args ...string) (all []rule) {
		objects := rig.Chart(t, append([]string{everything}, args...)...)
		for _, name := range []string{"PrometheusRule/leasemap", "PrometheusRule/leasemap-backup"} {
			var found struct {
				Spec struct{ Groups []struct{ Rules []rule } }
			}
			objects.Find(t, name, &found)
			for _, g := range found.Spec.Groups {
				all = append(all, slices.DeleteFunc(g.Rules, func(r rule) bool { return r.Alert == "" })...)
			}
		}
		return all
	}
	shipped := rules()
	var off, tuned []string
	for _, r := range shipped {
		at := "--set=monitoring.rules." + r.Alert
		off, tuned = append(off, at+".enabled=false"), append(tuned, at+".for=7m", at+".labels.owner=me", at+".expr=up")
	}
	if left := rules(off...); len(left) > 0 || len(shipped) < 30 {
		t.Errorf("%d of %d rules can't be turned off", len(left), len(shipped))
	}
	if left := rules(off[0]); len(left) != len(shipped)-1 {
		t.Errorf("turning off one rule leaves %d of %d", len(left), len(shipped))
	}
	for i, r := range rules(tuned...) {
		if r.For != "7m" || r.Expr != "up" || r.Labels["owner"] != "me" || r.Labels["severity"] != shipped[i].Labels["severity"] {
			t.Errorf("a tuned rule is %+v", r)
		}
	}
	for _, mistake := range []string{"LeasemapNodeDwon.enabled=false", "LeasemapNodeDown.enable=false", "LeasemapNodeDown.for=soon"} {
		if out, err := exec.Command("helm", "template", rig.Repo("deploy"), "--kube-version", "1.34.0", everything, "--set=monitoring.rules."+mistake).CombinedOutput(); !strings.Contains(string(out), "LeasemapNodeD") || err == nil {
			t.Errorf("%s gives %v: %.200s", mistake, err, out)
		}
	}
}
