package fsutil

import (
	"encoding/json"
	"fmt"
	"os"
)

// ReadJSON decodes the file at path into value. The error of a missing file wraps fs.ErrNotExist.
func ReadJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// WriteJSON is WriteFileAtomic for the indented JSON of value.
func WriteJSON(path string, value any, mode os.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFileAtomic(path, append(content, '\n'), mode)
}
