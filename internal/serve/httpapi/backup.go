package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
)

func (s *server) getBackupCluster(*http.Request) reply {
	id := s.Node.Routing().ClusterID
	if id == "" {
		return refuse(api.Errorf(api.CodeUnavailable, "this node is starting"))
	}
	return answer(api.BackupCluster{ClusterID: id})
}
