package backup

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Handler serves api.BackupPath. It leaves the check of the token to its caller.
func Handler(c Cluster) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		out := patientWriter{w}
		w.Header().Set("Cache-Control", "no-store")
		b, err := Take(r.Context(), c)
		if err != nil {
			refusal := api.Errorf(api.CodeUnavailable, "no backup can be taken just now: %v", err)
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(refusal.Code.Status())
			_ = json.NewEncoder(out).Encode(api.ErrorResponse{Error: refusal}) // A client that has gone needs no answer.
			return
		}
		defer b.Close()
		w.Header().Set("Content-Type", "application/x-tar")
		w.Header().Set("Trailer", api.BackupErrorTrailer)
		if r.Method == http.MethodHead {
			return
		}
		if err := b.Write(r.Context(), out); err != nil {
			w.Header().Set(api.BackupErrorTrailer, err.Error())
		}
	})
}

// longestPause is how long a reader may take nothing, as while it uploads 50 MB of parts over a slow link.
const longestPause = 5 * time.Minute

// A patientWriter lets a download take any time, as long as it moves.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(longestPause))
	return w.ResponseWriter.Write(p)
}
