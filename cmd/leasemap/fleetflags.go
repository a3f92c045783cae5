package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/leasemap/leasemap/internal/tools/bench"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const fleetHelp = `

"--shape fleet" is four regions: east, central, west and europe, with 40%, 25%, 20% and 15% of
the flows. They have 20,000 services on 1.75 million containers, and 60 schedulers. 2% of the
flows cross between them. Incidents, with --incident, begin with a wave of a minute:
  drain   east's traffic moves to the others, which start containers; east then goes dark
  cut     east and central lose west and europe, and both sides redeploy
  reboot  60% of all machines restart, and four schedulers in five are silent

Running regions need the ranges 128.0.0.0/5, 136.0.0.0/5, 144.0.0.0/5 and 152.0.0.0/5, in that
order. Give a --region-to for each. In --ca and --token, {region} stands for its name.`

// incidentRun is long enough for windows to settle before an incident, for its silent sources to be passed over, and to recover.
const incidentRun = 10 * time.Minute

func registerIncident(flags *pflag.FlagSet, i *fleet.Incident) {
	flags.StringVar(&i.Kind, "incident", "", "play a drain, a cut or a reboot of the shape fleet, by default in a run of "+incidentRun.String())
	flags.DurationVar(&i.At, "incident-at", 0, "when the incident begins (default: a fifth of the way)")
	flags.DurationVar(&i.Until, "incident-until", 0, "when all returns (default: seven tenths of the way)")
}

func (f *loadFlags) stageIncident(plan *fleet.Plan) error {
	i := f.incident
	if i == (fleet.Incident{}) {
		return nil
	}
	if !f.flags.Changed("duration") {
		plan.Duration = incidentRun
	}
	if f.part != fleet.Whole && f.start == "" {
		return errors.New("parts of an incident need the same --start")
	}
	i.At, i.Until = cmp.Or(i.At, plan.Duration/5), cmp.Or(i.Until, plan.Duration*7/10)
	return plan.Stage(i)
}

// targetFlags name a cluster, or the running regions of the fleet load.
type targetFlags struct {
	clusterFlags
	regionTo []string
}

func (f *targetFlags) registerRegions(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.regionTo, "region-to", nil, "for the shape fleet, a running region's `NAME=HOST:PORT,...`; give one for each")
}

// regions returns each region's flags in the order of fleet.Regions, or none if none was given.
func (f *targetFlags) regions() (all []clusterFlags, err error) {
	if len(f.regionTo) == 0 {
		return nil, nil
	}
	for _, region := range fleet.Regions {
		i := slices.IndexFunc(f.regionTo, func(to string) bool { return strings.HasPrefix(to, region.Name+"=") })
		if i < 0 || len(f.regionTo) != len(fleet.Regions) {
			return nil, errors.New("give one --region-to for each of east, central, west and europe, such as east=10.0.0.1:7400")
		}
		own := strings.NewReplacer("{region}", region.Name)
		all = append(all, clusterFlags{to: strings.Split(f.regionTo[i][len(region.Name)+1:], ","), token: own.Replace(f.token), ca: own.Replace(f.ca)})
	}
	return all, nil
}

// checkShape refuses a load for a target of the other kind.
func (f *targetFlags) checkShape(shape *fleet.Shape) error {
	if shape.Regional != (len(f.regionTo) > 0) {
		return errors.New("the shape fleet needs --region-to, and every other --to")
	}
	return nil
}

func (f *targetFlags) target() (bench.Target, error) {
	regions, err := f.regions()
	if regions == nil {
		target, unread := benchTarget(&f.clusterFlags)
		return target, cmp.Or(err, unread)
	}
	targets := make([]bench.Target, len(regions))
	for i := range regions {
		if targets[i], err = benchTarget(&regions[i]); err != nil {
			return bench.Target{}, fmt.Errorf("region %s: %w", fleet.Regions[i].Name, err)
		}
	}
	return bench.RegionsTarget(targets), nil
}
