// Package kube follows a Kubernetes cluster, and says who holds its addresses.
package kube

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	discoveryclient "k8s.io/client-go/kubernetes/typed/discovery/v1"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// keepDeleted is how long a deleted controller still names its pods. A Job that is
// deleted as it finishes may go before its pod's last status arrives.
const keepDeleted = time.Minute

// A Source follows one Kubernetes cluster. It only lists and watches.
type Source struct {
	// Pools are ranges that the cluster's workloads may get addresses from, beside its nodes' own. Set them before Run.
	Pools []netip.Prefix
	// LabelKeys are read from pods. Set them before Run.
	LabelKeys LabelKeys
	// unbounded is true while a pod has an address outside every known pool.
	unbounded bool

	serviceLabel string
	log          *slog.Logger
	core         coreclient.CoreV1Interface
	// cluster is the fleet's name, if it has one.
	cluster string
	// now dates the arrival of pods.
	now func() time.Time
	// recalled is the time up to which an earlier process had every change, or 0.
	recalled hop.Time
	// partCursor is true if that process was of a release that saved no cursor for some resources.
	partCursor bool

	pods        *mirror[*pod]
	nodes       *mirror[[]*ledger.Holder]
	ciliumNodes *mirror[ciliumNode]
	services    *mirror[*service]
	endpoints   *mirror[*endpoints]
	controllers []*mirror[*controller]
	all         []follower

	// Only snapshot uses these.
	deletedControllers map[*controller]time.Time
	// unnamed and skipped hold the deleted pods, and the skipped versions, whose controllers may be yet to arrive.
	unnamed, skipped []*pod
	// unreachable and reserved are the last snapshot's.
	unreachable map[string]bool
	reserved    map[string]hop.Time
	// recorded returns the owner that a holder has on record.
	recorded func(*ledger.Holder) (ledger.Owner, bool)
	entry    func(string, ledger.Address) ledger.Entry
}

type follower interface {
	resume(context.Context, ledger.Cursor)
	problem() error
}

// New returns a source. A pod that has serviceLabel is named by its value.
func New(config *rest.Config, serviceLabel string, log *slog.Logger) (*Source, error) {
	config = rest.CopyConfig(config)
	config.QPS, config.Burst = 50, 100 // Each mirror makes two requests every few seconds.
	config.UserAgent = "leasemap-agent"
	core, err := coreclient.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	discovery, err := discoveryclient.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	headers, err := metadata.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	custom, err := dynamic.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	s := &Source{serviceLabel: serviceLabel, log: log, core: core, now: time.Now, deletedControllers: map[*controller]time.Time{}}
	s.pods = addMirror(s, resourceOf("pods", core.Pods("")), s.reducePod)
	s.pods.succeed, s.pods.loses, s.pods.listed = (*pod).succeed, (*pod).loses, s.datePod
	s.nodes = addMirror(s, resourceOf("nodes", core.Nodes()), reduceNode)
	s.ciliumNodes = addMirror(s, resourceOf(ciliumNodes.Resource, custom.Resource(ciliumNodes)), reduceCiliumNode)
	s.ciliumNodes.optional = true
	s.services = addMirror(s, resourceOf("services", core.Services("")), reduceService)
	s.endpoints = addMirror(s, resourceOf("endpointslices", discovery.EndpointSlices("")), reduceEndpoints)
	s.nodes.succeed, s.services.succeed, s.endpoints.succeed = s.noteNodeEdits, s.noteServiceEdits, s.noteEndpointEdits
	s.nodes.loses, s.services.loses, s.endpoints.loses = nodeLoses, (*service).loses, (*endpoints).loses
	s.pods.audited, s.nodes.audited, s.services.audited, s.endpoints.audited = true, true, true, true
	s.nodes.listed, s.endpoints.listed = s.dateNode, s.dateEndpoints
	s.pods.predates, s.nodes.predates, s.endpoints.predates = s.podPredatesUpgrade, s.predatesUpgrade, s.predatesUpgrade
	// The slices that Kubernetes makes from selectors list only pods.
	s.endpoints.selector = discoveryv1.LabelManagedBy + "!=endpointslice-controller.k8s.io"
	for kind, k := range controllerKinds {
		c := headers.Resource(schema.GroupVersionResource{Group: kind.Group, Version: "v1", Resource: k.resource})
		s.controllers = append(s.controllers, addMirror(s, resourceOf(k.resource, c), func(o runtime.Object) *controller {
			return reduceController(kind, o.(metav1.Object))
		}))
	}
	return s, nil
}

func addMirror[T any](s *Source, r resource, reduce func(runtime.Object) T) *mirror[T] {
	m := &mirror[T]{resource: r, reduce: reduce, log: s.log}
	s.all = append(s.all, m)
	return m
}

// ClusterID returns a short text that is the same for every agent of this Kubernetes
// cluster, and for no other. It comes from the Service that each has from its start.
func (s *Source) ClusterID(ctx context.Context) (string, error) {
	list, err := s.core.Services(metav1.NamespaceDefault).List(ctx, metav1.ListOptions{FieldSelector: "metadata.name=kubernetes"})
	if err != nil {
		return "", fmt.Errorf("identify the Kubernetes cluster: %w", err)
	}
	if len(list.Items) == 0 {
		return "", errors.New("the Kubernetes cluster has no Service default/kubernetes to be known by; give --cluster")
	}
	return fmt.Sprintf("%.8s", list.Items[0].UID), nil
}

// Run follows the cluster and sends its leases until ctx ends.
func (s *Source) Run(ctx context.Context, cfg ledger.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	var mirrors sync.WaitGroup
	defer mirrors.Wait()
	defer cancel()
	cfg.Resume = func(cursor ledger.Cursor) {
		for _, m := range s.all {
			mirrors.Go(func() { m.resume(ctx, cursor) })
		}
	}
	cfg.Recall, s.cluster = s.recall, cfg.Cluster
	return ledger.Run(ctx, cfg, s.snapshot)
}

func (s *Source) recall(r ledger.Record) {
	s.recorded, s.entry, s.unreachable, s.reserved = r.Owner, r.Entry, r.Unreachable, r.Reserved
	s.recalled, s.partCursor = r.Known, r.PartCursor
}

// snapshot's holders are good until its next call.
func (s *Source) snapshot() (ledger.Snapshot, error) {
	for _, m := range s.all {
		if err := m.problem(); err != nil {
			return ledger.Snapshot{}, err
		}
	}
	pods, nodes, services, outside := s.pods.take(), s.nodes.take(), s.services.take(), s.endpoints.take()
	cilium := s.ciliumNodes.take()
	addCiliumAddresses(nodes.objects, cilium.objects)
	cursor := ledger.Cursor{s.pods.name: pods.cursor, s.nodes.name: nodes.cursor, s.services.name: services.cursor, s.endpoints.name: outside.cursor}
	controllers, controllersKnown := s.takeControllers(cursor)
	deleted, skipped := slices.Concat(s.unnamed, pods.deleted), slices.Concat(s.skipped, pods.skipped)
	names := newNamer(controllers, slices.Concat(skipped, pods.objects, deleted), s.reserved, hop.At(s.now()))
	f := fleet{namer: names, controllersKnown: controllersKnown, recorded: s.recorded}
	f.Relisted, f.Missed = pods.relisted || services.relisted, pods.relisted
	f.Known, f.Taken = earliest(pods.known, nodes.known, cilium.known, services.known, outside.known, controllersKnown), time.Now()
	if nodes.relisted || services.relisted || outside.relisted || nodes.unheard || services.unheard || outside.unheard {
		f.Rewritten = s.now()
	}
	f.Holders = make([]*ledger.Holder, 0, len(pods.objects)+2*len(nodes.objects)+len(services.objects))
	f.addNodes(nodes, s.unreachable, pods.objects, deleted)
	s.unreachable = f.unreachable
	s.unnamed = f.addPods(pods.objects, deleted)
	if s.skipped = f.addSkippedPods(skipped); len(s.unnamed)+len(s.skipped) > 0 { // A restart would lose those.
		clear(cursor)
	}
	if f.Cursor = cursor; cilium.cursor != "" {
		cursor[s.ciliumNodes.name] = cilium.cursor
	}
	f.Rosters = rostersOf(outside.objects, s.entry)
	f.addServices(services.objects, outside)
	f.addPastServices(services, outside)
	f.addRoutes()
	f.Reserved, s.reserved = names.reserved, names.reserved
	f.ProbesIn = func(cluster string) []api.ExpectedProbe {
		return expectedProbes(slices.Concat(pods.skipped, pods.deleted, pods.objects), cluster, f.zones)
	}
	f.Probes, f.Pools = f.ProbesIn(s.cluster), s.pools(nodes.objects, cilium.objects, f.live)
	f.Unbounded, f.Unheard = !s.bounds(f.Holders), pods.unheard
	f.Holders = append(f.Holders, s.reservation())
	return f.Snapshot, nil
}

// takeControllers returns the controllers, and a time up to which none is missing. It adds theirs to a cursor.
func (s *Source) takeControllers(cursor ledger.Cursor) (map[types.UID]*controller, time.Time) {
	controllers, known := map[types.UID]*controller{}, time.Now()
	for _, m := range s.controllers {
		v := m.take()
		for _, c := range v.objects {
			controllers[c.uid] = c
		}
		known, cursor[m.name] = earliest(known, v.known), v.cursor
		for _, c := range v.deleted {
			s.deletedControllers[c] = time.Now()
		}
	}
	maps.DeleteFunc(s.deletedControllers, func(_ *controller, deleted time.Time) bool { return known.Sub(deleted) > keepDeleted })
	for c := range s.deletedControllers {
		controllers[c.uid] = c
	}
	return controllers, known
}

func earliest(first time.Time, others ...time.Time) time.Time {
	for _, t := range others {
		if t.Before(first) {
			first = t
		}
	}
	return first
}
