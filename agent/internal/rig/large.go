package rig

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
)

// The shape of a Large cluster. A Deployment has one Service, and keeps old ReplicaSets.
const (
	podsPerNode       = 30
	podsPerDeployment = 15
	setsPerDeployment = 5
)

// Large stands in for the API server of a cluster with more pods than a real one could be
// given in a test. It makes up each page as it is asked for. Its watches bring nothing,
// and its pods' version keeps rising, so the pods are listed again and again.
type Large struct {
	Pods int
	// Started is when every pod started.
	Started time.Time
}

// Start serves the cluster until the test ends, and returns the path of its kubeconfig.
func (l Large) Start(t *testing.T) string {
	server := httptest.NewServer(l)
	t.Cleanup(server.Close)
	return writeKubeconfig(t, &rest.Config{Host: server.URL})
}

// Pod returns the address and the service of a pod.
func (l Large) Pod(i int) (netip.Addr, string) {
	node, meta := i/podsPerNode, deploymentMeta("d", i/podsPerDeployment)
	return netip.AddrFrom4([4]byte{10, byte(128 + node>>8), byte(node), byte(2 + i%podsPerNode)}), meta.Namespace + "/" + meta.Name
}

func (l Large) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	resource, query := path.Base(r.URL.Path), r.URL.Query()
	if query.Has("watch") {
		seconds, _ := strconv.Atoi(query.Get("timeoutSeconds"))
		w.Header().Set("Content-Type", runtime.ContentTypeJSON)
		select {
		case <-time.After(time.Duration(seconds) * time.Second):
		case <-r.Context().Done():
		}
		return
	}
	deployments := l.Pods / podsPerDeployment
	total := map[string]int{
		"pods": l.Pods, "nodes": l.Pods / podsPerNode, "services": deployments, "deployments": deployments, "replicasets": deployments * setsPerDeployment,
	}[resource]
	from, _ := strconv.Atoi(query.Get("continue"))
	limit, _ := strconv.Atoi(query.Get("limit"))
	to, page := min(from+max(limit, 1), total), metav1.ListMeta{ResourceVersion: "1"}
	if to < total {
		page.Continue = strconv.Itoa(to)
	}
	var list runtime.Object
	switch resource {
	case "pods":
		page.ResourceVersion = strconv.FormatInt(time.Now().Unix(), 10)
		list = &corev1.PodList{ListMeta: page, Items: items(from, to, l.pod)}
	case "nodes":
		list = &corev1.NodeList{ListMeta: page, Items: items(from, to, l.node)}
	case "services":
		list = &corev1.ServiceList{ListMeta: page, Items: items(from, to, largeService)}
	case "ciliumnodes":
		http.Error(w, "no such resource", http.StatusNotFound)
		return
	case "endpointslices":
		writeJSON(w, map[string]any{"apiVersion": "discovery.k8s.io/v1", "kind": "EndpointSliceList", "metadata": page})
		return
	default:
		writeJSON(w, metav1.PartialObjectMetadataList{
			TypeMeta: metav1.TypeMeta{APIVersion: "meta.k8s.io/v1", Kind: "PartialObjectMetadataList"}, ListMeta: page,
			Items: items(from, to, func(i int) metav1.PartialObjectMetadata { return largeController(resource, i) }),
		})
		return
	}
	w.Header().Set("Content-Type", runtime.ContentTypeProtobuf)
	_ = scheme.Codecs.EncoderForVersion(protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), corev1.SchemeGroupVersion).Encode(list, w)
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", runtime.ContentTypeJSON)
	_ = json.NewEncoder(w).Encode(body)
}

func items[T any](from, to int, item func(int) T) []T {
	list := make([]T, 0, to-from)
	for i := from; i < to; i++ {
		list = append(list, item(i))
	}
	return list
}

func largeUID(kind string, i int) types.UID {
	return types.UID(fmt.Sprintf("%07d-%s-%026d", i, kind, 0))
}

func deploymentMeta(kind string, i int) metav1.ObjectMeta {
	return metav1.ObjectMeta{Namespace: fmt.Sprint("team-", i%400), Name: fmt.Sprint("application-", i), UID: largeUID(kind, i)}
}

func ownerOf(kind string, owner metav1.ObjectMeta) []metav1.OwnerReference {
	return []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: kind, Name: owner.Name, UID: owner.UID, Controller: new(true)}}
}

func largeController(resource string, i int) metav1.PartialObjectMetadata {
	if resource == "deployments" {
		return metav1.PartialObjectMetadata{ObjectMeta: deploymentMeta("d", i)}
	}
	owner := deploymentMeta("d", i/setsPerDeployment)
	return metav1.PartialObjectMetadata{ObjectMeta: metav1.ObjectMeta{
		Namespace: owner.Namespace, Name: fmt.Sprintf("%s-%010d", owner.Name, i), UID: largeUID("r", i), OwnerReferences: ownerOf("Deployment", owner),
	}}
}

func largeService(i int) corev1.Service {
	meta := deploymentMeta("s", i)
	return corev1.Service{ObjectMeta: meta, Spec: corev1.ServiceSpec{
		Selector: map[string]string{"app.kubernetes.io/name": meta.Name}, ClusterIPs: []string{fmt.Sprintf("10.96.%d.%d", i>>8, i&255)},
	}}
}

func (l Large) node(i int) corev1.Node {
	first, _ := l.Pod(i * podsPerNode)
	return corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: nodeName(i), UID: largeUID("n", i)},
		Spec:       corev1.NodeSpec{PodCIDRs: []string{netip.PrefixFrom(first, 24).Masked().String()}},
		Status:     corev1.NodeStatus{Addresses: []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: fmt.Sprintf("172.16.%d.%d", i>>8, i&255)}}},
	}
}

func nodeName(i int) string {
	return fmt.Sprintf("ip-172-16-%d-%d.eu-west-1.compute.internal", i>>8, i&255)
}

// bulk makes a pod as large as real ones are, with their managed fields and environment.
var bulk = map[string]string{"bulk": strings.Repeat("x", 6000)}

func (l Large) pod(i int) corev1.Pod {
	address, _ := l.Pod(i)
	app := deploymentMeta("d", i/podsPerDeployment).Name
	set := largeController("replicasets", i/podsPerDeployment*setsPerDeployment).ObjectMeta
	return corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{
			Namespace: set.Namespace, Name: fmt.Sprintf("%s-%05d", set.Name, i%podsPerDeployment), UID: largeUID("p", i),
			ManagedFields:   []metav1.ManagedFieldsEntry{{Manager: "kube-controller-manager"}},
			OwnerReferences: ownerOf("ReplicaSet", set), Annotations: bulk, Labels: map[string]string{
				"app.kubernetes.io/name": app, "app.kubernetes.io/instance": app, "app.kubernetes.io/version": "1.2.3",
				"app.kubernetes.io/managed-by": "Helm", "pod-template-hash": set.Name[len(app)+1:], "team": set.Namespace,
			},
		},
		Spec: corev1.PodSpec{NodeName: nodeName(i / podsPerNode), RestartPolicy: corev1.RestartPolicyAlways, Containers: []corev1.Container{{Name: "main"}}},
		Status: corev1.PodStatus{
			Phase: corev1.PodRunning, PodIPs: []corev1.PodIP{{IP: address.String()}},
			Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}},
			ContainerStatuses: []corev1.ContainerStatus{{
				Name: "main", State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(l.Started)}},
			}},
		},
	}
}
