package deploytest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// modulesOf returns the module of each package that some of the repository's need. One that is replaced has an arrow.
func modulesOf(t *testing.T, packages ...string) string {
	out, err := exec.Command("go", append([]string{"list", "-C", rig.Repo(), "-deps", "-f", "{{with .Module}}{{.}}{{end}}"}, packages...)...).Output()
	rig.Check(t, err)
	return string(out)
}

// go install PACKAGE@VERSION refuses a module with a replace directive, and another module of this repository would need one, or a pin.
func TestEveryProgramInstallsFromOneModule(t *testing.T) {
	t.Parallel()
	for module := range strings.Lines(modulesOf(t, "./cmd/...", "./agent/cmd/...")) {
		if strings.Contains(module, "=>") || strings.HasPrefix(module, "github.com/leasemap/") && module != "github.com/leasemap/leasemap\n" {
			t.Fatalf("a program needs %s", module)
		}
	}
}

func TestServerAndClientLinkNoneOfTheAgentsLibraries(t *testing.T) {
	t.Parallel()
	modules := modulesOf(t, "./cmd/leasemap", "./client")
	for _, library := range []string{"k8s.io/", "github.com/aws/", "gocloud.dev", "netlink"} {
		if strings.Contains(modules, library) {
			t.Errorf("they link %s", library)
		}
	}
}
