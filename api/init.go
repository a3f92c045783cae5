package api

import "strconv"

// InitPath founds a cluster from the empty nodes that a node's --peers names.
const InitPath = "/v1/init"

// InitRequest is the body of POST /v1/init. Repeat it until the answer has a ClusterID.
type InitRequest struct {
	// Ticket is the first that an answer gave. Without one, the request changes nothing.
	Ticket string `json:"ticket,omitempty"`
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (r InitRequest) Check() *Error {
	if _, err := strconv.ParseUint(r.Ticket, 16, 64); err != nil && r.Ticket != "" {
		return Errorf(CodeInvalid, "the ticket is not one that %s gave", InitPath)
	}
	return nil
}

// InitAnswer is the answer to POST /v1/init. Exactly one field is set.
type InitAnswer struct {
	// ClusterID names the cluster, once the node knows of one.
	ClusterID string `json:"cluster_id,omitempty"`
	// Ticket is given while every founder is ready. It is good only for the disks that they
	// now have, so it founds at most one cluster, at any of them, however late a copy arrives.
	Ticket string `json:"ticket,omitempty"`
	// Obstacle says what the founding waits for.
	Obstacle string `json:"obstacle,omitempty"`
}
