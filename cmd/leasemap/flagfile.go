package main

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/leasemap/leasemap/api"
)

// flagText returns a flag's value or, if that is "@FILE", the file's text.
func flagText(value string) (string, error) {
	path, isFile := strings.CutPrefix(value, "@")
	if !isFile {
		return value, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), string(data))
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// zoneOf reads --zone. An empty file gives no zone.
func zoneOf(value string) (string, error) {
	text, err := flagText(value)
	if err != nil || text == value {
		return text, err
	}
	if text = strings.TrimSpace(text); text != "" {
		err = api.CheckName("zone", text)
	}
	return text, err
}
