package api

// An import's own sources have names that start with ImportPrefix, and its flows have the run
// ImportRun. It is finished by being run again, however much later. So its flow sources are awaited
// until they end or are retired, and running it again takes up those that were retired.
const (
	ImportPrefix = "import-"
	ImportRun    = "file"
)
