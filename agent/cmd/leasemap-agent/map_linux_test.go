package main

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
)

// It waits for no window to settle, which keeps it short.
func TestWebMapShowsPodsRealCalls(t *testing.T) {
	t.Parallel()
	const pod = "recommendations-feature-store-materializer-eu-west-1"
	in, r := install(t), newRegion(t, "east", 1, map[string]string{pod: "10.0.0.7", "wallet": "10.0.0.8", "checkout": "10.0.0.9"})
	node := rig.NewMachine(t)
	pods := node.Bridge("10.0.0.1/24")
	caller, wallet := pods.Join("10.0.0.7"), pods.Join("10.0.0.8")
	pods.Join("10.0.0.9").Serve("10.0.0.9:8080")
	settings := []string{"--cluster", "east", "--local", "10.0.0.0/24"}
	in.start("kubernetes", t.TempDir(), append(settings, "--kubeconfig", r.Kubeconfig(t), "--delay", "2s")...)
	in.start("probe", t.TempDir(), append(settings, "--node", "worker", "--netns", node.Path)...)
	browser := browsertest.Start(t)
	in.awaitProgress(api.LeaseSource, 1)
	in.awaitProgress(api.FlowSource, 1)

	began := time.Now()
	caller.Call("10.0.0.9:8080", 5)
	if _, err := wallet.Dial("10.0.0.9:8081"); err == nil {
		t.Fatal("something listens on the port that should refuse")
	}
	page := browsertest.Open(browser, t, "http://"+in.Addresses[0]+"/?service=default/*")
	page.WantAll("#group .box", "default/"+pod, "default/wallet", "default/checkout")
	page.Click("#group .layer:last-child a")
	// The one failure moves from the first table to the second as its window settles.
	page.WantAll(":is(#unconfirmed-failing-callers, #inconclusive-callers) td.subject > .name", "default/wallet")
	for _, screen := range browsertest.Screens {
		page.Resize(screen)
		page.WantOnFirstScreen("#callers td .name")
		page.WantNothingCutOff("kubernetes")
	}
	page.Click(`.why[href*="materializer"]`)
	page.WantRows("shares-callers", pod)
	page.WantText("#breakdown", "5 of its 5 flows")
	page.Click("[data-by=node]")
	page.WantRows("shares-callees", "worker")
	page.WantNothingCutOff("kubernetes-why")
	t.Log("the browser's part took", time.Since(began).Round(time.Second))
}
