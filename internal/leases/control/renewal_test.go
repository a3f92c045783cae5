package control

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestListingSparesARenewalOfWhatItLists(t *testing.T) {
	first, release, renamed := acquired(910, "web-1"), acquired(915, "web-1"), acquired(910, "web-1")
	release[0].Kind, release[0].Service, renamed[0].Service = api.Release, "", "other"
	for name, c := range map[string]struct {
		listed []api.Event
		holder string
	}{
		"it goes on":        {first, "web-1"},
		"it is left out":    {nil, ""},
		"it has ended":      {slices.Concat(first, release), ""},
		"it was succeeded":  {slices.Concat(first, acquired(915, "db-1")), ""},
		"its owner differs": {renamed, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.send(api.LeaseRequest{Source: "kube", CompleteBefore: at(900), Events: slices.Concat(first, acquired(920, "web-1"), acquired(930, "web-1"))})
			s.send(api.LeaseRequest{Source: "kube", Relist: true})
			s.list("kube", c.listed...)
			s.wantHolder(920, c.holder)
			s.wantHolder(950, c.holder)
		})
	}
}
