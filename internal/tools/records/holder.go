package records

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// A holderKind is what Hubble says that an address is. An earlier kind is surer.
type holderKind uint8

const (
	podHolder holderKind = iota
	serviceHolder
	// borrower is a pod's identity on an address that is not its own. That is how
	// Cilium's layer 7 proxy calls from a node, and those calls are not the node's.
	borrower
	nodeHolder
	// controlPlaneHolder is a node that runs the API server, and whose name the event does not give.
	controlPlaneHolder
	// apiServerHolder is an API server outside the cluster, as a cloud runs it.
	apiServerHolder
	dnsHolder
	noHolder
)

// A holder is what an event names at one of its addresses.
type holder struct {
	holderID
	service serviceName
	cluster string // If Hubble names it.
	// labels is a hash of a pod's labels, or 0 if it has none.
	labels uint64
	// servesAPI says that it is a control-plane node, and was seen at apiServerPort.
	servesAPI bool
}

type holderID struct {
	kind     holderKind
	workload string
	// uid tells apart pods that had one name in turn, as a StatefulSet's do. It may be empty.
	uid string
}

// A serviceName has a rank, and the lowest that any event gives a holder is used.
type serviceName struct {
	rank int
	name string
}

// byWorkload is the rank of a name that needs no guessing.
const byWorkload = 0

func named(kind holderKind, workload, service, cluster string) holder {
	return holder{holderID{kind: kind, workload: workload}, serviceName{byWorkload, service}, cluster, 0, false}
}

func inNamespace(namespace, name string) string {
	if namespace == "" {
		return name
	}
	return namespace + "/" + name
}

// holder names one end of an event, given its port, the Service and the DNS names that Hubble
// found for it, the node that reported it, and the other end.
func (e *hubbleEndpoint) holder(port hubblePort, service hubbleService, dnsNames []string, node string, peer *hubbleEndpoint) holder {
	ownCluster, node := path.Split(node) // A cluster's name may come first.
	ownCluster = strings.TrimSuffix(ownCluster, "/")
	controlPlane := e.hasLabel("reserved:kube-apiserver")
	machine := func(kind holderKind, name string) holder {
		h := named(kind, kubename.Node(name), kubename.Node(name), ownCluster)
		h.servesAPI = controlPlane && port == apiServerPort
		return h
	}
	switch onHost := e.hasLabel("reserved:host"); {
	case e.Pod != "":
		service := e.podService()
		service.name = inNamespace(e.Namespace, service.name)
		return holder{holderID{podHolder, inNamespace(e.Namespace, e.Pod), e.PodUID}, service, e.cluster(), e.labelsHash(), false}
	case onHost && node != "":
		return machine(nodeHolder, node)
	case controlPlane && (onHost || e.hasLabel("reserved:remote-node")):
		return machine(controlPlaneHolder, "") // Its address will name it.
	case controlPlane:
		return named(apiServerHolder, apiServer, apiServer, ownCluster)
	case onHost || e.hasLabel("reserved:remote-node"):
		// A Service here is a node port, and the address is still the node's.
	case service.Name != "":
		name := inNamespace(service.Namespace, service.Name)
		return named(serviceHolder, name+".svc", name, cmp.Or(ownCluster, peer.cluster()))
	case e.identity().Borrowed:
		return holder{holderID: holderID{kind: borrower}}
	case len(dnsNames) > 0:
		// Of several names, nothing shows which was called.
		name := strings.Join(slices.Compact(slices.Sorted(slices.Values(dnsNames))), "+")
		if api.CheckName("name", name) == nil {
			return named(dnsHolder, name, name, "")
		}
	}
	return holder{holderID: holderID{kind: noHolder}}
}

func (e *hubbleEndpoint) cluster() string {
	return cmp.Or(e.Cluster, e.label("k8s:io.cilium.k8s.policy.cluster="))
}

func (e *hubbleEndpoint) labelsHash() (sum uint64) {
	for _, label := range e.Labels {
		sum += xxhash.Sum64String(label)
	}
	return sum
}

// label returns the value of the label that starts with key, or "".
func (e *hubbleEndpoint) label(key string) string {
	for _, label := range e.Labels {
		if value, ok := strings.CutPrefix(label, key); ok {
			return value
		}
	}
	return ""
}

var serviceLabels = []string{"k8s:app.kubernetes.io/name=", "k8s:app=", "k8s:k8s-app="}

// podService names a pod's service after its workload, a label, or else the pod itself.
func (e *hubbleEndpoint) podService() serviceName {
	// A ReplicaSet's name changes with each rollout.
	if len(e.Workloads) > 0 && e.Workloads[0].Name != "" && e.Workloads[0].Kind != "ReplicaSet" {
		return serviceName{byWorkload, kubename.Program(e.Workloads[0].Kind, e.Workloads[0].Name)}
	}
	for i, key := range serviceLabels {
		if name := e.label(key); name != "" {
			return serviceName{1 + i, name}
		}
	}
	return serviceName{1 + len(serviceLabels), e.Pod}
}

// Kubernetes draws the parts that it adds to a name from these characters.
const generated = `[bcdfghjklmnpqrstvwxz2456789]`

// generatedNames match a pod's name. The first group is what it shares with the other
// pods of its controller, and the second is the workload's name.
var generatedNames = []*regexp.Regexp{
	// An Argo CronWorkflow adds a Unix second, and its Workflow a step's name and a hash.
	regexp.MustCompile(`^((.+)-\d{10})(?:-.+)?-\d{6,10}$`),
	// A Deployment adds a template's hash, and a CronJob a count of minutes and, if it is Indexed, an index.
	regexp.MustCompile(`^((.+?)-(?:[456789bcdf]{6,10}|\d{8,10}(?:-\d{1,5})?|` + generated + `{8,10}))-[a-z0-9]{5}$`),
	// A DaemonSet or a Job adds only the random part, and a StatefulSet a number.
	regexp.MustCompile(`^((.+))-(?:` + generated + `{5}|\d+)$`),
}

// These match a name whose start was cut to fit the random part within 63 bytes. If some of the
// template's hash is left, the workload's name is whole. Otherwise several workloads may share what is left.
var (
	cutHash = regexp.MustCompile(`^((.+?)-[456789bcdf]{4,10})` + generated + `{5}$`)
	cutName = regexp.MustCompile(`^(.+)()` + generated + `{5}$`)
)

// parsePodName splits NAMESPACE/POD if a controller made the name. Both results keep the namespace.
// Workload is empty if it may have been cut.
func parsePodName(pod string) (siblings, workload string, ok bool) {
	const maxNameBytes = 63
	patterns := generatedNames
	if len(pod)-strings.IndexByte(pod, '/')-1 == maxNameBytes {
		patterns = []*regexp.Regexp{generatedNames[0], generatedNames[1], cutHash, cutName}
	}
	for _, pattern := range patterns {
		if m := pattern.FindStringSubmatch(pod); m != nil {
			return m[1], m[2], true
		}
	}
	return "", "", false
}
