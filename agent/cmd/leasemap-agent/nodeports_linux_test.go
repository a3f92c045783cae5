package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
)

func TestNodePortIsExactWhileAddressesChangeHands(t *testing.T) {
	t.Parallel()
	k := startServices(t)
	for i, mode := range []string{"iptables", "nftables"} {
		t.Run(mode, func(t *testing.T) {
			f := newUnprobedFleet(t)
			var pods []*workload
			for n := range 14 {
				pods = append(pods, f.place(f.b.pods, "search", fmt.Sprint("10.244.2.", 101+20*i+n)))
				pods[n].Serve(pods[n].address.String() + ":8080")
			}
			addService(t, k, mode, fmt.Sprintf("10.96.0.2%d:80", i), pods[0].address.String()+":8080", int32(30090+i))
			startKubeProxy(t, k, mode, f.a, f.b)
			f.rollOut(k, mode, fmt.Sprint("192.168.0.2:", 30090+i), pods)
			wantNoNotice(t, f.wantMap())
			if refused := f.failed["cart -> node:b"]; refused > int64(len(pods)-2) {
				t.Errorf("%d calls were refused, which is more than one for each change of the rules", refused)
			}
		})
	}
}

// rollOut replaces a Service's two pods in turn, while cart calls its node port. Each address has a
// new tenant 0.3 s after its last call.
func (f *fleet) rollOut(k *rig.Kubernetes, service, nodePort string, pods []*workload) {
	// lead returns once b's rules have those two pods.
	lead := func(from int) {
		slices := k.DiscoveryV1().EndpointSlices(metav1.NamespaceDefault)
		slice, err := slices.Get(f.t.Context(), service, metav1.GetOptions{})
		rig.Check(f.t, err)
		slice.Endpoints = []discoveryv1.Endpoint{{Addresses: []string{pods[from].address.String()}}, {Addresses: []string{pods[from+1].address.String()}}}
		_, err = slices.Update(f.t.Context(), slice, metav1.UpdateOptions{})
		rig.Check(f.t, err)
		rig.Eventually(f.t, func() error {
			rules := f.b.Nft("list ruleset")
			return rig.Unless(strings.Contains(rules, pods[from+1].address.String()), "kube-proxy has yet to write its rules:\n%s", rules)
		})
	}
	lead(0)
	f.begin(probedRanges)

	ctx, stop := context.WithCancel(f.t.Context())
	var (
		caller  sync.WaitGroup
		calling sync.Mutex
	)
	defer caller.Wait()
	defer stop()
	caller.Go(func() {
		for wait.For(ctx, 10*time.Millisecond) {
			calling.Lock()
			err := f.callWhileRulesChange(nodePort)
			calling.Unlock()
			if err != nil {
				f.t.Error(err)
				return
			}
		}
	})
	for i, old := range pods[:len(pods)-2] {
		time.Sleep(1300 * time.Millisecond)
		lead(i + 1)
		calling.Lock() // A call that began under the old rules is over.
		free := time.After(300 * time.Millisecond)
		calling.Unlock()
		<-free
		rig.Check(f.t, f.send(
			api.Event{Kind: api.Release, Address: old.address, Workload: old.id},
			api.Event{Kind: api.Acquire, Address: old.address, Workload: "next-" + old.id, Service: "payments"},
		))
	}
}

// callWhileRulesChange calls search by b's node port. A SYN that is in a chain while the kernel replaces it can
// miss both the old rules and the new, with or without a probe. Then b itself refuses, and the map must say so.
func (f *fleet) callWhileRulesChange(nodePort string) error {
	conn, err := f.cart.Dial(nodePort)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		f.expect("cart -> node:b", 1, 1)
		return nil
	case err != nil:
		return err
	}
	f.expect("cart -> search", 1, 0)
	return conn.Close()
}
