package kube

import (
	"cmp"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// LabelKeys name the labels that give a team, a tier and a version. Of each list, the first that an object has counts.
type LabelKeys struct{ Team, Tier, Version []string }

// DefaultLabelKeys are the usual ones.
var DefaultLabelKeys = LabelKeys{Team: []string{"leasemap/team", "team"}, Tier: []string{"leasemap/tier", "tier"}, Version: []string{"app.kubernetes.io/version", "version"}}

func firstLabel(labels map[string]string, keys []string) string {
	for _, key := range keys {
		if labels[key] != "" && api.CheckLabel(key, labels[key]) == nil {
			return labels[key]
		}
	}
	return ""
}

func (k LabelKeys) ofService(labels map[string]string) api.Labels {
	return api.Labels{Team: firstLabel(labels, k.Team), Tier: firstLabel(labels, k.Tier)}
}

func (k LabelKeys) read(labels map[string]string) ledger.SharedTags {
	return ledger.Tags{Version: firstLabel(labels, k.Version), Service: k.ofService(labels), Speaks: true}.Share()
}

// A namespace is what matters here of a Namespace.
type namespace struct {
	name   string
	labels api.Labels
}

func (s *Source) reduceNamespace(o runtime.Object) namespace {
	object := o.(metav1.Object)
	return namespace{object.GetName(), s.LabelKeys.ofService(object.GetLabels())}
}

func labelsByName(all []namespace) map[string]api.Labels {
	labels := make(map[string]api.Labels, len(all))
	for _, n := range all {
		labels[n.name] = n.labels
	}
	return labels
}

// tagsOf returns a pod's. A team or tier that it lacks is that of its nearest controller that has one, or else its namespace's.
func (f *fleet) tagsOf(p *pod) ledger.SharedTags {
	tags := p.ownTags.Value()
	inherit := func(l api.Labels) {
		tags.Service = api.Labels{Team: cmp.Or(tags.Service.Team, l.Team), Tier: cmp.Or(tags.Service.Tier, l.Tier)}
	}
	for next, steps := p.controller, 0; next != noController && steps < maxOwners; steps++ {
		c := f.controllers[next.Value().uid]
		if c == nil {
			break
		}
		inherit(c.labels)
		next = c.controller
	}
	inherit(f.namespaces[p.namespace])
	if tags.Zone = f.zones[p.Node]; tags == p.Tags.Value() {
		return p.Tags
	}
	return tags.Share()
}
