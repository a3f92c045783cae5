package kube

import (
	"fmt"
	"strings"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// custom returns an object of a kind that the API server does not know.
func custom(name string) metav1.Object {
	return &metav1.ObjectMeta{Name: name, UID: types.UID("custom-" + name)}
}

// controller makes one of the controllerKinds, and returns the metadata for a pod of it.
func (s *scene) controller(kind string, meta metav1.ObjectMeta) (pod metav1.ObjectMeta) {
	s.Helper()
	ctx, create, selector := s.Context(), metav1.CreateOptions{}, &metav1.LabelSelector{MatchLabels: template.Labels}
	apiVersion, once := "apps/v1", batchv1.JobSpec{Template: template}
	once.Template.Spec.RestartPolicy = corev1.RestartPolicyNever
	var made metav1.Object
	var err error
	switch kind {
	case "Deployment":
		made, err = s.k.AppsV1().Deployments(s.namespace).Create(ctx, &appsv1.Deployment{ObjectMeta: meta, Spec: appsv1.DeploymentSpec{Selector: selector, Template: template}}, create)
	case "StatefulSet":
		made, err = s.k.AppsV1().StatefulSets(s.namespace).Create(ctx, &appsv1.StatefulSet{ObjectMeta: meta, Spec: appsv1.StatefulSetSpec{Selector: selector, Template: template}}, create)
	case "Job":
		apiVersion = "batch/v1"
		made, err = s.k.BatchV1().Jobs(s.namespace).Create(ctx, &batchv1.Job{ObjectMeta: meta, Spec: once}, create)
	case "ReplicationController":
		apiVersion = "v1"
		made, err = s.k.CoreV1().ReplicationControllers(s.namespace).Create(ctx,
			&corev1.ReplicationController{ObjectMeta: meta, Spec: corev1.ReplicationControllerSpec{Selector: template.Labels, Template: &template}}, create)
	}
	rig.Check(s.T, err)
	return ownedBy(meta.Name+"-"+strings.ToLower(kind), apiVersion, kind, made)
}

// wantNames runs pods at the addresses of a range, and checks their services.
func (s *scene) wantNames(prefix string, pods []metav1.ObjectMeta, services ...string) {
	s.Helper()
	for i, meta := range pods {
		s.run(meta, ago(3), fmt.Sprint(prefix, i+1))
	}
	s.catchUp()
	for i, service := range services {
		s.want(fmt.Sprint(prefix, i+1), time.Now(), service)
	}
}

func programsApart(s *scene) {
	s.controller("Deployment", named("idle"))
	pods := []metav1.ObjectMeta{
		s.controller("Deployment", ownedBy("cd-server", "example.com/v1", "Suite", custom("cd"))),
		s.controller("Deployment", ownedBy("cd-redis", "example.com/v1", "Suite", custom("cd"))),
		s.controller("Deployment", named("shop")),
		s.controller("StatefulSet", named("shop")),
		s.controller("Job", named("shop")),
		s.controller("StatefulSet", ownedBy("db", "example.com/v1", "Postgres", custom("db"))),
		s.controller("Job", ownedBy("db-backup-1", "example.com/v1", "Postgres", custom("db"))),
		named("idle"),
		ownedBy("odd", "example.com/v1", "Odd", custom("a\nb")),
	}
	s.wantNames("10.20.0.", pods, "cd-server", "cd-redis", "shop", "shop.statefulset", "shop.job", "db", "db.postgres", "idle.pod", "odd")
}

func rolloutsTogether(s *scene) {
	driver := s.run(ownedBy("etl-driver", "sparkoperator.k8s.io/v1beta2", "SparkApplication", custom("etl")), ago(3), "10.21.0.99")
	pods := []metav1.ObjectMeta{
		s.controller("ReplicationController", ownedBy("shop-7", "apps.openshift.io/v1", "DeploymentConfig", custom("shop"))),
		s.controller("ReplicationController", ownedBy("shop-8", "apps.openshift.io/v1", "DeploymentConfig", custom("shop"))),
		ownedBy("etl-exec-1", "v1", "Pod", driver),
	}
	s.wantNames("10.21.0.", pods, "shop", "shop", "etl")
	s.want("10.21.0.99", time.Now(), "etl")
	s.remove(driver.Name, 0)
	s.catchUp()
	s.want("10.21.0.3", time.Now(), "etl")
}

// deletedJob has a Job that goes as soon as it ends, before its pod was ever seen to run.
func deletedJob(s *scene) {
	meta := s.controller("Job", ownedBy("migrate-2901", "example.com/v1", "Migration", custom("migrate")))
	p, started := s.create(meta, corev1.PodSpec{RestartPolicy: corev1.RestartPolicyNever}), ago(2)
	background := metav1.DeleteOptions{PropagationPolicy: new(metav1.DeletePropagationBackground)}
	rig.Check(s.T, s.k.BatchV1().Jobs(s.namespace).Delete(s.Context(), "migrate-2901", background))
	s.report(p, exited(corev1.PodSucceeded, started, started, "10.22.0.1"))
	s.remove(p.Name, 0)
	s.catchUp()
	s.want("10.22.0.1", started.Add(500*time.Millisecond), "migrate")
}

func TestRunsOfACronWorkflowAreOneService(t *testing.T) {
	p := newPlay(t)
	for address, run := range map[string]string{one: "nightly-1799377200", two: "nightly-1799377260", "10.0.9.1": "backfill-2027"} {
		step := podOf(run, address, runs(0))
		step.Labels, step.OwnerReferences = nil, ownedBy("", "argoproj.io/v1alpha1", "Workflow", custom(run)).OwnerReferences
		p.put(step)
	}
	p.see(10)
	p.want(one, "nightly", 15)
	p.want(two, "nightly", 15)
	p.want("10.0.9.1", "backfill-2027", 15)
}

// controlled returns a pod with no labels, of a controller that the API server does not list.
func controlled(apiVersion, kind, owner string, p *corev1.Pod) *corev1.Pod {
	p.Labels, p.OwnerReferences = nil, ownedBy("", apiVersion, kind, custom(owner)).OwnerReferences
	return p
}

func TestPodThatIsOrphanedBeforeItHasAnAddressKeepsItsName(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p, orphan := newPlay(t), podOf("db-0", one, runs(20))
		orphan.Labels, orphan.GenerateName = nil, "db-"
		p.see(-100)
		p.see(10, controlled("apps/v1", "StatefulSet", "db", podOf("db-0", "")))
		if p.put(orphan); restarts {
			p.stop()
			p.start()
		}
		p.see(21)
		p.want(one, "db", 21)
	}
}

func TestRunDoesNotTakeTheNameOfACustomControllerThatHasNoPods(t *testing.T) {
	p := newPlay(t)
	p.see(10, controlled("argoproj.io/v1alpha1", "Rollout", "web", podOf("server", one, runs(0))), controlled("batch/v1", "CronJob", "web", podOf("first", two, runs(0))))
	p.remove("server")
	p.see(11)
	p.want(two, "web.cronjob", 10, 11)
	p.remove("first")
	p.see(12)
	p.stop()
	p.start()
	p.see(30, controlled("batch/v1", "CronJob", "web", podOf("second", three, runs(20))))
	p.want(three, "web.cronjob", 30)
}

func TestReplicaSetKeepsItsCustomControllersName(t *testing.T) {
	p, set := newPlay(t), ownedBy("web-7c9d8", "argoproj.io/v1alpha1", "Rollout", custom("web"))
	set.Namespace, set.UID = "ns", "set"
	p.followReplicaSets()
	p.see(10, &metav1.PartialObjectMetadata{ObjectMeta: set}, controlled("batch/v1", "CronJob", "web", podOf("run", two, runs(0))))
	p.want(two, "web.cronjob", 10)
}

func TestCronJobThatHasYetToRunLeavesACustomControllerItsName(t *testing.T) {
	p := newPlay(t)
	p.source.controllers[0].reduce = func(o runtime.Object) *controller {
		return reduceController(schema.GroupKind{Group: "batch", Kind: "CronJob"}, o.(metav1.Object))
	}
	p.see(10, &metav1.PartialObjectMetadata{ObjectMeta: metaOf("web")}, controlled("argoproj.io/v1alpha1", "Rollout", "web", podOf("server", one, runs(0))))
	p.remove("server")
	p.see(11)
	p.see(21, controlled("batch/v1", "CronJob", "web", podOf("run", two, runs(20))))
	p.want(two, "web.cronjob", 21)
}
