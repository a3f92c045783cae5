package httpapi

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (n *fakeNode) Finalize(u api.Upgrade, done func(*api.Error)) {
	n.record("finalize %d, %s", u.ClusterVersion, u.Ticket)
	done(nil)
}

func TestAnUpgradeIsAnOrderThatNamesItsVersion(t *testing.T) {
	f := newFixture(t, nil)
	f.want(400, "cluster_version", "POST /v1/upgrade", `{}`)
	f.want(400, "cluster_version", "POST /v1/upgrade", `{"cluster_version":263}`)
	f.want(400, "exactly one", "POST /v1/tickets", `{"upgrade":{"cluster_version":7},"node":{"name":"a","action":"drain"}}`)
	f.want(200, "ok", "POST /v1/upgrade", `{"cluster_version":7}`)
	f.node.stalled.Store(true)
	f.want(429, "paused", "POST /v1/upgrade", `{"cluster_version":8}`)
	if got := f.node.told(); got != "finalize 7, made here" {
		t.Error(got)
	}
}
