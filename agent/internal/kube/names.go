package kube

import (
	"cmp"
	"strings"
	"time"
	"unique"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// maxOwners bounds a chain of controllers, which the API allows to be a loop.
const maxOwners = 8

// keepReserved is the map's default retention.
const keepReserved = 30 * 24 * time.Hour

// MaxPrefixBytes bounds the prefix of service names. It leaves room for a namespace,
// a name and a kind.
const MaxPrefixBytes = 100

// controllerKinds are the controllers that are followed.
var controllerKinds = map[schema.GroupKind]struct {
	resource string
	// passing is for one rollout or run of something, which its own controller names.
	// The others are one program each, whatever made them.
	passing bool
}{
	{Group: "apps", Kind: "Deployment"}:  {"deployments", false},
	{Group: "apps", Kind: "StatefulSet"}: {"statefulsets", false},
	{Group: "apps", Kind: "DaemonSet"}:   {"daemonsets", false},
	{Group: "batch", Kind: "CronJob"}:    {"cronjobs", false},
	{Group: "apps", Kind: "ReplicaSet"}:  {"replicasets", true},
	{Group: "batch", Kind: "Job"}:        {"jobs", true},
	{Kind: "ReplicationController"}:      {"replicationcontrollers", true},
}

var podKind = schema.GroupKind{Kind: "Pod"}

// precedence decides which of the kinds that share a name keeps it bare: the least.
// Those that last come first. Kinds that are not listed are at 0.
var precedence = map[string]int{"Deployment": -3, "StatefulSet": -2, "DaemonSet": -1, "CronJob": 1, "Job": 2, "Pod": 3}

// A reference names a controller in its pod's namespace. Pods share one copy.
type reference struct {
	uid  types.UID
	kind schema.GroupKind
	name string
}

var noController unique.Handle[reference]

// controllerOf returns noController if nothing that could name o controls it.
func controllerOf(o metav1.Object) unique.Handle[reference] {
	owner := metav1.GetControllerOfNoCopy(o)
	if owner == nil {
		return noController
	}
	kind := schema.FromAPIVersionAndKind(owner.APIVersion, owner.Kind).GroupKind()
	// A node controls the mirror of a static pod. The API takes any text as an owner's name.
	if kind == (schema.GroupKind{Kind: "Node"}) || !fitsName(o.GetNamespace()+"/"+owner.Name+"."+strings.ToLower(owner.Kind)) {
		return noController
	}
	return unique.Make(reference{owner.UID, kind, kubename.Program(owner.Kind, owner.Name)})
}

// fitsName reports whether the cluster takes a service's name, with any prefix.
func fitsName(name string) bool {
	return len(name) <= api.MaxNameBytes-MaxPrefixBytes && api.CheckName("service", name) == nil
}

// A controller is what matters here of one of the controllerKinds.
type controller struct {
	uid types.UID
	program
	passing bool
	// made is true if it bears the mark of a controller that made it.
	made       bool
	controller unique.Handle[reference]
}

func reduceController(kind schema.GroupKind, o metav1.Object) *controller {
	made := o.GetLabels()["pod-template-hash"] != "" || o.GetLabels()["openshift.io/deployment-config.name"] != "" ||
		o.GetAnnotations()["batch.kubernetes.io/cronjob-scheduled-timestamp"] != "" || o.GetGenerateName() != ""
	return &controller{o.GetUID(), program{qualifiedName{o.GetNamespace(), o.GetName()}, kind.Kind}, controllerKinds[kind].passing, made, controllerOf(o)}
}

type qualifiedName struct{ namespace, name string }

// A program is the object that a service is named after. It has no kind if it is the
// value of a label.
type program struct {
	qualifiedName
	kind string
}

// A namer names the services of one snapshot. All programs are noted before any is named.
type namer struct {
	controllers map[types.UID]*controller
	// parents holds the pods that control others, or nil for one that is missing.
	parents map[types.UID]*pod
	// bare gives the kind that has each name with no suffix.
	bare  map[qualifiedName]string
	names map[program]string
	// reserved has the names that a kind which is not followed has kept from a CronJob, a Job or a pod, and when one of those last
	// wanted it. Nothing shows whether such a controller still exists while it has no pods, so it keeps the name.
	reserved map[string]hop.Time
	now      hop.Time
}

func newNamer(controllers map[types.UID]*controller, pods []*pod, reserved map[string]hop.Time, now hop.Time) namer {
	n := namer{controllers, map[types.UID]*pod{}, map[qualifiedName]string{}, map[program]string{}, map[string]hop.Time{}, now}
	for name, wanted := range reserved {
		if now < wanted.Add(keepReserved) {
			n.reserved[name] = wanted
		}
	}
	// A program keeps its name while it has no pods.
	for _, c := range controllers {
		if !c.passing {
			n.note(c.program)
		} else if n.expectParent(c.controller); c.controller != noController && isUnfollowed(c.controller.Value().kind) {
			n.note(program{qualifiedName{c.namespace, c.controller.Value().name}, c.controller.Value().kind.Kind})
		}
	}
	for _, p := range pods {
		n.expectParent(p.controller)
	}
	for _, p := range pods {
		if _, expected := n.parents[types.UID(p.Workload)]; expected {
			n.parents[types.UID(p.Workload)] = p
		}
	}
	for _, p := range pods {
		top, _, _ := n.programOf(p)
		n.note(top)
	}
	for _, c := range controllers { // One that has no pods yet must not get the name later.
		if _, taken := n.bare[c.qualifiedName]; taken && precedence[c.kind] > 0 && (!c.passing || c.controller == noController) {
			n.name(c.program)
		}
	}
	return n
}

func isUnfollowed(kind schema.GroupKind) bool {
	_, followed := controllerKinds[kind]
	return !followed && kind != podKind
}

func (n *namer) expectParent(controller unique.Handle[reference]) {
	if controller != noController && controller.Value().kind == podKind {
		n.parents[controller.Value().uid] = nil
	}
}

// programOf returns what p is a part of. It is not sure if a controller on the way is missing.
// It is an orphan if it has no controller, and seems to have been made by one.
func (n *namer) programOf(p *pod) (top program, sure, orphan bool) {
	if name := p.labelled.Value(); name != "" {
		return program{qualifiedName{p.namespace, name}, ""}, true, false
	}
	top, orphan = program{qualifiedName{p.namespace, p.Name}, podKind.Kind}, p.generated
	for next, steps := p.controller, 0; next != noController && steps < maxOwners; steps++ {
		owner := next.Value()
		top.name, top.kind = owner.name, owner.kind.Kind
		if c := n.controllers[owner.uid]; c != nil && c.passing {
			next, orphan = c.controller, c.made
		} else if parent := n.parents[owner.uid]; parent != nil {
			next, orphan = parent.controller, parent.generated
		} else {
			return top, owner.kind != podKind && !controllerKinds[owner.kind].passing, false
		}
	}
	return top, true, orphan
}

func (n *namer) note(p program) {
	kind, taken := n.bare[p.qualifiedName]
	if p.kind != "" && p.kind != kind && (!taken || cmp.Or(precedence[p.kind]-precedence[kind], cmp.Compare(p.kind, kind)) < 0) {
		n.bare[p.qualifiedName] = p.kind
	}
}

// name returns NAMESPACE/NAME, and .KIND after it if another kind has that name.
func (n *namer) name(p program) string {
	name, ok := n.names[p]
	if ok {
		return name
	}
	name = p.namespace + "/" + p.name
	_, reserved := n.reserved[name]
	if reserved = precedence[p.kind] > 0 && (reserved || precedence[n.bare[p.qualifiedName]] == 0); reserved {
		n.reserved[name] = n.now
	}
	if reserved || p.kind != "" && n.bare[p.qualifiedName] != p.kind {
		name += "." + strings.ToLower(p.kind)
	}
	n.names[p] = name
	return name
}
