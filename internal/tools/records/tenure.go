package records

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// A tenure is the time between the first and last sightings of a holder at an address.
type tenure struct {
	first, last int64
	service     serviceName
	cluster     string
	labels      uint64
	servesAPI   bool
}

// tenures holds those of each address, by holder.
type tenures map[netip.Addr]map[holderID]tenure

// sight notes that an event named a holder at an address.
func (t *tenures) sight(address netip.Addr, at int64, h holder) error {
	if h.kind == noHolder {
		return nil
	}
	changed := t.add(address.Unmap(), h.holderID, tenure{at, at, h.service, h.cluster, h.labels, h.servesAPI})
	if !changed || h.kind == borrower {
		return nil
	}
	return cmp.Or(api.CheckName("the name", h.workloadIn(h.cluster)), api.CheckName("the service", inNamespace(h.cluster, h.service.name)))
}

// add reports whether the holder or its service's name is new.
func (t *tenures) add(address netip.Addr, id holderID, seen tenure) bool {
	if *t == nil {
		*t = tenures{}
	}
	if (*t)[address] == nil {
		(*t)[address] = map[holderID]tenure{}
	}
	known, ok := (*t)[address][id]
	if ok {
		seen.first, seen.last, seen.cluster = min(seen.first, known.first), max(seen.last, known.last), max(seen.cluster, known.cluster)
		seen.labels, seen.servesAPI = max(seen.labels, known.labels), seen.servesAPI || known.servesAPI
		if cmp.Or(cmp.Compare(known.service.rank, seen.service.rank), cmp.Compare(known.service.name, seen.service.name)) < 0 {
			seen.service = known.service
		}
	}
	(*t)[address][id] = seen
	return !ok || seen.service != known.service
}

func (t *tenures) merge(other tenures) {
	for address, holders := range other {
		for id, seen := range holders {
			t.add(address, id, seen)
		}
	}
}

// terms claims only the time for which each holder surely had its address. One
// that overlaps a surer holder gets none. Neither do equals that overlap, which
// are counted as disputed.
func (t tenures) terms() (terms []*sightedTerm, disputed int) {
	t.matchLives()
	t.namePods()
	meshed := t.meshed()
	for _, address := range slices.SortedFunc(maps.Keys(t), netip.Addr.Compare) {
		ids := slices.SortedFunc(maps.Keys(t[address]), func(a, b holderID) int {
			return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.workload, b.workload), cmp.Compare(a.uid, b.uid))
		})
		for _, id := range ids {
			switch own, rival := t[address][id], t.surestRival(address, id); {
			case id.kind == borrower || rival < id.kind:
			case rival == id.kind:
				disputed++
			default:
				if !meshed {
					own.cluster = ""
				}
				if id.kind == controlPlaneHolder {
					id.workload = kubename.Node(address.String())
					own.service.name = id.workload
				}
				terms = append(terms, &sightedTerm{address: address, holderID: id, tenure: own})
			}
		}
	}
	return terms, disputed
}

func leaseEvents(terms []*sightedTerm) (events []api.Event) {
	for _, t := range terms {
		events = append(events, api.Event{
			Kind: api.Acquire, Time: time.Unix(0, t.first), End: time.Unix(0, t.last+1).UTC(), Sighted: true,
			Address: t.address, Workload: t.workloadIn(t.cluster), Service: t.name(), Role: t.role,
		})
	}
	return events
}

func (id holderID) workloadIn(cluster string) string {
	return strings.TrimSuffix(inNamespace(cluster, id.workload)+"/"+id.uid, "/")
}

// meshed reports whether the events name pods of several clusters, whose names may be alike.
func (t tenures) meshed() bool {
	clusters := map[string]bool{}
	for _, holders := range t {
		for id, seen := range holders {
			if id.kind == podHolder && seen.cluster != "" {
				clusters[seen.cluster] = true
			}
		}
	}
	return len(clusters) > 1
}

// matchLives keeps a pod's UID only where its name had several lives at one address. An
// event without a UID then can't be placed, and otherwise it is of the only one.
func (t tenures) matchLives() {
	for address, holders := range t {
		lives := map[holderID][]holderID{}
		for id := range holders {
			if name := (holderID{kind: id.kind, workload: id.workload}); id != name {
				lives[name] = append(lives[name], id)
			}
		}
		for name, ids := range lives {
			if len(ids) == 1 {
				t.add(address, name, holders[ids[0]])
				name = ids[0]
			}
			delete(holders, name)
		}
	}
}

func (t tenures) surestRival(address netip.Addr, id holderID) holderKind {
	own, surest := t[address][id], noHolder
	for otherID, other := range t[address] {
		// A proxy's connections are on the node's address for longer than Hubble shows whose they are.
		if otherID != id && (other.first <= own.last && own.first <= other.last || otherID.kind == borrower && id.kind == nodeHolder) {
			surest = min(surest, otherID.kind)
		}
	}
	return surest
}

// namePods gives the pods of one workload one service. Hubble names the workload
// only for pods on the reporting node, so the others take it from a sibling, or
// else from their own names.
func (t tenures) namePods() {
	ofSiblings := map[string]string{}
	t.eachGeneratedPod(func(siblings, _ string, seen *tenure) {
		if known, ok := ofSiblings[siblings]; seen.service.rank == byWorkload && (!ok || seen.service.name < known) {
			ofSiblings[siblings] = seen.service.name
		}
	})
	t.eachGeneratedPod(func(siblings, workload string, seen *tenure) {
		if seen.service.rank != byWorkload {
			seen.service.name = cmp.Or(ofSiblings[siblings], workload, seen.service.name)
		}
	})
}

// eachGeneratedPod calls visit with what parsePodName finds. It may change the tenure.
func (t tenures) eachGeneratedPod(visit func(siblings, workload string, seen *tenure)) {
	for _, holders := range t {
		for id, seen := range holders {
			siblings, workload, ok := parsePodName(id.workload)
			if start := id.workload[:max(0, strings.LastIndexByte(id.workload, '-'))]; !ok && seen.service.rank == byWorkload && strings.HasPrefix(start, seen.service.name) {
				siblings, workload, ok = start, seen.service.name, true // Its workload shows that a controller made the name.
			}
			if workload == "" { // Only the labels can tell its siblings.
				siblings, ok = fmt.Sprint(siblings, " ", seen.labels), ok && seen.labels != 0
			}
			if ok && id.kind == podHolder {
				visit(siblings, workload, &seen)
				holders[id] = seen
			}
		}
	}
}
