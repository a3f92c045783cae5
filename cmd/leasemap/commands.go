package main

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		newServeCommand(),
		newInitCommand(),
		newImportCommand(),
		newImportsCommand(),
		newRecomputeCommand(),
		newCredentialsCommand(),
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
		newSettingsCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newUpCommand(),
		newDownCommand(),
		newDemoCommand(),
		newSimulateCommand(),
		newBenchCommand(),
	}
}
