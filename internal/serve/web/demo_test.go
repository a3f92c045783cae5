package web_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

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

func TestDemoShowsItsNewCallerAndThenItsOutageOnTheFirstScreen(t *testing.T) {
	t.Parallel()
	browser := browsertest.Start(t)
	page := browsertest.Open(browser, t, startDemo(t)+"?service=checkout")
	page.Patience = 2 * time.Minute // The story takes a minute to reach the outage.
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

	page.Click("h1 .name:last-child")
	page.WantText("#failing-callers", "cart")
	page.WantTrue(`!document.querySelector("#failing-callers tbody tr").textContent.includes("ghost")`)
	plain("demo-outage", "#failing-callers td .name")
}
