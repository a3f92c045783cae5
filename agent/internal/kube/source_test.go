package kube

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	authorizationv1 "k8s.io/api/authorization/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

const nobody = api.Unattributed

// TestAgainstAPIServer runs each incident in its own namespace, with its own addresses.
func TestAgainstAPIServer(t *testing.T) {
	k := rig.StartKubernetes(t)
	var incidents sync.WaitGroup // They mostly wait, so they need not take turns on the cores.
	for name, incident := range map[string]func(*scene){
		"pod belongs to its top controller or label": topController,
		"reused name is a new workload":              reusedName,
		"running pod changes address":                changedAddress,
		"only the seconds of a run are claimed":      sureTime,
		"finished pod keeps its address on show":     finishedPod,
		"terminating pod still holds its address":    terminatingPod,
		"pod on a dead node loses its address":       stalePod,
		"node has the host network lease":            hostNetwork,
		"cluster address goes to what is behind it":  clusterAddress,
		"service and node port name their backends":  virtualIPs,
		"annotations mark a gateway":                 gateway,
		"broken watch states no progress":            brokenWatch,
		"silent watch states no progress":            silentWatch,
		"restart releases what vanished":             restart,
		"quiet watch makes progress without lists":   quietWatch,
		"account can only list and watch":            leastPrivilege,
		"programs of one owner or name stay apart":   programsApart,
		"rollouts and workers stay together":         rolloutsTogether,
		"job deleted with its pod keeps its name":    deletedJob,
		"exit is reported after the next tenant":     lateExit,
		"pod restarts at another address":            newAddress,
		"container restarts by its own policy":       ownRestartPolicy,
		"pod and service have other addresses":       otherAddresses,
		"node calls from its bridge or tunnel":       nodeAddresses,
		"service has no ready pods":                  readiness,
		"pods end with no dated exit":                undatedEnds,
		"old evicted pods are deleted":               evictedPods,
		"pod is first seen after a restart":          firstSeenRestarted,
		"first list has pods at node addresses":      firstList,
		"two live pods have one address":             twinPods,
		"pod outlives its unreachable node":          unreachableNode,
		"machine migrates with its address":          migration,
		"new node has the address of a dead one":     nodeReuse,
		"node reports during a restart":              heartbeatInAStop,
	} {
		incidents.Go(func() {
			t.Run(name, func(t *testing.T) { incident(newScene(t, k, strings.ReplaceAll(name, " ", "-"))) })
		})
	}
	incidents.Wait()
}

func ownedBy(name, apiVersion, kind string, owner metav1.Object) metav1.ObjectMeta {
	return metav1.ObjectMeta{Name: name, OwnerReferences: []metav1.OwnerReference{
		{APIVersion: apiVersion, Kind: kind, Name: owner.GetName(), UID: owner.GetUID(), Controller: new(true)},
	}}
}

func topController(s *scene) {
	ctx, create, selector := s.Context(), metav1.CreateOptions{}, &metav1.LabelSelector{MatchLabels: template.Labels}
	deployment, err := s.k.AppsV1().Deployments(s.namespace).Create(ctx,
		&appsv1.Deployment{ObjectMeta: named("cart"), Spec: appsv1.DeploymentSpec{Selector: selector, Template: template}}, create)
	rig.Check(s.T, err)
	set, err := s.k.AppsV1().ReplicaSets(s.namespace).Create(ctx, &appsv1.ReplicaSet{
		ObjectMeta: ownedBy("cart-7f9c", "apps/v1", "Deployment", deployment), Spec: appsv1.ReplicaSetSpec{Selector: selector, Template: template},
	}, create)
	rig.Check(s.T, err)
	once := batchv1.JobSpec{Template: template}
	once.Template.Spec.RestartPolicy = corev1.RestartPolicyNever
	job, err := s.k.BatchV1().Jobs(s.namespace).Create(ctx, &batchv1.Job{
		ObjectMeta: ownedBy("train-2901", "example.com/v1", "Pipeline", &metav1.ObjectMeta{Name: "train", UID: "custom"}), Spec: once,
	}, create)
	rig.Check(s.T, err)

	cart := s.run(ownedBy("cart-7f9c-x", "apps/v1", "ReplicaSet", set), ago(3), "10.1.0.1", "fd00:1::1")
	s.run(ownedBy("train-2901-x", "batch/v1", "Job", job), ago(3), "10.1.0.2")
	labelled := ownedBy("cart-7f9c-y", "apps/v1", "ReplicaSet", set)
	labelled.Labels = map[string]string{"team.example/service": "basket"}
	s.run(labelled, ago(3), "10.1.0.3")
	s.run(ownedBy("etcd-worker", "v1", "Node", &metav1.ObjectMeta{Name: "worker", UID: "node"}), ago(3), "10.1.0.4")
	s.catchUp()
	for address, service := range map[string]string{"10.1.0.1": "cart", "fd00:1::1": "cart", "10.1.0.2": "train", "10.1.0.3": "basket", "10.1.0.4": "etcd-worker"} {
		s.want(address, time.Now(), service)
	}
	if got := s.Owner("10.1.0.1", time.Now()); got.Workload != string(cart.UID) || got.Name != cart.Name || got.Node != "worker" || got.Yields != "" {
		s.Errorf("the lease is %+v, want the pod's UID, name and node, until it is released", got)
	}

	// A deletion takes the ReplicaSet before its pods.
	rig.Check(s.T, s.k.AppsV1().ReplicaSets(s.namespace).Delete(ctx, set.Name, metav1.DeleteOptions{}))
	s.catchUp()
	s.want("10.1.0.1", time.Now(), "cart")
	if wrong := s.Sent(func(c api.Claim) bool { return strings.HasSuffix(c.Service, "/cart-7f9c") }); len(wrong) > 0 {
		s.Errorf("a ReplicaSet was taken for a service: %v", wrong)
	}
}

func reusedName(s *scene) {
	started := ago(20)
	first := s.run(named("db-0"), started, "10.2.0.1")
	s.catchUp()
	s.remove("db-0", 0)
	second := s.run(named("db-0"), time.Now(), "10.2.0.2")
	s.catchUp()
	s.want("10.2.0.1", time.Now(), nobody)
	if s.Owner("10.2.0.1", started.Add(time.Second)).Workload != string(first.UID) || s.Owner("10.2.0.2", time.Now()).Workload != string(second.UID) {
		s.Error("the two pods named db-0 were mixed up")
	}
}

func changedAddress(s *scene) {
	started := ago(60)
	p := s.run(named("cart"), started, "10.3.0.1")
	s.catchUp()
	moved := time.Now()
	s.report(p, running(started, "10.3.0.2"))
	s.catchUp()
	s.want("10.3.0.1", started.Add(time.Second), "cart")
	s.want("10.3.0.1", moved, nobody)
	s.want("10.3.0.2", moved, nobody)
	s.want("10.3.0.2", time.Now(), "cart")
}

func sureTime(s *scene) {
	second := ago(4)
	started, finished := second.Add(900*time.Millisecond), second.Add(3900*time.Millisecond)
	// It starts, ends and is deleted between two looks.
	p := s.create(named("batch"), corev1.PodSpec{RestartPolicy: corev1.RestartPolicyNever})
	s.report(p, exited(corev1.PodSucceeded, started, finished, "10.4.0.1"))
	s.remove("batch", 0)

	crashing, seen := running(started, "10.4.0.2"), time.Now()
	crashing.StartTime, crashing.ContainerStatuses[0].RestartCount = new(metav1.NewTime(seen)), 5 // Its earlier runs came after the job.
	crashing.ContainerStatuses[0].State = corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{Reason: "CrashLoopBackOff"}}
	s.report(s.create(named("crashing"), corev1.PodSpec{}), crashing)
	s.catchUp()
	s.want("10.4.0.1", second.Add(-1), nobody) // Though the pod's startTime is long before.
	s.want("10.4.0.1", started, "batch")
	s.want("10.4.0.1", finished, "batch")
	s.want("10.4.0.1", second.Add(4*time.Second), nobody)
	s.want("10.4.0.2", seen, nobody)
	s.want("10.4.0.2", time.Now(), "crashing")
}

func finishedPod(s *scene) {
	started := ago(60)
	job := s.report(s.create(named("job"), corev1.PodSpec{RestartPolicy: corev1.RestartPolicyNever}), running(started, "10.5.0.1"))
	s.catchUp()
	finished := ago(3)
	job = s.report(job, exited(corev1.PodSucceeded, started, finished)) // Some kubelets drop the address for a moment.
	s.run(named("search"), finished.Add(2*time.Second), "10.5.0.1")
	s.report(job, exited(corev1.PodSucceeded, started, finished, "10.5.0.1"))
	s.catchUp()
	s.want("10.5.0.1", finished.Add(-1), "job")
	s.want("10.5.0.1", finished.Add(time.Second), nobody)
	s.want("10.5.0.1", finished.Add(2*time.Second), "search")
	s.remove("job", 0)
	s.catchUp()
	s.want("10.5.0.1", time.Now(), "search")
}

func terminatingPod(s *scene) {
	started := ago(60)
	p := s.run(named("cart"), started, "10.6.0.1")
	s.remove("cart", 300)
	s.catchUp()
	s.want("10.6.0.1", time.Now(), "cart")
	finished := ago(0)
	s.report(p, exited(corev1.PodRunning, started, finished, "10.6.0.1"))
	s.catchUp()
	s.want("10.6.0.1", finished.Add(-1), "cart")
	s.want("10.6.0.1", finished.Add(time.Second), nobody) // Minutes before its deletionTimestamp.
}

func stalePod(s *scene) {
	s.run(named("stale"), ago(60), "10.7.0.1")
	s.catchUp()
	started := ago(1)
	s.run(named("search"), started, "10.7.0.1")
	s.catchUp()
	s.want("10.7.0.1", started, nobody)
	s.want("10.7.0.1", started.Add(time.Second), "search")
	s.remove("search", 0)
	s.catchUp()
	s.want("10.7.0.1", time.Now(), nobody)
}

func hostNetwork(s *scene) {
	_, err := s.k.CoreV1().Nodes().Create(s.Context(), &corev1.Node{ObjectMeta: named("worker"), Status: corev1.NodeStatus{Addresses: []corev1.NodeAddress{
		{Type: corev1.NodeInternalIP, Address: "10.8.0.1"}, {Type: corev1.NodeExternalIP, Address: "192.0.2.8"}, {Type: corev1.NodeHostName, Address: "worker"},
	}}}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	p := s.report(s.create(named("exporter"), corev1.PodSpec{HostNetwork: true}), running(time.Now(), "10.8.0.1"))
	s.catchUp()
	s.want("10.8.0.1", time.Now(), "node:worker")
	s.want("192.0.2.8", time.Now(), "node:worker")
	if claims := s.Sent(func(c api.Claim) bool { return c.Workload == string(p.UID) }); len(claims) > 0 {
		s.Errorf("a host-network pod got %v", claims)
	}
}

func clusterAddress(s *scene) {
	expose := func(name, address string, selector map[string]string) {
		_, err := s.k.CoreV1().Services(s.namespace).Create(s.Context(), &corev1.Service{
			ObjectMeta: named(name), Spec: corev1.ServiceSpec{ClusterIP: address, Selector: selector, Ports: []corev1.ServicePort{{Port: 80}}},
		}, metav1.CreateOptions{})
		rig.Check(s.T, err)
	}
	s.run(metav1.ObjectMeta{Name: "checkout", Labels: map[string]string{"app": "pay", "track": "stable"}}, ago(9), "10.9.0.1")
	s.run(metav1.ObjectMeta{Name: "canary", Labels: map[string]string{"app": "pay", "track": "canary"}}, ago(9), "10.9.0.2")
	expose("stable", "10.96.9.1", map[string]string{"app": "pay", "track": "stable"})
	expose("checkout", "10.96.9.2", map[string]string{"app": "pay"})
	expose("external", "10.96.9.3", nil)
	expose("headless", "None", map[string]string{"app": "pay"})
	s.catchUp()
	s.want("10.96.9.1", time.Now(), "checkout")
	s.want("10.96.9.2", time.Now(), "checkout.svc")
	s.want("10.96.9.3", time.Now(), "external.svc")

	s.remove("checkout", 0)
	s.catchUp()
	s.want("10.96.9.1", time.Now(), "checkout") // Its callers still show while it has no pods.
	s.want("10.96.9.2", time.Now(), "canary")
}

func virtualIPs(s *scene) {
	s.run(metav1.ObjectMeta{Name: "blue", Labels: map[string]string{"app": "pay"}}, ago(9), "10.9.1.1")
	s.run(metav1.ObjectMeta{Name: "green", Labels: map[string]string{"app": "pay"}}, ago(9), "10.9.1.2")
	_, err := s.k.CoreV1().Services(s.namespace).Create(s.Context(), &corev1.Service{ObjectMeta: named("pay"), Spec: corev1.ServiceSpec{
		Type: corev1.ServiceTypeNodePort, ClusterIP: "10.96.9.9", Selector: map[string]string{"app": "pay"}, Ports: []corev1.ServicePort{{Port: 80, NodePort: 30080}},
	}}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	want := func(virtualIP string, port uint16, backends ...string) {
		s.Helper()
		var got []string
		for _, c := range s.Routes(virtualIP, port, time.Now()) {
			got = append(got, strings.TrimPrefix(c.Backend, s.namespace+"/"))
		}
		if slices.Sort(got); !slices.Equal(got, backends) {
			s.Errorf("%s:%d is in front of %q, want %q", virtualIP, port, got, backends)
		}
	}
	s.catchUp()
	want(s.namespace+"/pay.svc", 80, "blue", "green")
	want("node:*", 30080, "blue", "green")

	s.remove("blue", 0)
	s.catchUp()
	s.remove("green", 0)
	s.catchUp()
	want(s.namespace+"/pay.svc", 80) // Its address is now green's own.
	want("node:*", 30080, "green")
}

func gateway(s *scene) {
	edge := func(name, routes string) metav1.ObjectMeta {
		return metav1.ObjectMeta{
			Name: name, Labels: map[string]string{"team.example/service": "edge"},
			Annotations: map[string]string{roleAnnotation: "gateway", routesAnnotation: routes},
		}
	}
	wantRoute := func(port uint16, backend string, backendPort uint16) {
		s.Helper()
		if got := s.Route(s.namespace+"/edge", port, time.Now()); got.Backend != backend || got.BackendPort != backendPort {
			s.Errorf("port %d goes to %q port %d, want %q port %d", port, got.Backend, got.BackendPort, backend, backendPort)
		}
	}
	s.run(edge("old", "8443=checkout:8080; 9000=other/search,"), ago(9), "10.10.0.1")
	s.catchUp()
	if role := s.Owner("10.10.0.1", time.Now()).Role; role != api.RoleGateway {
		s.Errorf("the role is %q", role)
	}
	wantRoute(8443, s.namespace+"/checkout", 8080)
	wantRoute(9000, "other/search", 0)

	s.run(edge("new", "8443=payments:8080, 9000=other/search"), ago(0), "10.10.0.2")
	s.catchUp()
	wantRoute(8443, "", 0) // During the rollout, either may take a call.
	wantRoute(9000, "other/search", 0)
	s.remove("old", 0)
	s.catchUp()
	wantRoute(8443, s.namespace+"/payments", 8080)
	s.run(edge("typo", "8443->payments"), ago(0), "10.10.0.3")
	s.catchUp()
	wantRoute(8443, "", 0)
}

// handOverUnseen moves an address from cart to search while the source is blind.
func (s *scene) handOverUnseen(address string, blind, recoverSight func()) {
	s.Helper()
	s.run(named("cart"), ago(60), address)
	s.catchUp()
	lastSeen := s.Progress().Add(delay)
	blind()
	s.remove("cart", 0)
	gone := time.Now()
	time.Sleep(2 * watchSeconds * time.Second) // Time in which a wrong source would state progress.
	started := ago(0)
	s.run(metav1.ObjectMeta{Name: "search", Labels: map[string]string{"team.example/service": "search"}}, started, address)
	if known := s.Progress().Add(delay); known.After(gone) {
		s.Errorf("the source went blind at %v, but knows up to %v", gone, known)
	}
	recoverSight()
	s.catchUp()
	s.want(address, lastSeen.Add(-1), "cart")
	s.want(address, gone, nobody)
	s.want(address, started, nobody)
	s.want(address, started.Add(time.Second), "search")
}

func brokenWatch(s *scene) {
	s.handOverUnseen("10.11.0.1", func() { s.network.cut.Store(true) }, func() {
		s.network.forgetful.Store(true)
		s.network.cut.Store(false)
	})
	if s.network.podLists.Load() < 2 {
		s.Error("the pods were not listed again")
	}
}

// silentWatch never heals, so the source must notice by itself and list again.
func silentWatch(s *scene) {
	s.handOverUnseen("10.12.0.1", func() {
		s.network.slow.Store(true) // Or the new list might come before progress is checked.
		s.network.deaf.Store(true)
	}, func() { s.network.slow.Store(false) })
}

func restart(s *scene) { s.handOverUnseen("10.13.0.1", s.stop, s.start) }

func quietWatch(s *scene) {
	for range 3 {
		s.catchUp()
	}
	if lists := s.network.podLists.Load(); lists != 1 {
		s.Errorf("the pods were listed %d times", lists)
	}
}

func leastPrivilege(s *scene) {
	review, err := kubernetes.NewForConfigOrDie(s.k.Agent).AuthorizationV1().SelfSubjectRulesReviews().Create(s.Context(),
		&authorizationv1.SelfSubjectRulesReview{Spec: authorizationv1.SelfSubjectRulesReviewSpec{Namespace: "leasemap"}}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	granted := 0
	for _, rule := range review.Status.ResourceRules {
		if strings.HasPrefix(rule.Resources[0], "selfsubject") { // Every account has these.
			continue
		}
		if granted += len(rule.Resources); strings.Join(rule.Verbs, " ") != "list watch" {
			s.Errorf("the account may %v %v", rule.Verbs, rule.Resources)
		}
	}
	if followed := 5 + len(controllerKinds); granted != followed {
		s.Errorf("the account may read %d resources, and the source follows %d", granted, followed)
	}
}

// heartbeatInAStop has a kubelet write its status, which dates the addresses in it too.
func heartbeatInAStop(s *scene) {
	const address = "10.8.77.1"
	meta := metav1.ObjectMeta{Name: "beating", Labels: map[string]string{"zone": "a"}} // An empty object gets no managedFields.
	_, err := s.k.CoreV1().Nodes().Create(s.Context(), &corev1.Node{ObjectMeta: meta}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	report := func(status string) {
		_, err := s.k.CoreV1().Nodes().Patch(s.Context(), "beating", types.MergePatchType, []byte(`{"status":{`+status+`}}`), metav1.PatchOptions{}, "status")
		rig.Check(s.T, err)
	}
	report(`"addresses":[{"type":"InternalIP","address":"` + address + `"}]`)
	time.Sleep(2 * time.Second) // The record of that write is rounded to a second.
	s.catchUp()
	s.stop()
	stopped := time.Now()
	report(`"conditions":[{"type":"Ready","status":"True"}]`)
	s.start()
	s.catchUp()
	s.want(address, stopped, "node:beating")
}
