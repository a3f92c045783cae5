// A user's probe on the Go client, given a node and a spool. Each line is "add", "lost" or "close", and is echoed once done.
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
		switch in.Text() {
		case "add":
			flow := api.Flow{Time: time.Now(), Src: netip.MustParseAddrPort("10.4.0.1:40000"), Dst: netip.MustParseAddrPort("10.4.0.9:80")}
			must(errors.Join(p.Add(ctx, flow), p.Sync(ctx)))
		case "lost":
			p.Lost(500)
		case "close":
			must(p.Close(ctx))
		}
	}
}
