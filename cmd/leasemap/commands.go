package main

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		// Each command is listed here.
		newCallersCommand(),
		newCalleesCommand(),
		newHopsCommand(),
		newBlastCommand(),
		newChangesCommand(),
		newExplainCommand(),
		newWhoisCommand(),
		newStatusCommand(),
		newSourcesCommand(),
		newNodesCommand(),
		newExportCommand(),
		newUpCommand(),
		newDownCommand(),
	}
}
