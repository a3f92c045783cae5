package probe

import (
	"maps"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestOnlyAHypervisorsTapLeadsToGuests(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Run("ip tuntap add vpn mode tap")
	m.Run("ip tuntap add vm mode tap vnet_hdr")
	rig.Check(t, netns.Do(m.Path, func() error {
		s, err := openSurvey()
		if err != nil {
			return err
		}
		defer s.close()
		links, err := s.links()
		foreign := map[string]bool{}
		for _, l := range links {
			if l.kind == "tun" {
				foreign[l.name] = l.isForeign()
			}
		}
		return rig.Unless(maps.Equal(foreign, map[string]bool{"vpn": true, "vm": false}), "got %v, %v", foreign, err)
	}))
}

func TestDatagramInAnotherZoneIsNotLeftInSilence(t *testing.T) {
	outsider, gateway, server := gatewayScene(t)
	server.Sink("10.5.0.2:514")
	gateway.Nft(`table ip zones {
		chain raw { type filter hook prerouting priority -300; ct zone set 7; }
		chain after { type nat hook postrouting priority 100; masquerade; }
	}`)
	s := watchInFleet(t, gateway)
	outsider.Datagram("10.5.0.2:514")
	s.awaitBlind("masqueraded calls to 10.5.0.2:514")
}
