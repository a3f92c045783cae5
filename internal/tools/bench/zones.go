package bench

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/leasemap/leasemap/client"
)

// zoneBytesMetric counts what a node has sent to nodes in other zones.
const zoneBytesMetric = "leasemap_other_zone_bytes_total"

func zoneName(n, zones int) string { return fmt.Sprint("zone-", n%zones) }

// zoneClients returns a client for the probes of each zone. They add to crossed the bytes that they exchange with nodes in others.
func (t Target) zoneClients(ctx context.Context, zones int, crossed *atomic.Int64) (all panel, err error) {
	c, err := t.connect()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	zoneOf := map[string]string{}
	for _, node := range status.Nodes {
		zoneOf[node.Address] = node.Zone
	}
	for zone := range zones {
		config, err := t.config()
		if err != nil {
			return nil, err
		}
		dial := config.Dial
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err == nil && zoneOf[address] != zoneName(zone, zones) {
				conn = countedConn{conn, crossed}
			}
			return conn, err
		}
		c, err := client.New(config)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error)  { return c.count(c.Conn.Read(p)) }
func (c countedConn) Write(p []byte) (int, error) { return c.count(c.Conn.Write(p)) }

func (c countedConn) count(n int, err error) (int, error) {
	c.bytes.Add(int64(n))
	return n, err
}

func (r *Report) printZones(line linePrinter) {
	if r.Result.Plan.Zones == 0 {
		return
	}
	var nodes float64
	for _, node := range r.Result.Observed.Nodes {
		nodes += node.ZoneBytes
	}
	tally := &r.Result.Tally
	probes, nodes := ratio(float64(tally.ZoneBytes), float64(tally.Acknowledged)), ratio(nodes, float64(tally.Steady))
	line("between zones", "%.1f bytes a flow: probes %.1f, nodes %.1f; without TCP's headers", probes+nodes, probes, nodes)
}
