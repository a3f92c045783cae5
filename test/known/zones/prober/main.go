// A user's probe on the Go client, given a node and a spool. Each line is a command, and is echoed once done.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	c, err := client.New(client.Config{Nodes: os.Args[1:2], OnlyNodes: true})
	must(err)
	p, err := c.NewProbe(client.ProbeConfig{Source: "probe", SpoolDir: os.Args[2]})
	must(err)
	for ctx, in := context.Background(), bufio.NewScanner(os.Stdin); in.Scan(); fmt.Println(in.Text()) {
		add := func(age time.Duration) {
			flow := api.Flow{Time: time.Now().Add(-age), Src: netip.MustParseAddrPort("10.4.0.1:40000"), Dst: netip.MustParseAddrPort("10.4.0.9:80")}
			must(errors.Join(p.Add(ctx, flow), p.Sync(ctx)))
		}
		switch in.Text() {
		case "add":
			add(0)
		case "lost-old":
			p.Lost(500)
			fallthrough
		case "old":
			add(365 * 24 * time.Hour)
		case "lost":
			p.Lost(500)
		case "close":
			if err := p.Close(ctx); !errors.Is(err, client.ErrKept) {
				must(err)
			}
		}
	}
}
