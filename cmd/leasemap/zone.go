package main

import (
	"fmt"
	"os"
	"strings"
)

// readZone returns the zone that --zone gives, as a name or as "@FILE".
func readZone(flag string) (string, error) {
	path, isFile := strings.CutPrefix(flag, "@")
	if !isFile {
		return flag, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("--zone: %w", err)
	}
	names := strings.Fields(string(data))
	if len(names) != 1 {
		return "", fmt.Errorf("--zone: %s must hold one name, and has %d", path, len(names))
	}
	return names[0], nil
}
