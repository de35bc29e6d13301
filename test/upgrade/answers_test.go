package upgrade_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/upgrade/fixture"
)

// checkRecordedAnswers repeats each query that the release answered.
func checkRecordedAnswers(t *testing.T, cluster *upgradedCluster) {
	t.Helper()
	for _, query := range cluster.Queries {
		arguments, command := query.Arguments, query.Arguments[0]
		if _, hasChanged := changedAnswers[cluster.release][strings.Join(arguments, " ")]; hasChanged {
			continue
		}
		// That release had neither temporary keys nor nested rule sets, so it always acted as --prune does.
		if cluster.release == fixture.ReleaseB42310f && (command == "diff" || command == "rollback") {
			arguments = append(slices.Clip(arguments), "--prune")
		}
		result := cluster.runInProcess(t.Context(), arguments)
		output, err := fixture.SplitJSON(result.Stdout)
		testutil.RequireNoError(t, err)
		actual, expected := decodeValues(t, output), decodeValues(t, query.Output)
		if !cluster.isAtLeast(fixture.Release2d8a7d4) && command == "rollback" {
			removeDeadlineChanges(actual)
			removeDeadlineChanges(expected)
		}
		difference := findDifference(command, actual, expected)
		if result.ExitCode != query.ExitCode || difference != "" {
			t.Errorf("epilog %q exited with %d, expected %d; %s\n%s%s", arguments, result.ExitCode, query.ExitCode,
				difference, result.Stdout, result.Stderr)
		}
	}
	for query, expected := range changedAnswers[cluster.release] {
		cluster.requireExit(t, expected.exitCode, expected.text, query)
	}
}

// changedAnswers holds, by release and query, the answers that differ on purpose from those of the release.
var changedAnswers = map[string]map[string]struct {
	exitCode int
	text     string
}{
	fixture.ReleaseB42310f: {
		// The mark is a version, which that release omitted because it changed no key.
		"history --prefix team/us/ --limit 20 --json": {0, "set version mark team/us/"},
	},
	fixture.ReleaseCa4a3d0: {
		// That release did not record repeats, and returned to the same bad feed.
		"rollback --prefix feed/ --to previous --dry-run --json": {3, "one of the indexes [63 61 44]"},
		// Since 2d8a7d4 a mark inherits the entries of the outer rule set, and `previous` undoes only a deletion.
		"rollback --prefix team/us/ --to 49 --dry-run --json":       {0, `"kept_expiring":1`},
		"diff --prefix team/us/ other.jsonl --keys relative --json": {0, "team/us/published-inherited"},
		"rollback --prefix deleted/ --to previous --dry-run --json": {0, "deleted/added"},
	},
}

// removeDeadlineChanges removes from the output of a rollback the updates that keep their value, and the counts
// that include them. Before 2d8a7d4 the command took two deadlines within 5 s for equal.
func removeDeadlineChanges(output []any) {
	for _, value := range output {
		plan, _ := value.(map[string]any)
		changes, _ := plan["changes"].([]any)
		plan["changes"] = slices.DeleteFunc(changes, func(element any) bool {
			change, _ := element.(map[string]any)
			stored, _ := change["old"].(map[string]any)
			next, _ := change["new"].(map[string]any)
			return stored["value"] == next["value"]
		})
		delete(plan, "updated")
		delete(plan, "unchanged")
	}
}

func decodeValues(t *testing.T, encoded []json.RawMessage) []any {
	t.Helper()
	values := make([]any, len(encoded))
	for i := range encoded {
		testutil.RequireNoError(t, json.Unmarshal(encoded[i], &values[i]))
	}
	return values
}

// isIgnoredMember reports whether a member of the output of command describes the log or the moment of the query.
// Neither a backup nor the new history that a vouch starts has that log.
func isIgnoredMember(command, name string) bool {
	switch command {
	case "diff", "rollback":
		return name == "index"
	case "history":
		return slices.Contains([]string{"request_id", "keys", "delete_count", "delete_range_count"}, name)
	default:
		return false
	}
}

// findDifference describes where actual differs from expected, or returns "". actual may have further members.
func findDifference(command string, actual, expected any) string {
	switch expected := expected.(type) {
	case []any:
		elements, _ := actual.([]any)
		if len(elements) != len(expected) {
			return fmt.Sprintf("%d elements, expected %v", len(elements), expected)
		}
		for i := range expected {
			if difference := findDifference(command, elements[i], expected[i]); difference != "" {
				return fmt.Sprintf("element %d: %s", i, difference)
			}
		}
	case map[string]any:
		members, _ := actual.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(expected)) {
			if isIgnoredMember(command, name) || isSameTime(command, members[name], expected[name]) {
				continue
			}
			if difference := findDifference(command, members[name], expected[name]); difference != "" {
				return fmt.Sprintf("member %q: %s", name, difference)
			}
		}
	default:
		if actual != expected {
			return fmt.Sprintf("%v, expected %v", actual, expected)
		}
	}
	return ""
}

// isSameTime reports whether both values are times that may differ as they do.
func isSameTime(command string, actual, expected any) bool {
	actualTime, actualErr := time.Parse(time.RFC3339, fmt.Sprint(actual))
	expectedTime, expectedErr := time.Parse(time.RFC3339, fmt.Sprint(expected))
	if actualErr != nil || expectedErr != nil {
		return false
	}
	switch distance := actualTime.Sub(expectedTime); command {
	case "diff": // The ttl of an input counts from now. The listing has the exact deadlines of the stored keys.
		return distance >= 0
	case "rollback": // 2d8a7d4 added the delay of a key's expiry to the expires_at that it restored.
		return distance.Abs() < 10*time.Second
	case "history": // b42310f printed the time of a block, which is just after that of its version.
		return distance.Abs() < time.Second
	default: // Since 2d8a7d4, export prints microseconds.
		return distance == 0 || command == "export" && distance.Abs() < time.Microsecond
	}
}
