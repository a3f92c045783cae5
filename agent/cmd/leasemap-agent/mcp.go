package main

import (
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/cli"
	"github.com/leasemap/leasemap/agent/internal/mcpserver"
	"github.com/leasemap/leasemap/client"
)

// mostMessageBytes is far more than a call's few names take. A longer message ends the connection.
const mostMessageBytes = 1 << 20

func newMCPCommand() *cobra.Command {
	var cluster cli.ClusterFlags
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Let an AI assistant ask the map, over the Model Context Protocol",
		Long: `Serves the tools failing, outages, callers, blast, changes and whois on standard input
and output, for an assistant that starts this command. They only read, so give it the read
token. Each answers as the leasemap command of its name does, with every warning.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := cluster.Connect(client.Config{})
			if err != nil {
				return err
			}
			defer c.Close()
			err = mcpserver.New(c, cmd.Root().Version).Run(cmd.Context(), &mcp.StdioTransport{MaxLineLength: mostMessageBytes})
			if cmd.Context().Err() != nil {
				return nil
			}
			return err
		},
	}
	cluster.Register(cmd)
	return cmd
}
