// Package kube follows a Kubernetes cluster, and says who holds its addresses.
package kube

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/agent/internal/ledger"
)

// controllerKinds are the controllers whose own controllers are looked up.
var controllerKinds = map[schema.GroupKind]string{
	{Group: "apps", Kind: "ReplicaSet"}:  "replicasets",
	{Group: "apps", Kind: "Deployment"}:  "deployments",
	{Group: "apps", Kind: "StatefulSet"}: "statefulsets",
	{Group: "apps", Kind: "DaemonSet"}:   "daemonsets",
	{Group: "batch", Kind: "Job"}:        "jobs",
	{Group: "batch", Kind: "CronJob"}:    "cronjobs",
}

// A Source follows one Kubernetes cluster. It only lists and watches.
type Source struct {
	serviceLabel string
	log          *slog.Logger

	pods     *mirror[*pod]
	nodes    *mirror[ledger.Holder]
	services *mirror[*service]
	// controllers gives each controller's own controller, or nil.
	controllers []*mirror[*metav1.OwnerReference]
	all         []follower
}

type follower interface {
	run(context.Context)
	problem() error
}

// A service is what matters here of a Service.
type service struct {
	uid             types.UID
	namespace, name string
	selector        map[string]string
	addresses       []netip.Addr
}

// New returns a source. A pod that has serviceLabel is named by its value.
func New(config *rest.Config, serviceLabel string, log *slog.Logger) (*Source, error) {
	config = rest.CopyConfig(config)
	config.QPS, config.Burst = 50, 100 // Nine mirrors make two requests each, every few seconds.
	config.UserAgent = "leasemap-agent"
	core, err := coreclient.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	headers, err := metadata.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	s := &Source{serviceLabel: serviceLabel, log: log}
	s.pods = addMirror(s, resourceOf("pods", core.Pods("")), s.reducePod)
	s.nodes = addMirror(s, resourceOf("nodes", core.Nodes()), reduceNode)
	s.services = addMirror(s, resourceOf("services", core.Services("")), reduceService)
	for kind, name := range controllerKinds {
		c := headers.Resource(schema.GroupVersionResource{Group: kind.Group, Version: "v1", Resource: name})
		s.controllers = append(s.controllers, addMirror(s, resourceOf(name, c), func(o runtime.Object) *metav1.OwnerReference {
			return metav1.GetControllerOf(o.(metav1.Object))
		}))
	}
	return s, nil
}

func addMirror[T any](s *Source, r resource, reduce func(runtime.Object) T) *mirror[T] {
	m := &mirror[T]{resource: r, reduce: reduce, log: s.log}
	s.all = append(s.all, m)
	return m
}

// Run follows the cluster and sends its leases until ctx ends.
func (s *Source) Run(ctx context.Context, cfg ledger.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	var mirrors sync.WaitGroup
	defer mirrors.Wait()
	defer cancel()
	for _, m := range s.all {
		mirrors.Go(func() { m.run(ctx) })
	}
	return ledger.Run(ctx, cfg, s.snapshot)
}

func (s *Source) snapshot() (ledger.Snapshot, error) {
	for _, m := range s.all {
		if err := m.problem(); err != nil {
			return ledger.Snapshot{}, err
		}
	}
	pods, nodes, services := s.pods.take(), s.nodes.take(), s.services.take()
	f := fleet{serviceLabel: s.serviceLabel, controllers: map[types.UID]*metav1.OwnerReference{}, controllersKnown: time.Now()}
	for _, m := range s.controllers {
		v := m.take()
		maps.Copy(f.controllers, v.objects)
		f.controllersKnown = earliest(f.controllersKnown, v.known)
	}
	f.Known, f.Taken = earliest(pods.known, nodes.known, services.known, f.controllersKnown), time.Now()
	for _, node := range nodes.objects {
		f.Holders = append(f.Holders, node)
	}
	f.addPods(pods)
	f.addServices(services.objects)
	f.addRoutes()
	return f.Snapshot, nil
}

func earliest(first time.Time, others ...time.Time) time.Time {
	for _, t := range others {
		if t.Before(first) {
			first = t
		}
	}
	return first
}

func reduceNode(o runtime.Object) ledger.Holder {
	node := o.(*corev1.Node)
	h := ledger.Holder{Workload: string(node.UID), Owner: ledger.Owner{Service: "node:" + node.Name}}
	for _, a := range node.Status.Addresses {
		if a.Type == corev1.NodeInternalIP || a.Type == corev1.NodeExternalIP {
			h.Addresses = appendAddress(h.Addresses, a.Address)
		}
	}
	return h
}

func reduceService(o runtime.Object) *service {
	object := o.(*corev1.Service)
	s := &service{uid: object.UID, namespace: object.Namespace, name: object.Name, selector: object.Spec.Selector}
	for _, ip := range object.Spec.ClusterIPs {
		s.addresses = appendAddress(s.addresses, ip)
	}
	return s
}
