// Command leasemap-agent connects a real fleet to a leasemap cluster.
package main

import (
	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/cli"
)

// version is set by the linker in a release.
var version string

func main() {
	root := &cobra.Command{Use: "leasemap-agent", Short: "Feed a leasemap cluster with a real fleet's leases and connections"}
	root.AddCommand(newKubernetesCommand(), newStaticCommand(), newGuardCommand(), newZoneCommand(), newProbeCommand(), newLogsCommand(), newHubbleCommand())
	cli.Main(root, version)
}
