package host

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// markerName is the file that permits Preload to empty a work directory. From a
// completed preload until a run starts, it names the plan and the host.
const markerName = "epilog-bench-work-directory"

// Preload empties the work directory, then gives each of the host's nodes its
// configuration and the initial data.
func Preload(ctx context.Context, config Config) error {
	nodes := config.Plan.GetHostNodes(config.HostIndex)
	if len(nodes) == 0 {
		return fmt.Errorf("host index is %d, expected 0 to %d", config.HostIndex, len(config.Plan.Hosts)-1)
	}
	start := time.Now()
	if err := emptyWorkDirectory(config); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := os.MkdirAll(config.GetDataDirectory(node), 0o700); err != nil {
			return err
		}
	}
	if err := config.System.Preload(ctx, nodes); err != nil {
		return fmt.Errorf("preload host %d: %w", config.HostIndex, err)
	}
	config.Logger.Info("preloaded", "nodes", len(nodes), "keys", config.Plan.Dataset.KeyCount,
		"duration", time.Since(start).Round(time.Millisecond))
	return writeMarker(config, formatPreloadedMarker(config))
}

func ensurePreloaded(ctx context.Context, config Config) error {
	marker, err := os.ReadFile(filepath.Join(config.WorkDirectory, markerName))
	if err == nil && string(marker) == formatPreloadedMarker(config) {
		return nil
	}
	return Preload(ctx, config)
}

func formatPreloadedMarker(config Config) string {
	return fmt.Sprintf("preloaded for plan %s, host %d\n", config.Plan.ID, config.HostIndex)
}

func writeMarker(config Config, text string) error {
	return os.WriteFile(filepath.Join(config.WorkDirectory, markerName), []byte(text), 0o600)
}

func emptyWorkDirectory(config Config) error {
	if err := os.MkdirAll(config.WorkDirectory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(config.WorkDirectory)
	if err != nil {
		return err
	}
	isMarker := func(entry os.DirEntry) bool { return entry.Name() == markerName }
	if len(entries) > 0 && !slices.ContainsFunc(entries, isMarker) {
		return fmt.Errorf("work directory %s holds files that epilog-bench did not create; name an empty or new one",
			config.WorkDirectory)
	}
	if err := writeMarker(config, ""); err != nil {
		return err
	}
	for _, entry := range slices.DeleteFunc(entries, isMarker) {
		if err := os.RemoveAll(filepath.Join(config.WorkDirectory, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}
