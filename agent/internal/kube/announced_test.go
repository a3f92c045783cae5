package kube

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestProbeThatHasGoneBeforeTheMapHeardOfItIsAnnounced(t *testing.T) {
	refuse := func(api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		return api.LeaseResponse{}, api.Errorf(api.CodeForbidden, "away")
	}
	for name, meanwhile := range map[string]func(*play){
		"between two snapshots": func(*play) {},
		"while the map is away": func(p *play) { p.Answer(refuse); p.see(20) },
		"and across a restart": func(p *play) {
			p.Answer(refuse)
			p.see(20)
			p.stop()
			p.Answer(nil)
			delete(p.objects, "probe")
			p.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, probe := newPlay(t), onHost(podOf("probe", one, runs(15)))
			probe.Annotations, probe.Status.HostIP, probe.CreationTimestamp = map[string]string{probeAnnotation: "true"}, one, stamp(15)
			p.see(10)
			p.put(probe)
			if meanwhile(p); p.objects["probe"] != nil {
				p.deleteByForce("probe", 25)
			}
			p.see(30)
			p.Answer(nil)
			for second := range 3 {
				p.see(float64(31 + second))
			}
			var announced []string
			for _, r := range p.Requests() {
				for _, probe := range r.Probes {
					announced = append(announced, probe.Source)
				}
			}
			if !slices.Equal(announced, []string{"probe-probe-" + one}) {
				t.Errorf("it has announced %q", announced)
			}
		})
	}
}

func TestSourceWithANewClusterWithdrawsItsProbesFormerNames(t *testing.T) {
	p, probe := newPlay(t), onHost(podOf("probe", one, runs(5)))
	probe.Annotations, probe.Status.HostIP, probe.CreationTimestamp = map[string]string{probeAnnotation: "true"}, one, stamp(5)
	p.put(probe)
	p.see(10)
	for i, cluster := range []string{"east", "east", ""} {
		p.stop()
		p.cluster = cluster
		p.start()
		for second := range 3 {
			p.see(float64(20 + 10*i + second))
		}
	}
	var got []string
	for _, r := range p.Requests() {
		for _, probe := range r.Probes {
			got = append(got, fmt.Sprint(probe.Source, " ", probe.Withdrawn))
		}
	}
	plain, east := "probe-probe-"+one, "probe-east-probe"
	if want := []string{plain + " false", east + " false", plain + " true", east + " false", plain + " false", east + " true"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
