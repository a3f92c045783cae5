package httpapi

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"reflect"

	"github.com/leasemap/leasemap/api"
)

// logOf returns a log whose lines say who made a request.
func (s *server) logOf(c caller, r *http.Request) *slog.Logger {
	log := s.Log.With("path", r.URL.Path, "from", r.RemoteAddr)
	switch {
	case c.person != nil:
		return log.With("by", "person", "who", c.person.Name, "subject", c.person.Subject)
	case c.token != "":
		return log.With("by", "token", "who", c.token)
	}
	return log.With("by", "anyone")
}

// adminCommand serves an admin command. It is logged first, so that even a crash leaves none carried out without its line.
func (s *server) adminCommand(w http.ResponseWriter, r *http.Request, rt *route, c caller, b *body) reply {
	log := s.logOf(c, r).With("order", withoutSecrets(rt, b))
	log.Info("order given")
	re := rt.post(w, r, b)
	logAnswer(log, re)
	return re
}

func logAnswer(log *slog.Logger, re reply) {
	log.Info("order answered", "status", re.status, "answer", json.RawMessage(re.body))
}

// withoutSecrets returns an admin command's fields as its route reads them, or nil if the route can't.
func withoutSecrets(rt *route, b *body) (fields map[string]any) {
	adminCommand := reflect.New(reflect.TypeOf(rt.request)).Interface()
	if decode(b.data, adminCommand, maxAdminCommandItems) != nil || json.Unmarshal(marshal(adminCommand), &fields) != nil {
		return nil
	}
	for _, name := range []string{"token", "ca", "ticket"} {
		delete(fields, name)
	}
	return fields
}

// logAdmission logs what adminCommand does not see: an admin command that its giver's role does not allow, and a backup.
func (s *server) logAdmission(r *http.Request, rt *route, c caller, refusal *api.Error) {
	switch {
	case r.Method != rt.method:
	case refusal != nil && rt.room == s.adminCommandRoom && c != caller{}:
		logAnswer(s.logOf(c, r), refuse(refusal))
	case refusal == nil && rt.path == api.BackupPath:
		s.logOf(c, r).Info("backup asked for")
	}
}
