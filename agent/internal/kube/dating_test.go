package kube

import (
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/api"
)

const one, two, three = "10.0.0.1", "10.0.0.2", "10.0.0.3"

func TestAddressThatIsTakenAwayKeepsItsPast(t *testing.T) {
	p, db := newPlay(t), serviceOf("db", "10.96.0.1", "none")
	db.Spec.ExternalIPs, p.lag = []string{three}, 3e9
	p.see(10, db, podOf("cart", one, runs(0)))
	p.see(100, podOf("job", two, runs(99)))
	db.Spec.ExternalIPs = nil
	p.see(102, db, withoutSandbox(podOf("cart", one, runs(0))), withoutSandbox(podOf("job", two, ran(99, 101))))
	p.want(three, "db.svc", 96)
	p.want(one, "cart", 96)
	p.want(two, "job", 99, 101.5)
	for _, address := range []string{one, two, three} {
		p.want(address, nobody, 102)
	}
}

func TestRunsAfterARebootAreNotThePreviousTenants(t *testing.T) {
	p := newPlay(t)
	p.see(10, podOf("cart", one, runs(5), ran(0, 4)), podOf("mail", two, runs(5), ran(0, 4)))
	p.see(115)
	main, init := again(ran(5, 100), runs(110)), ran(102, 108)
	init.RestartCount = 1
	p.see(116, podOf("cart", two, main, init), podOf("mail", one, main, init))
	p.want(one, "cart", 90, 99.5)
	p.want(one, nobody, 102, 108)
	p.want(one, "mail", 111)
}

func TestFirstRunAfterASlowPullIsNotThePreviousTenants(t *testing.T) {
	p := newPlay(t)
	p.see(10, nodeOf("cart", corev1.ConditionUnknown), podOf("cart", one, runs(0)))
	p.see(115)
	p.see(116, podOf("mail", one, again(ran(100, 104), runs(106))))
	p.want(one, nobody, 100, 104)
	p.want(one, "mail", 107)
}

func TestMoveThatIsReportedTooLateHasItsTrueTime(t *testing.T) {
	p := newPlay(t)
	p.see(10, podOf("mail", one, runs(0)))
	p.see(200)
	p.see(201, podOf("mail", two, again(ran(0, 20), runs(22))))
	if !slices.ContainsFunc(p.Late(), func(c api.Claim) bool { return c.Address.Addr().String() == two && c.Sure.From.Equal(at(22)) }) {
		t.Error("no claim tells the cluster which windows were wrong")
	}
}

func TestPodThatIsDeletedAsItStartsKeepsItsAddress(t *testing.T) {
	p := newPlay(t)
	cart := podOf("cart", one, corev1.ContainerStatus{}, ran(0, 1))
	p.see(-100)
	p.see(10, cart)
	cart.DeletionTimestamp = new(stamp(41))
	p.see(12)
	p.see(13, cart)
	cart.Status.ContainerStatuses[0] = runs(11)
	p.see(15, cart)
	p.want(one, "cart", 5, 12.5, 14, 30)
}

func TestStatusConfirmsAnAddressThatAFormerTenantShows(t *testing.T) {
	p, cart := newPlay(t), podOf("cart", one, runs(0))
	p.see(90, cart, succeeded(podOf("job", two, ran(0, 5))))
	cart.Annotations = map[string]string{networksAnnotation: `[{"ips": ["` + two + `"]}]`}
	p.see(100.5, cart)
	cart.Status = podOf("cart", two, again(ran(0, 98), runs(100))).Status
	p.see(105, cart)
	p.want(two, "cart", 101, 200)
}

func TestSharedAddressStaysInDoubtUpToANodesDeath(t *testing.T) {
	p := newPlay(t)
	p.see(10, nodeOf("old", corev1.ConditionTrue), podOf("old", one, runs(0)))
	p.see(21, podOf("new", one, runs(20)))
	p.see(100)
	p.see(101, nodeOf("old", corev1.ConditionUnknown))
	p.see(102)
	p.want(one, nobody, 21, 70, 100.5)
	p.want(one, "new", 101, 200)
}

func TestPodThatIsDeletedByForceBetweenSnapshotsKeepsOthersOff(t *testing.T) {
	p := newPlay(t)
	p.see(10)
	cart := podOf("cart", one, runs(11))
	cart.DeletionTimestamp, cart.DeletionGracePeriodSeconds = new(stamp(19)), new(int64(0))
	p.put(cart)
	p.remove("cart")
	p.see(20, podOf("mail", one, runs(19)))
	p.want(one, "cart", 11, 18.9)
	p.want(one, nobody, 19.5)
	p.want(one, "mail", 20)
}

func TestPodThatIsDeletedAfterItsFirstCrashMayHaveRunAgain(t *testing.T) {
	p, cart := newPlay(t), podOf("cart", one, ran(0, 8))
	p.see(9, cart)
	cart.DeletionTimestamp, cart.DeletionGracePeriodSeconds = new(stamp(10)), new(int64(0))
	p.see(10.6, cart)
	p.see(12, podOf("mail", one, runs(10)))
	p.want(one, nobody, 10.4)
	p.want(one, "mail", 11)
}

func TestUnwatchedTimeGoesToNoOwnerThatMayHaveChanged(t *testing.T) {
	p, shop := newPlay(t), serviceOf("shop", two, "blue")
	p.see(-100)
	p.see(10, nodeOf("cart", corev1.ConditionUnknown), podOf("cart", one, runs(0)), podOf("blue", "10.0.1.1", runs(0)), shop, serviceOf("same", three, "blue"))
	p.stop()
	p.put(serviceOf("shop", two, "green"), shop)
	p.start()
	p.see(40)
	p.want(one, nobody, 11, 39)
	p.want(one, "cart", 9, 40)
	p.want(two, nobody, 11, 39)
	p.want(two, "blue", 40)
	p.want(three, nobody, 11, 39) // Another service's pod may have come and gone behind it.
	p.want(three, "blue", 40)
}

func TestOrphansKeepTheirNames(t *testing.T) {
	p := newPlay(t)
	set := &metav1.PartialObjectMetadata{ObjectMeta: metaOf("web-7f9c")}
	set.Labels, set.OwnerReferences = map[string]string{"pod-template-hash": "7f9c"}, ownedBy("", "apps/v1", "Deployment", custom("web")).OwnerReferences
	p.followReplicaSets()
	db, web := podOf("db-0", one, runs(0)), podOf("web-7f9c-x", two, runs(0))
	db.Labels, db.GenerateName, db.OwnerReferences = nil, "db-", ownedBy("", "apps/v1", "StatefulSet", custom("db")).OwnerReferences
	web.Labels, web.OwnerReferences = nil, ownedBy("", "apps/v1", "ReplicaSet", set).OwnerReferences
	p.see(10, set, db, web)
	db.OwnerReferences, set.OwnerReferences = nil, nil
	p.see(20, set, db)
	p.want(one, "db", 15, 25)
	p.want(two, "web", 15, 25)
}

func TestServiceKeepsItsOwnerOnlyUnderOneSelector(t *testing.T) {
	p, port := newPlay(t), corev1.ServicePort{Port: 80, NodePort: 30080}
	p.see(10, podOf("blue", one, runs(0)), serviceOf("shop", two, "blue", port))
	p.see(11, serviceOf("shop", two, "green", port))
	p.see(13)
	p.see(15, podOf("green", ""))
	p.remove("green")
	p.see(20)
	p.want(two, "shop.svc", 12)
	p.wantRoute(everyNode, 30080, "", 12)
	p.want(two, "green", 15, 25)
	p.wantRoute(everyNode, 30080, "green", 15, 25)
}

func TestTimeBeforeARelabellingIsNotTheNewServices(t *testing.T) {
	p := newPlay(t)
	as := func(app, address string, containers ...corev1.ContainerStatus) *corev1.Pod {
		pod := podOf("a", address, containers...)
		pod.Labels = map[string]string{"app": app}
		return pod
	}
	p.see(10, as("blue", ""))
	p.see(20, as("green", ""))
	p.see(22, as("green", one, runs(10)))
	p.want(one, nobody, 11, 19)
	p.want(one, "green", 21, 30)
}
