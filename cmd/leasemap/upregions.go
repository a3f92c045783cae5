package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// A directory with several regions has a cluster in a folder of each one's name, and lists them in regionsFile.
const (
	regionsFile = "regions.json"
	regionPorts = 200
)

// A localRegion is one of those that "up" runs.
type localRegion struct {
	Name   string `json:"name"`
	Ranges string `json:"ranges"`
	Port   int    `json:"port"`
	// Joined names the regions that have been added to it. An operator may have changed or retired them since.
	Joined []string `json:"joined,omitempty"`
}

// readRegions returns none for a directory that has a single cluster, or nothing.
func readRegions(dir string) (regions []localRegion, err error) {
	data, err := os.ReadFile(filepath.Join(dir, regionsFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &regions)
	}
	return regions, err
}

func writeRegions(dir string, regions []localRegion) error {
	data, err := json.MarshalIndent(regions, "", "  ")
	if err = cmp.Or(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, regionsFile), append(data, '\n'), 0o644)
}

// planRegions adds those of a flag such as east=10.0.0.0/10,fd00:1::/32,west=10.128.0.0/10 to some that exist.
func planRegions(regions []localRegion, flag string, port int) ([]localRegion, error) {
	var asked []localRegion
	for item := range strings.FieldsFuncSeq(flag, func(r rune) bool { return r == ',' }) {
		if name, ranges, named := strings.Cut(item, "="); named {
			asked = append(asked, localRegion{Name: name, Ranges: ranges})
		} else if len(asked) > 0 {
			asked[len(asked)-1].Ranges += "," + item
		} else {
			return nil, errors.New("--regions is a list such as east=10.0.0.0/10,west=10.128.0.0/10")
		}
	}
	if len(regions) > 0 && cmp.Or(port, regions[0].Port) != regions[0].Port {
		return nil, fmt.Errorf("the regions were created on port %d and can't move to %d", regions[0].Port, port)
	}
	for _, r := range asked {
		switch i := slices.IndexFunc(regions, func(old localRegion) bool { return old.Name == r.Name }); {
		case i >= 0 && regions[i].Ranges != r.Ranges:
			return nil, fmt.Errorf(`region %s already has the ranges %s; "leasemap regions set" changes those of a running one`, r.Name, regions[i].Ranges)
		case i < 0:
			if r.Port = cmp.Or(port, local.DefaultPort); len(regions) > 0 {
				r.Port = regions[0].Port + regionPorts*len(regions)
			}
			regions = append(regions, r)
		}
	}
	var fleet control.Regions
	for _, r := range regions {
		change, err := parseRegion(r.Name, r.Ranges)
		if err != nil {
			return nil, err
		}
		if refusal := fleet.Overlap(r.Name, change.Ranges); refusal != nil {
			return nil, refusal
		}
		fleet.Peers = append(fleet.Peers, control.Peer{Name: r.Name, Ranges: change.Ranges})
	}
	return regions, nil
}

// upRegions starts each region's cluster, and adds each to the others once.
func upRegions(ctx context.Context, out io.Writer, options local.Options, regions []localRegion) error {
	if single, err := local.Open(local.Options{Dir: options.Dir}); err != nil || single.Exists() {
		return cmp.Or(err, fmt.Errorf(`%s holds a single cluster; give --regions a directory of its own, or use "leasemap regions set"`, options.Dir))
	}
	if options.Settings["region"]+options.Settings["region-ranges"] != "" {
		return errors.New("--region and --region-ranges are for a single cluster, and this directory has several")
	}
	clusters := make([]*local.Cluster, len(regions))
	for i, r := range regions {
		own := options
		own.Dir, own.Port, own.Settings = filepath.Join(options.Dir, r.Name), r.Port, map[string]string{"region": r.Name, "region-ranges": r.Ranges}
		maps.Copy(own.Settings, options.Settings)
		var err error
		if clusters[i], err = local.Open(own); err != nil {
			return err
		}
	}
	if err := writeRegions(options.Dir, regions); err != nil {
		return err
	}
	var starts errgroup.Group
	for _, cluster := range clusters {
		starts.Go(func() error { return cluster.Up(ctx) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	for i := range regions {
		if err := joinRegion(ctx, regions, clusters, i); err != nil {
			return err
		}
		serving := clusters[i].Serving()
		fmt.Fprintf(out, "Region %s has %d nodes up: %s\n", regions[i].Name, len(serving), strings.Join(serving, ","))
	}
	fmt.Fprintf(out, "The map is at http://%s/\n", clusters[0].Serving()[0])
	return writeRegions(options.Dir, regions)
}

// checkRegion fails if a cluster is not the region that the flags of up have named.
func checkRegion(ctx context.Context, nodes []string, seed *control.RegionChange) error {
	if seed == nil {
		return nil
	}
	return withCluster(&clusterFlags{to: nodes}, func(c *client.Client) error {
		a, err := c.Regions(ctx)
		if err == nil && a.Region != seed.Peer.Name {
			err = fmt.Errorf(`the cluster is not the region %s, since --region names only a new one; see "leasemap regions"`, seed.Peer.Name)
		}
		return err
	})
}

func joinRegion(ctx context.Context, regions []localRegion, clusters []*local.Cluster, i int) error {
	c, err := client.New(client.Config{Nodes: clusters[i].Serving()})
	if err != nil {
		return err
	}
	defer c.Close()
	for n, other := range regions {
		if n == i || slices.Contains(regions[i].Joined, other.Name) {
			continue
		}
		at := clusters[n].Serving()
		if err := c.ChangeRegion(ctx, api.RegionChange{Action: api.AddRegion, Name: other.Name, At: at[:min(len(at), api.MaxRegionAddresses)]}); err != nil {
			return fmt.Errorf("add region %s to %s: %w", other.Name, regions[i].Name, err)
		}
		regions[i].Joined = append(regions[i].Joined, other.Name)
	}
	return nil
}
