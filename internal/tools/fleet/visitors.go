package fleet

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	containersPerJobService = 10
	callsPerJobService      = 8
	// lifeSeparator follows the stem of a name that is new for each life. No other name has it.
	lifeSeparator = "_"
)

// addJobs gives each kind of job its services and its ring.
func (w *World) addJobs(random *rand.Rand) {
	for kind, jobs := range w.shape.Jobs {
		r := w.addRing(newSteadyRing(jobs.Containers, jobs.Life/time.Duration(jobs.Containers)))
		w.firstJobs = append(w.firstJobs, serviceID(len(w.services)))
		w.owners = append(w.owners, make([]serviceID, jobs.Containers)...)
		turns := random.Perm(jobs.Containers)
		services := min(jobs.Containers, max(4, jobs.Containers/containersPerJobService))
		for i := range services {
			own := turns[i*len(turns)/services : (i+1)*len(turns)/services]
			s := service{
				name: fmt.Sprintf("job%d-%d", kind, i), role: api.RoleService, port: 8080,
				first: uint32(len(w.seats)), size: uint32(len(own)), newNames: jobs.NewNames,
			}
			for _, turn := range own {
				seat := r.firstSeat + uint32(turn)
				w.seats, w.owners[seat] = append(w.seats, seat), serviceID(len(w.services))
			}
			w.services = append(w.services, s)
		}
	}
	w.firstJobs = append(w.firstJobs, serviceID(len(w.services)))
}

// nameOf returns the service that a tenure's leases name.
func (s *service) nameOf(tenure int64) string {
	if !s.newNames {
		return s.name
	}
	return s.name + lifeSeparator + strconv.FormatInt(tenure, 36)
}

func (w *World) addStrangers() {
	if w.shape.Strangers.Share > 0 {
		w.strangers, w.strange6 = serviceID(len(w.services)), odds(w.shape.Strangers.IPv6)
		w.services = append(w.services, w.services[outside])
	}
}

func strangeAddress(luck uint64) address {
	return firstStrange.first() + address(below(uint32(luck), uint32((endStrange-firstStrange).first())))
}

// addVisitors adds the calls of jobs and strangers, which have their shares whatever the skew.
func (b *trafficBuilder) addVisitors() {
	w, total := b.world, 0.0
	for _, weight := range b.weights {
		total += weight
	}
	total /= 1 - w.shape.visitorShare()
	add := func(n int, share, skew float64, try func(i int)) {
		b.fill(n, share, try)
		copy(b.weights[len(b.weights)-n:], powerLaw(n, skew, share*total))
	}
	for kind, jobs := range w.shape.Jobs {
		first, services := w.firstJobs[kind], int(w.firstJobs[kind+1]-w.firstJobs[kind])
		add(services*callsPerJobService, jobs.Share, 0, func(i int) {
			b.addWith(func() serviceID { return first + serviceID(i/callsPerJobService) }, jobs.NewNames || i%2 == 0)
		})
	}
	if share := w.shape.Strangers.Share; share > 0 {
		add(w.shape.Edges/100+2, share, w.shape.Skew, func(i int) {
			b.addWith(func() serviceID { return w.strangers }, i%2 == 0)
		})
	}
}
