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
		newFailingCommand(),
		newOutagesCommand(),
		newCallersCommand(),
		newCalleesCommand(),
		newHopsCommand(),
		newBlastCommand(),
		newPathCommand(),
		newUnusedCommand(),
		newChangesCommand(),
		newExplainCommand(),
		newWhoisCommand(),
		newStatusCommand(),
		newSourcesCommand(),
		newNodesCommand(),
		newUpgradeCommand(),
		newRegionsCommand(),
		newLeasesCommand(),
		newSettingsCommand(),
		newExpectedCommand(),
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
