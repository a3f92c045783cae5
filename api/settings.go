package api

// SettingsAnswer is the answer to GET /v1/settings.
type SettingsAnswer struct {
	// Node is the name of the node that answered.
	Node     string    `json:"node"`
	Settings []Setting `json:"settings"`
}

// A Setting is replicated state that decides results or deletes data. A node's flag
// of the same name only seeds a new cluster.
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
	// Flag is what the answering node was started with, if that differs from Value.
	Flag string `json:"flag,omitempty"`
	Help string `json:"help"`
}

// WouldDelete starts the message of the refusal that a SettingChange gets for lack of Yes.
const WouldDelete = "this would delete for good"

// SettingChange is the body of POST /v1/settings.
type SettingChange struct {
	Name string `json:"name"`
	// Value is a duration such as 90s, 24h or 7d, or for a budget a size such as 20GB, or none.
	Value string `json:"value"`
	// Yes lets the change delete history. Without it, such a change is refused with
	// CodeConflict, and the message says how much would go. It needs a Ticket too.
	Yes bool `json:"yes,omitempty"`
	// Ticket, from POST /v1/tickets, makes the order safe to repeat.
	Ticket string `json:"ticket,omitempty"`
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (c SettingChange) Check() *Error {
	if c.Name == "" || c.Value == "" {
		return Errorf(CodeInvalid, "a change of setting needs a name and a value")
	}
	return nil
}

// SettingChanged is the answer to POST /v1/settings.
type SettingChanged struct {
	Name  string `json:"name"`
	Was   string `json:"was"`
	Value string `json:"value"`
	// Deletes says what history the change deletes, if any.
	Deletes string `json:"deletes,omitempty"`
}
