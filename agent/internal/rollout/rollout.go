// Package rollout replaces the pods that are older than their StatefulSet, whose strategy is OnDelete.
//
// It only evicts, so the disruption budget decides when a ready pod may go, as it does for a drain.
// It keeps no state, so several may run at once, and any may stop at any time.
package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	appsclient "k8s.io/client-go/kubernetes/typed/apps/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/internal/base/wait"
)

// interval is the time between two looks at the StatefulSet.
const interval = 2 * time.Second

var errBudget = errors.New("the cluster can't spare a node yet; leasemap status says what is wrong")

// A Roller follows one StatefulSet.
type Roller struct {
	name string
	sets appsclient.StatefulSetInterface
	pods coreclient.PodInterface
}

// New returns the Roller of a StatefulSet.
func New(account *rest.Config, namespace, name string) (*Roller, error) {
	apps, err := appsclient.NewForConfig(account)
	if err != nil {
		return nil, err
	}
	core, err := coreclient.NewForConfig(account)
	if err != nil {
		return nil, err
	}
	return &Roller{name, apps.StatefulSets(namespace), core.Pods(namespace)}, nil
}

// Run replaces outdated pods until ctx ends. It logs each change of what it does or waits for.
func (r *Roller) Run(ctx context.Context, log *slog.Logger) {
	for said := ""; wait.For(ctx, interval); {
		state, err := r.step(ctx)
		if err != nil {
			state = "waiting: " + err.Error()
		}
		if state != said {
			log.Info("rollout", "state", state)
			said = state
		}
	}
}

// step evicts at most one pod, and says what it did.
func (r *Roller) step(ctx context.Context) (string, error) {
	set, err := r.sets.Get(ctx, r.name, metav1.GetOptions{})
	if err != nil {
		return "", err
	}
	pods, err := r.pods.List(ctx, metav1.ListOptions{LabelSelector: metav1.FormatLabelSelector(set.Spec.Selector)})
	if err != nil {
		return "", err
	}
	pod, err := next(set, pods.Items)
	if pod == nil {
		return "every node is ready, at the revision " + set.Status.UpdateRevision, err
	}
	// The UID spares a successor of the same name.
	err = r.pods.EvictV1(ctx, &policyv1.Eviction{
		ObjectMeta: metav1.ObjectMeta{Name: pod.Name}, DeleteOptions: metav1.NewPreconditionDeleteOptions(string(pod.UID)),
	})
	if apierrors.IsTooManyRequests(err) {
		err = errBudget
	}
	return "replacing " + pod.Name, err
}

// next returns the pod to evict, or why the rollout waits, or neither once the rollout is done.
//
// The budget lets any pod go that is not ready, so a fix reaches a cluster that is down. But a revision
// that can't start must cost only one node. So no pod goes until all that were replaced have started.
func next(set *appsv1.StatefulSet, pods []corev1.Pod) (*corev1.Pod, error) {
	if set.Status.ObservedGeneration != set.Generation || len(pods) != int(*set.Spec.Replicas) {
		return nil, errors.New("the StatefulSet's controller has yet to act")
	}
	// Every Roller picks the same pod, so two that act at once evict only one.
	slices.SortFunc(pods, func(a, b corev1.Pod) int { return cmp.Compare(a.Name, b.Name) })
	var (
		ready, unready *corev1.Pod
		unfinished     error
	)
	for _, pod := range pods {
		outdated := pod.Labels[appsv1.StatefulSetRevisionLabel] != set.Status.UpdateRevision
		switch {
		case pod.DeletionTimestamp != nil:
			return nil, fmt.Errorf("%s is stopping", pod.Name)
		case outdated && isReady(pod):
			ready = &pod
		case outdated:
			unready = &pod
		case !hasStarted(pod):
			return nil, fmt.Errorf("%s has not started", pod.Name)
		case !isReady(pod):
			unfinished = fmt.Errorf("%s is not ready", pod.Name)
		}
	}
	if unready == nil && unfinished != nil {
		return nil, unfinished
	}
	return cmp.Or(unready, ready), nil
}

func isReady(pod corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool {
		return c.Type == corev1.PodReady && c.Status == corev1.ConditionTrue
	})
}

// hasStarted reports whether all of a pod's containers run, and have passed their startup probes.
func hasStarted(pod corev1.Pod) bool {
	containers := pod.Status.ContainerStatuses
	return len(containers) > 0 && !slices.ContainsFunc(containers, func(c corev1.ContainerStatus) bool { return c.Started == nil || !*c.Started })
}
