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
	return &cobra.Command{
		Use:   "credentials DIR HOST...",
		Short: "Make a cluster's certificates and tokens",
		Long: `Make the certificates and tokens that a cluster needs to listen off loopback.

DIR gets a certificate authority and four tokens: to read, to send flows, to send
leases and to administer. Each HOST gets a directory under DIR/hosts, to copy to
that machine and give to "leasemap serve --credentials".

HOST is the name or IP address by which peers and clients reach a machine. If it
has several, join them with commas.

To add a host or renew its certificate, run the command again with the same DIR.
The authority and the tokens stay the same.`,
		Example: `  leasemap credentials creds map1.example.com map2.example.com map3.example.com
  leasemap credentials creds map4.example.com,10.0.0.14`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var hosts []access.Host
			for _, names := range args[1:] {
				hosts = append(hosts, strings.Split(names, ","))
			}
			issued, err := access.Issue(args[0], hosts...)
			if err == nil {
				printIssued(cmd.OutOrStdout(), args[0], issued)
			}
			return err
		},
	}
}

func printIssued(w io.Writer, dir string, issued []access.Issued) {
	fmt.Fprintln(w, "Copy each directory to its host, for leasemap serve --credentials:")
	for _, host := range issued {
		fmt.Fprintf(w, "  %s  (valid until %s)\n", host.Dir, host.Expires.Format(time.DateOnly))
	}
	fmt.Fprintf(w, "\nGive each client %s and the token that it needs:\n", filepath.Join(dir, access.CAFile))
	for _, scope := range []access.Scope{access.Read, access.Flows, access.Leases, access.Admin} {
		fmt.Fprintf(w, "  %s\n", filepath.Join(dir, scope.TokenFile()))
	}
	fmt.Fprintf(w, "\nKeep %s safe and private. It is needed to add hosts and renew certificates.\n", dir)
}
