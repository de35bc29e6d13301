package store

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestVerificationFindsAnyChangedChunk(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"removed": os.Remove,
		"truncated long ago": func(path string) error {
			return errors.Join(os.Truncate(path, 10), os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		},
		"damaged without a new modification time": func(path string) error {
			content, err := os.ReadFile(path)
			content[100]++
			return errors.Join(err, os.WriteFile(path, content, 0o600),
				os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		},
	} {
		s, _ := openLoadedStore(t, Options{})
		requireNoError(t, s.VerifyChunks(t.Context()))
		requireNoError(t, damage(getChunkPath(s.disk.getChunkDirectory(firstGeneration),
			s.Acquire().base.Files[5].Info.Hash)))
		if err := s.VerifyChunks(t.Context()); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error %v, expected ErrCorrupt", name, err)
		}
	}
}
