package api

const (
	// BackupPath gives, to a GET with a backup or admin token, an archive of history and leases.
	BackupPath = "/v1/backup"
	// BackupClusterPath gives a [BackupCluster] to the same tokens.
	BackupClusterPath = "/v1/backup/cluster"
	// BackupErrorTrailer is the HTTP trailer that says why an archive was cut short.
	BackupErrorTrailer = "Leasemap-Error"
)

// BackupCluster says which cluster a backup from this node would be of.
type BackupCluster struct {
	// ClusterID differs for each founding and each restore.
	ClusterID string `json:"cluster_id"`
}
