package api

// ClockHeader gives the cluster's clock in an answer, in RFC 3339. The answer is read later than
// that, so a reader whose own clock shows an earlier time has proof that it is slow.
const ClockHeader = "Leasemap-Clock"
