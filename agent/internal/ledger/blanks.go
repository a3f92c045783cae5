package ledger

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// An address with no claim goes to a wider range, or to a source that has only heard of it. So time
// in which a pod may have had it, and that goes to nobody, is leased to two blanks: tenancies that
// have events and no times. It takes two claims to have no owner. They are not until released, since
// a tenant that another source sees arrive shows that the pod had gone.

func (t *tenancy) isBlank() bool { return t.Latest == 0 }

// replacedBy reports whether t's machine is unreachable, and another source has claimed its address by a
// time. That one keeps ranges off, and a blank would end its lease for good.
func (t *tenancy) replacedBy(at hop.Time) bool {
	return t.Doubtful && t.Rivalled != 0 && t.Rivalled <= at
}

func (ts tenancies) replacedBy(at hop.Time) bool {
	return !slices.ContainsFunc(ts, func(t *tenancy) bool { return !t.replacedBy(at) })
}

// outlasts reports whether t's lease is to go on at a time by which t may have gone. While another source
// claims the address too, that leaves it with no owner as blanks would, and does not end the other's lease.
func (ts tenancies) outlasts(t *tenancy, at hop.Time) bool {
	return t.Rivalled != 0 && t.Rivalled <= at && t.Until <= at && at < t.Latest &&
		!slices.ContainsFunc(ts, func(other *tenancy) bool { return other != t && other.Earliest <= at && at < other.Latest })
}

// firstBlank returns the time before which a round begins no blanks, as they would come too late.
func (b *book) firstBlank(now hop.Time, delay time.Duration) hop.Time {
	first := cmp.Or(b.Complete, b.Floor, now.Add(-delay))
	return min(first, cmp.Or(b.Withdrawn, first))
}

// claimsOrBlanks returns the claims to an address at a time, or else blanks if a pod may have had it.
func (r *round) claimsOrBlanks(address netip.Prefix, ts tenancies, at hop.Time) tenancies {
	if claims := ts.claims(at); claims != nil {
		if claims.replacedBy(at) { // A new acquire would end the successor's lease.
			held := ts.leased(at)
			return slices.DeleteFunc(claims, func(t *tenancy) bool { return !slices.Contains(held, t) })
		}
		return claims
	}
	held := ts.leased(at)
	if len(held) == 1 && held[0].isPod(address) && ts.outlasts(held[0], at) {
		return held
	}
	i := slices.IndexFunc(ts, func(t *tenancy) bool {
		return t.isPod(address) && t.Earliest <= at && at < t.Latest && !t.replacedBy(at)
	})
	if i < 0 {
		return nil
	}
	if len(held) == 2 && held[0].isBlank() && held[1].isBlank() {
		return held
	}
	var blanks tenancies
	for n := 1; len(blanks) < 2 && at >= r.blanksFrom; n++ {
		// A release would end an acquire at the same instant.
		if workload := fmt.Sprint(ts[i].Workload, "/unsure-", n); !ts.released(workload, at, at) {
			blanks = append(blanks, r.blank(address, workload, ts[i].Owner))
		}
	}
	return blanks
}

// blank returns the blank of that name at an address, and adds it if there is none.
func (b *book) blank(address netip.Prefix, workload string, owner Owner) *tenancy {
	for _, t := range b.addresses[address] {
		if t.Workload == workload {
			return t
		}
	}
	t := &tenancy{Workload: workload, Owner: owner, Basis: Heard}
	b.addresses[address] = append(b.addresses[address], t)
	return t
}
