package kube

import (
	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// LabelKeys name the pod labels that give a team, a tier and a version. Of each list, the first that a pod has counts.
type LabelKeys struct{ Team, Tier, Version []string }

// DefaultLabelKeys are the usual ones.
var DefaultLabelKeys = LabelKeys{Team: []string{"leasemap/team", "team"}, Tier: []string{"leasemap/tier", "tier"}, Version: []string{"app.kubernetes.io/version", "version"}}

func (k LabelKeys) read(labels map[string]string) ledger.SharedTags {
	first := func(keys []string) string {
		for _, key := range keys {
			if labels[key] != "" && api.CheckLabel(key, labels[key]) == nil {
				return labels[key]
			}
		}
		return ""
	}
	return ledger.Tags{Version: first(k.Version), Service: api.Labels{Team: first(k.Team), Tier: first(k.Tier)}, Speaks: true}.Share()
}
