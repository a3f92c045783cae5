package bench

import (
	"context"
	"errors"

	"github.com/leasemap/leasemap/client"
)

// A site is a new local cluster, with the clients and meters of a benchmark that feeds it itself.
type site struct {
	rig     *rig
	client  *client.Client
	nodes   panel
	scraper *scraper
	meter   *meter
}

// withSite calls do while such a cluster is up.
func withSite(ctx context.Context, l Local, do func(site) error) (err error) {
	var s site
	if s.rig, err = startRig(ctx, l); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.rig.close()) }()
	target := Target{Nodes: s.rig.Addrs()}
	if s.client, err = target.connect(); err != nil {
		return err
	}
	defer s.client.Close()
	if s.nodes, err = target.panel(false); err != nil {
		return err
	}
	defer s.nodes.close()
	if s.scraper, err = newScraper(ctx, target, s.client); err != nil {
		return err
	}
	defer s.scraper.close()
	s.meter = newMeter(s.rig, s.scraper)
	return do(s)
}
