package api

// TicketsPath gives the ticket for an order.
const TicketsPath = "/v1/tickets"

// TicketRequest is the body of POST /v1/tickets. It has exactly one order, and changes nothing.
type TicketRequest struct {
	Setting  *SettingChange         `json:"setting,omitempty"`
	Source   *SourceChange          `json:"source,omitempty"`
	Node     *NodeChange            `json:"node,omitempty"`
	Upgrade  *Upgrade               `json:"upgrade,omitempty"`
	Expected *ExpectedFailureChange `json:"expected,omitempty"`
	Region   *RegionChange          `json:"region,omitempty"`
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (r TicketRequest) Check() *Error {
	switch {
	case r.Setting != nil && r == TicketRequest{Setting: r.Setting}:
		return r.Setting.Check()
	case r.Source != nil && r == TicketRequest{Source: r.Source}:
		return r.Source.Check()
	case r.Upgrade != nil && r == TicketRequest{Upgrade: r.Upgrade}:
		return r.Upgrade.Check()
	case r.Expected != nil && r == TicketRequest{Expected: r.Expected}:
		return r.Expected.Check()
	case r.Region != nil && r == TicketRequest{Region: r.Region}:
		return r.Region.Check()
	case r.Node == nil || r != TicketRequest{Node: r.Node}:
		return Errorf(CodeInvalid, "a ticket is for exactly one of setting, source, node, upgrade, expected and region")
	case r.Node.Action == Override:
		return Errorf(CodeInvalid, "an override takes no ticket")
	}
	return r.Node.Check()
}

// TicketAnswer is the answer to POST /v1/tickets.
type TicketAnswer struct {
	// Ticket goes into the order, which may then be sent any number of times, to any nodes. It
	// takes effect at most once, within 30 s, and not after another order about the same thing.
	Ticket string `json:"ticket"`
	// Deletes says what history the order would delete, if any.
	Deletes string `json:"deletes,omitempty"`
}
