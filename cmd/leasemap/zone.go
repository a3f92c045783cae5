package main

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/serve/metrics"
)

// readZone returns the zone that --zone gives, as a name or as "@FILE".
func readZone(flag string) (string, error) {
	path, isFile := strings.CutPrefix(flag, "@")
	if !isFile {
		return flag, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("--zone: %w", err)
	}
	names := strings.Fields(string(data))
	if len(names) != 1 {
		return "", fmt.Errorf("--zone: %s must hold one name, and has %d", path, len(names))
	}
	return names[0], nil
}

// A zoneMeter counts what a node sends to nodes in other zones, which clouds charge for.
type zoneMeter struct {
	own   string
	host  atomic.Pointer[replica.Host]
	bytes atomic.Uint64
}

func (z *zoneMeter) add(to string, bytes int) {
	if host := z.host.Load(); z.own != "" && host != nil && host.Roster() != nil {
		members := host.Roster().Members
		for i := len(members) - 1; i >= 0; i-- { // The newest at an address is the one that is there.
			if m := &members[i]; m.PeerAddr == to {
				if m.Zone != z.own {
					z.bytes.Add(uint64(bytes))
				}
				return
			}
		}
	}
}

func (z *zoneMeter) counter() metrics.Counter {
	return metrics.Counter{Name: "other_zone_bytes", Help: "Bytes sent to nodes in other zones, without the headers of TLS and TCP.", Value: z.bytes.Load()}
}
