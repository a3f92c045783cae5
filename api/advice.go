package api

import "strings"

// Advised returns the warning with what to do about it at the end of its message, as an answer's warnings have it.
func (w Warning) Advised() Warning {
	if todo := advice[w.Code]; todo != "" && !strings.HasSuffix(w.Message, todo) {
		w.Message = strings.TrimSuffix(w.Message, ".")
		if !strings.HasSuffix(w.Message, ".)") {
			w.Message += "."
		}
		w.Message += adviceMark + todo
	}
	return w
}

// adviceMark is where the web map folds a message.
const adviceMark = " What to do: "

// advice says what to do about each code. Each must hold for every message with that code.
var advice = map[WarningCode]string{
	WarnStale:             `Don't rely on what is absent or has stopped. Ask again, or ask another node: "leasemap nodes" lists them.`,
	WarnPartial:           `Don't rely on what is absent. "leasemap status" shows what is out of reach.`,
	WarnUnjudged:          "Go by the rows' own failed calls, and not by the list of outages.",
	WarnIngestRefusing:    `The newest calls may be missing until the probes can send them. "leasemap status", at each node, shows what to mend.`,
	WarnRecovering:        "Counts may still rise, so ask again when this warning has gone.",
	WarnNoFlowSources:     "Start a probe or another sender of flows, or import a file of them.",
	WarnSourcesSilent:     `Restart any that "leasemap sources" still shows as silent, or retire it if its machine is gone.`,
	WarnSourcesBehind:     `Ask again soon. If this lasts, "leasemap status" shows which probe or node to check.`,
	WarnNoLeaseSource:     `Start one, such as "leasemap-agent kubernetes" or "leasemap-agent static".`,
	WarnLeaseSourceBehind: `Rely only on confirmed rows meanwhile. "leasemap sources" shows which source to check, or to retire if it is gone for good.`,
	WarnLeasesStale:       "leasemap-agent lists them by itself, so check that it runs. Any other sender must send a full listing.",
	WarnFlowsParked:       `Bring back any source that "leasemap sources" shows as passed over, or retire it.`,
	WarnCorrectionsQueued: "Rely only on confirmed rows meanwhile. If this lasts, see whether the nodes are short of CPU.",
	WarnAddressChurn:      "That is usual in a redeploy. Wait for a row to be confirmed before you act on it.",
	WarnLeasesPending:     "For a firm answer now, end the range a few minutes earlier.",
	WarnNotObserved:       "Don't take time that was not watched for a time with no calls.",
	WarnOutsideRetention:  `Ask about a later time. "leasemap settings" shows how much is kept.`,
	WarnUnknownService:    "Check the spelling, or put * around a part of the name.",
	WarnUnknownNetwork:    "Leave the network out to see each one that has leased the address.",
	WarnSeveralNetworks:   "Go by the network in which the address was seen.",
	WarnLateFlows:         `"leasemap sources" shows a sender that is still behind. If that is usual, raise the setting close-delay.`,
	WarnNoReadyWorkloads:  "Check its workloads, and count its quiet callers among those that may be hit.",
	WarnNotRelayed:        "Check the middlebox's own view of its backends.",
	WarnTargetUnknown:     "Check those callers too, before you rule them out.",
	WarnCalleeUnprobed:    "Only a probe on that machine shows where such calls go, so start one if it has none.",
	WarnUncountedCalls:    "Treat possible callers as callers until you have ruled them out.",
	WarnInterrupted:       "Check the backend's own log for that time.",
	WarnPathStopped:       "To follow the calls on, give its name to --through, or to the API's through.",
	WarnEmptyBase:         "Compare with another range, such as the same time a day earlier.",
	WarnSamplesMissing:    "Go by the counts, or ask about a short, recent range for samples.",
	WarnRegionAdded:       "Earlier calls between the regions may be under (unattributed), so look there too.",

	"flows_lost":       "Don't rule a caller out for that time. The sender's own log may say why.",
	"probe_blind":      `Don't rule a caller out for that time. "leasemap sources" shows whether a probe is still blind.`,
	"refusals_unseen":  "If callers have gone quiet, check that the Service has endpoints.",
	"lease_too_late":   `Check a surprising caller with "leasemap explain". If that source's leases are often so late, have it state its progress, or raise the setting slack.`,
	"leases_unwatched": "Check a surprising or unattributed caller of that time against the scheduler's own records.",
	"leases_ended":     "Look for that time's callers under (unattributed).",
	"park_overflow":    "Look for that time's callers under (unattributed). To keep more next time, raise the setting park-budget.",
	"clock_skew":       `Check that machine's time service, and check a surprising caller with "leasemap explain".`,
	"restored":         "Don't rule a caller out for that time.",

	// Each message with one of these codes has its own.
	WarnRivalLeaseSource: "", WarnLeaseMemoryFull: "", WarnUnattributed: "", WarnCountedElsewhere: "",
	"conflicting_leases": "", "overlapping_leases": "", "node_out_of_reach": "",
}
