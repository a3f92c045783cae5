package control

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/lease"
)

// The signatures below are final; their bodies follow in the next commit.

// Config is what a Machine needs from its node. New(g *replica.Group, cfg Config) *Machine builds one.
//
//	type Config struct {
//		Env      platform.Env
//		Settings Settings                  // zeros take defaults
//		Clock    func() (time.Time, bool)  // Host.Clock; called only while leading
//		Logs     func() int                // flow logs in the roster (0: not known yet); called only while leading
//		Changed  func(*View)               // optional; called on the control lane after each new View; must not block
//	}
type Machine struct{}

func (m *Machine) View() *View { return nil }

// Leases returns the same table for the machine's whole life, across Restore.
func (m *Machine) Leases() *lease.Table { return nil }

// EncodeLeases takes a request that passed Check, and the cluster's clock as it arrived.
func EncodeLeases(req *api.LeaseRequest, clock hop.Time) []byte { return nil }
func DecodeLeaseResult(result []byte) (api.LeaseResponse, *api.Error) { return api.LeaseResponse{}, nil }

// EncodeSourceChange is for lease sources only.
func EncodeSourceChange(c api.SourceChange) []byte { return nil }
func DecodeSourceResult(result []byte) *api.Error { return nil }
func EncodeReport(r Report) []byte { return nil }

// Message says what the notice means, for people.
func (n Notice) Message() string { return "" }
