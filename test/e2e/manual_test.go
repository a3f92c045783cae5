package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// manualShell runs a page's commands on the test's own ports. A question is asked until its last line is the
// page's, since a busy machine takes longer than the page's pauses.
const manualShell = `set -eu
exec 3>&1
leasemap() {
	case $1 in
	up) "$PROGRAM" "$@" --port "$PORT" ;;
	callers | whois)
		local out until=$((SECONDS + PATIENCE))
		until out=$("$PROGRAM" "$@"); tail -n 1 <<<"$out" | grep -Eq "$want"; do
			((SECONDS < until)) || { echo "want $want at the end of: $out" >&3; return 1; }
			sleep 0.5
		done
		echo "$out" ;;
	*) "$PROGRAM" "$@" ;;
	esac
}
curl() { command curl --fail-with-body "$@"; }
set -o pipefail
`

var (
	codeBlock = regexp.MustCompile("(?s)```(sh)?\n(.*?)\n```")
	// varying is what differs from run to run in a row: times, rates and trends.
	varying = regexp.MustCompile(`\S*[:.▁-█]\S*`)
)

// scriptOf returns a page's shell blocks but for those that run Go. Each is told the last line of the output that follows it.
func scriptOf(page string) (script string, questions int) {
	blocks := codeBlock.FindAllStringSubmatch(page, -1)
	for i, block := range blocks {
		if block[1] == "" || strings.HasPrefix(block[2], "go ") {
			continue
		}
		if strings.Contains(block[2], "leasemap callers") || strings.Contains(block[2], "leasemap whois") {
			shown := blocks[i+1][2]
			row := strings.Fields(shown[strings.LastIndexByte(shown, '\n')+1:])
			for n, cell := range row {
				row[n] = regexp.QuoteMeta(cell)
				if varying.MatchString(cell) {
					row[n] = ".*"
				}
			}
			script += fmt.Sprintf("want='^ *%s$'\n", strings.Join(row, " +"))
			questions++
		}
		script += block[2] + "\n"
	}
	return script, questions
}

func TestTheManualsCommandsGiveWhatItShows(t *testing.T) {
	slowtest.SkipIfShort(t)
	if _, err := exec.LookPath("curl"); err != nil && os.Getenv("CI") == "" {
		t.Skip("the tutorial needs curl")
	}
	t.Parallel()
	for page, dir := range map[string]string{"README.md": "cluster", "docs/tutorial.md": "tutorial"} {
		t.Run(dir, func(t *testing.T) {
			t.Parallel()
			port, home := planCluster(t, nil).port, t.TempDir()
			must(0, os.Symlink(must(filepath.Abs("../../docs")), filepath.Join(home, "docs")))
			script, questions := scriptOf(string(must(os.ReadFile(filepath.Join("../..", page)))))
			if questions == 0 {
				t.Fatal("the page asks nothing")
			}
			script = strings.NewReplacer(":7400", fmt.Sprint(":", port), ":7401", fmt.Sprint(":", port+1)).Replace(script)
			t.Cleanup(func() { _ = exec.Command(program(), "down", "--dir", filepath.Join(home, dir)).Run() })
			ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
			defer cancel()
			shell := exec.CommandContext(ctx, "bash", "-c", manualShell+script)
			shell.Dir = home
			shell.Env = append(os.Environ(), "PROGRAM="+program(), fmt.Sprint("PORT=", port), fmt.Sprint("LEASEMAP_TO=127.0.0.1:", port), fmt.Sprint("PATIENCE=", int(patience.Seconds())))
			if out, err := shell.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
		})
	}
}
