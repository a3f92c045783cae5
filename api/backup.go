package api

const (
	// BackupPath gives, to a GET with the admin token, an archive of history and leases.
	BackupPath = "/v1/backup"
	// BackupErrorTrailer is the HTTP trailer that says why an archive was cut short.
	BackupErrorTrailer = "Leasemap-Error"
)
