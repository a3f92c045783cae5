package web_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/programtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// startDemo runs the demo until the test ends, and returns the address of its map.
func startDemo(t *testing.T) string {
	binary, err := programtest.Build(t.TempDir())
	check(t, err)
	port, err := local.FreePort(0, 3)
	check(t, err)
	demo := exec.CommandContext(t.Context(), binary, "demo", "--port", strconv.Itoa(port))
	demo.Cancel = func() error { return demo.Process.Signal(os.Interrupt) }
	out, err := demo.StdoutPipe()
	check(t, err)
	check(t, demo.Start())
	t.Cleanup(func() { _ = demo.Wait() })
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if address := regexp.MustCompile(`http://[\d.:]+/`).FindString(lines.Text()); address != "" {
			go func() { _, _ = io.Copy(io.Discard, out) }()
			return address
		}
	}
	t.Fatal("the demo ended without giving its address")
	return ""
}

// demoQuestions are those of checkout's page, and of the page that explains its new caller.
var demoQuestions = []string{
	"v1/edges?callee=checkout&since=290s&limit=174&latest=true",
	"v1/edges?caller=checkout&since=290s&limit=174&latest=true",
	"v1/edges?callee=checkout&since=2s&limit=50",
	"v1/status",
	"v1/services?q=checkout&limit=1",
	"v1/outages?service=checkout&since=86390s",
	"v1/hops?callee=checkout&since=290s&limit=1",
	"v1/blast?service=checkout&since=290s&limit=1",
	"v1/changes?callee=checkout&since=290s&limit=1",
	"v1/changes?caller=checkout&since=290s&limit=1",
	"v1/series?callee=checkout&since=590s&points=120&limit=1",
	"v1/series?callee=checkout&since=290s&points=30&limit=200",
	"v1/series?caller=checkout&since=290s&points=30&limit=200",
	"v1/series?caller=encoder&callee=checkout&since=590s&points=120&limit=1",
	"v1/explain?caller=encoder&callee=checkout&since=290s&by=workload&limit=20&shares=174",
	"v1/edges?caller=encoder&callee=checkout&since=290s&limit=10",
}

func TestDemoShowsItsNewCallerAndThenItsOutageOnTheFirstScreen(t *testing.T) {
	t.Parallel()
	browser := browsertest.Start(t)
	demo := startDemo(t)
	newCaller := takeStill(t, demo, "a new caller among ghosts", demoQuestions, func(a *api.EdgesAnswer) bool {
		return a.TotalLikelyReal > 0 && a.TotalLikelyGhosts > 0
	})
	outage := takeStill(t, demo, "cart's calls failing", demoQuestions, func(a *api.EdgesAnswer) bool {
		return slices.ContainsFunc(a.Failing, func(f api.Failing) bool { return f.Caller == "cart" && f.Ongoing && f.Confirmed })
	})
	var onShow atomic.Pointer[still]
	onShow.Store(&newCaller)
	page := browsertest.Open(browser, t, serveStills(t, demo, &onShow)+"/?service=checkout")
	page.Patience = 2 * time.Minute
	plain := func(name, row string) {
		for _, screen := range browsertest.Screens {
			page.Resize(screen)
			page.WantOnFirstScreen(row)
			page.WantNothingCutOff(name)
		}
	}
	page.WantRows("real-callers", "encoder")
	page.WantText("#ghost-callers", "Likely ghosts")
	page.WantAll("#ghost-callers tr")
	plain("demo-new-caller", "#real-callers td .name")
	page.Click("#ghost-callers button")
	page.WantText("#ghost-callers .badge", "likely ghost")

	page.Click("#real-callers .why")
	page.WantText(".verdict", "Likely a real new call")
	page.WantText(".verdict", "Settling will decide at about")
	page.WantText("#witnesses", "usual calls")
	plain("demo-why", ".verdict")

	onShow.Store(&outage)
	page.Click("h1 .name:last-child")
	page.WantText("#failing-callers", "cart")
	page.WantTrue(`!document.querySelector("#failing-callers tbody tr").textContent.includes("ghost")`)
	plain("demo-outage", "#failing-callers td .name")
}
