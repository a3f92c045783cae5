package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/serve/access"
)

func newCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credentials DIR HOST...",
		Short: "Make a cluster's certificates and tokens",
		Long: `Make the certificates and tokens that a cluster needs to listen off loopback.

DIR gets a certificate authority and four tokens: to read, to send flows, to send
leases and to administer. Each HOST gets a directory under DIR/hosts, to copy to
that machine and give to "leasemap serve --credentials".

HOST is the name or IP address by which peers and clients reach a machine. If it
has several, join them with commas.

To add a host, run the command again with the same DIR. The commands below change
only DIR. Nodes, agents and clients take their files up without a restart.`,
		Example: `  leasemap credentials creds map1.example.com map2.example.com map3.example.com
  leasemap credentials creds map4.example.com,10.0.0.14`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var hosts []access.Host
			for _, names := range args[1:] {
				hosts = append(hosts, strings.Split(names, ","))
			}
			issued, err := access.Issue(args[0], hosts...)
			if err != nil {
				return err
			}
			printIssued(cmd.OutOrStdout(), issued)
			return printForClients(cmd.OutOrStdout(), args[0])
		},
	}
	cmd.AddCommand(rotationCommands()...)
	return cmd
}

// rotationCommands each change a credentials directory, and say what to do next.
func rotationCommands() []*cobra.Command {
	step := func(use, short string, count cobra.PositionalArgs, change func(w io.Writer, dir string, args []string) (string, error)) *cobra.Command {
		return &cobra.Command{Use: use, Short: short, Args: count, RunE: func(cmd *cobra.Command, args []string) error {
			next, err := change(cmd.OutOrStdout(), args[0], args[1:])
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), next)
			}
			return err
		}}
	}
	const copyHosts = "Copy each host's directory to it again.\n"
	return []*cobra.Command{
		step("add-token DIR ROLE NAME", "Add a named token to read, flows, leases, regions, backup or admin", cobra.ExactArgs(3), func(_ io.Writer, dir string, args []string) (string, error) {
			file, err := access.AddToken(dir, access.Scope(args[0]), args[1])
			return copyHosts + `When "leasemap status" lists the token on every node, give clients ` + file, err
		}),
		step("remove-token DIR ROLE NAME", `Remove a token; a role's first is named "default"`, cobra.ExactArgs(3), func(_ io.Writer, dir string, args []string) (string, error) {
			return copyHosts + "The token works on a node until then.", access.RemoveToken(dir, access.Scope(args[0]), args[1])
		}),
		step("renew DIR [HOST...]", "Give some hosts, or all, a new key and certificate", cobra.MinimumNArgs(1), func(w io.Writer, dir string, args []string) (string, error) {
			issued, err := access.Renew(dir, args...)
			printIssued(w, issued)
			return "Clients need no change.", err
		}),
		step("add-ca DIR", "Replace the authority, step 1: trust a new one as well", cobra.ExactArgs(1), func(w io.Writer, dir string, _ []string) (string, error) {
			if access.HasNextAuthority(dir) {
				fmt.Fprintln(w, "No new key was made: an earlier add-ca left one. If this directory has leaked since, finish these steps, and then do all three again.")
			}
			return copyHosts + "Give every client the new " + access.CAFile + ". Only then run switch-ca.", access.AddAuthority(dir)
		}),
		step("switch-ca DIR", "Replace the authority, step 2: renew every host with the new one", cobra.ExactArgs(1), func(w io.Writer, dir string, _ []string) (string, error) {
			issued, err := access.SwitchAuthority(dir)
			printIssued(w, issued)
			return `When "leasemap status" shows every node signed by the new authority, run remove-ca.`, err
		}),
		step("remove-ca DIR", "Replace the authority, step 3: stop trusting the old one", cobra.ExactArgs(1), func(_ io.Writer, dir string, _ []string) (string, error) {
			return copyHosts + "Give every client the new " + access.CAFile + ".", access.RemoveAuthority(dir)
		}),
	}
}

func printIssued(w io.Writer, issued []access.Issued) {
	if len(issued) > 0 {
		fmt.Fprintln(w, "Copy each directory to its host, for leasemap serve --credentials:")
	}
	for _, host := range issued {
		fmt.Fprintf(w, "  %s  (valid until %s)\n", host.Dir, host.Expires.Format(time.DateOnly))
	}
}

func printForClients(w io.Writer, dir string) error {
	tokens, err := access.TokenFiles(dir)
	if err != nil {
		return err
	}
	fmt.Fprintf(w, "\nGive each client %s and the token that it needs:\n", filepath.Join(dir, access.CAFile))
	for _, file := range tokens {
		fmt.Fprintf(w, "  %s\n", file)
	}
	fmt.Fprintf(w, "\nKeep %s safe and private. It is needed to add hosts and renew certificates.\n", dir)
	return nil
}
