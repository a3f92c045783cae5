package main

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func TestProbeWithANewClusterEndsTheNameThatItIsStillAnnouncedAs(t *testing.T) {
	t.Setenv(nodeAddressVariable, "10.9.0.1")
	in, since := install(t), time.Now()
	o, sender := &probeOptions{sourceFlags: sourceFlags{dir: t.TempDir()}, node: "worker"}, in.newCaller()
	former, err := o.sourceName()
	rig.Check(t, err)
	rig.Check(t, o.endFormerName(t.Context(), in.Client, sender.Probe, since))
	_, err = in.SendLeases(t.Context(), api.LeaseRequest{Source: "kubernetes", Probes: []api.ExpectedProbe{{Source: former, Since: since.Add(time.Second)}}})
	rig.Check(t, err)
	awaitState := func(state api.SourceState) {
		rig.Eventually(t, func() error {
			answer, err := in.Sources(t.Context(), api.FlowSource, state, 0)
			return rig.Unless(len(answer.Sources) == 1 && answer.Sources[0].Name == former, "want %s %s: %v, %+v", former, state, err, answer)
		})
	}
	awaitState(api.SourceDeclared)
	o.cluster = "east"
	rig.Check(t, o.endFormerName(t.Context(), in.Client, sender.Probe, since))
	awaitState(api.SourceEnded)
}
