package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"time"
)

const (
	claimantCount    = 2
	claimedAddresses = 16 // Each claimant has its share, and now and then takes one of the other's.
	epochLength      = 20 * time.Second
	longestTenancy   = 4 * time.Second
)

// claimedRange covers half of the claimed addresses, and owns them between their tenants.
const claimedRange = "198.19.1.32/29"

func claimedAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 1, byte(32 + i)}) }

// A claimant is a lease source that sends claims. It first sends a draft of each, which may be
// endless, of the wrong service or wholly false. Its progress waits until it has put that right.
type claimant struct {
	*workload
	index           int
	epoch, revision uint64
	opened          time.Time
	standing        []sentClaim // As they were last sent.
	revisions       []revision
}

// A revision is a claim's last version. It differs from the draft only from a time on.
type revision struct {
	sentClaim
	from, due time.Time
}

// tenancy makes up a claim that is possible from a time on. Rivals come in the estate's contested windows.
func (c *claimant) tenancy(at time.Time) sentClaim {
	slot := rand.IntN(claimedAddresses/claimantCount)*claimantCount + c.index
	if c.windowNumber(at)%4 == 1 && c.windowNumber(at.Add(longestTenancy))%4 == 1 {
		slot = rand.IntN(claimedAddresses)
	}
	doubt := func() time.Duration { return pick([]time.Duration{0, rand.N(longestTenancy / 8)}) }
	from := at.Add(doubt())
	until := from.Add(1 + rand.N(longestTenancy*3/4))
	return sentClaim{
		Address: claimedAddress(slot).String(), Workload: fmt.Sprintf("%sc%d-%d", c.Prefix, c.index, c.revision),
		Service: c.fleet.service(rand.IntN(serviceCount)), Sure: period{from, until}, Possible: period{at, until.Add(doubt())},
		Since: pick([]time.Time{from, from, {}}), Yields: pick([]string{"", "meanwhile", "for_good"}),
	}
}

// draft gives the first version of a new claim, and notes its revision.
func (c *claimant) draft(at time.Time) sentClaim {
	first := c.tenancy(at)
	last := first
	switch rand.IntN(4) {
	case 0:
		last = sentClaim{Address: first.Address, Workload: first.Workload, Service: first.Service}
	case 1:
		first.Service = c.fleet.service(rand.IntN(serviceCount))
	case 2:
		first.Sure.Until, first.Possible.Until = time.Time{}, time.Time{}
	}
	c.revisions = append(c.revisions, revision{last, at, at.Add(rand.N(min(2*time.Second, c.Slack)))})
	return first
}

// changes gives the revisions that are due and a new draft, or all the revisions, and the progress after them.
func (c *claimant) changes(all bool) (claims []sentClaim, complete time.Time) {
	at := now()
	complete = at
	c.revisions = slices.DeleteFunc(c.revisions, func(r revision) bool {
		if r.due.After(at) && !all {
			complete = earlier(complete, r.from)
			return false
		}
		claims = append(claims, r.sentClaim)
		return true
	})
	if !all {
		claims = append(claims, c.draft(at))
	}
	c.standing = append(slices.DeleteFunc(c.standing, func(old sentClaim) bool {
		settled := !old.Possible.Until.IsZero() && old.Possible.Until.Before(c.settledBefore.get())
		return settled || old.Sure.From.IsZero() || slices.ContainsFunc(claims, func(next sentClaim) bool { return next.Workload == old.Workload })
	}), claims...)
	return claims, complete
}

// scope gives all that it may claim, if sources state their scopes.
func (c *claimant) scope() (scope []string) {
	if !c.scoped() {
		return nil
	}
	for i := range claimedAddresses {
		scope = append(scope, claimedAddress(i).String())
	}
	for _, claim := range c.virtualIPClaims(c.Start) {
		if claim.Address != "" && c.index == 0 {
			scope = append(scope, claim.Address)
		}
	}
	return scope
}

// list opens an epoch, and sends all the claims in two requests.
func (c *claimant) list(ctx context.Context, complete time.Time) {
	for half := len(c.standing) / 2; ctx.Err() == nil; {
		c.epoch, c.opened = 0, now()
		if c.send(ctx, leaseRequest{Open: true, Run: fmt.Sprint("r", c.revision), Scope: c.scope(), Claims: c.standing[:half]}) &&
			c.send(ctx, leaseRequest{Claims: c.standing[half:], CompleteBefore: complete}) {
			return
		}
	}
}

// send repeats a request until it is acknowledged or its epoch is over. It soon gives up its first attempts, which may then come late.
func (c *claimant) send(ctx context.Context, r leaseRequest) bool {
	c.revision++
	r.Source, r.Epoch, r.Revision, r.Events = fmt.Sprint(c.Prefix, "claimant", c.index), c.epoch, c.revision, []event{}
	for timeout := writeTimeout / 8; ctx.Err() == nil; timeout = min(timeout+writeTimeout/8, writeTimeout) {
		if r.Open {
			r.Clock = now()
		}
		switch e := c.offerLeases(r, "", timeout); {
		case e.Status == http.StatusOK:
			c.epoch = e.Reply.Epoch
			return true
		case e.Reply.Error.Code == "stale_epoch":
			return false
		}
		sleep(ctx, retryPause)
	}
	return false
}

func (c *claimant) play(ctx, running context.Context) {
	for more := true; more; {
		more = sleep(running, leasesEvery)
		claims, complete := c.changes(!more)
		if time.Since(c.opened) > epochLength || !c.send(ctx, leaseRequest{Claims: claims, CompleteBefore: complete}) {
			c.list(ctx, complete)
		}
	}
}
