package fleet

import (
	"strconv"
	"strings"
)

// Services that every fleet has.
const (
	Checkout = "checkout"
	Cart     = "cart"
	Gateway  = "edge-gw"
	DNS      = "dns"
)

var (
	domains = strings.Fields(`auth profiles payments catalog search playback billing recommendations
		subtitles licensing accounts ratings watchlist encoder thumbnails notifications email fraud
		pricing coupons tax invoices devices sessions entitlements ads analytics experiments geo
		downloads history trailers artwork metadata rights studio live chat support gifts
		partners storefront onboarding parental drm manifest origin telemetry ledger refunds
		wallet loyalty trending previews dubbing captions schedule reviews inventory surveys`)
	components = strings.Fields(`api db cache worker sync indexer queue admin events export ranker
		store batch stream audit cron reports web mobile tv rules model feed search-api
		importer backfill scorer planner archive`)
	regions = []string{"", "-eu", "-us", "-apac", "-latam"}
)

// serviceName returns a distinct name for each n, the shortest names first.
func serviceName(n int) string {
	name := domains[n%len(domains)]
	n /= len(domains)
	if component := n % (len(components) + 1); component > 0 {
		name += "-" + components[component-1]
	}
	n /= len(components) + 1
	if n < len(regions) {
		return name + regions[n]
	}
	return name + "-cell" + strconv.Itoa(n)
}
