package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestGitExampleReviewsAndPublishesInStages(t *testing.T) {
	requireProgram(t, "git")
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	cluster.RequireSuccess("site", "label", "replica-1", "ring=canary")
	reviewToken := strings.TrimSpace(cluster.RequireSuccess("token", "create", "routes-review", "--read", "routes/"))
	publishToken := strings.TrimSpace(cluster.RequireSuccess("token", "create", "routes-publish", "--write", "routes/"))
	repository := filepath.Dir(cluster.WriteFile("routes.yaml", "api: blue\nshop: blue\nwww: blue\n"))
	cluster.RequireSuccess("apply", "--prefix", "routes/", filepath.Join(repository, "routes.yaml"))
	requireExit := func(token string, exitCode int, expectedText string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir, command.Env = repository, []string{
			"PATH=" + filepath.Dir(testcluster.GetExecutable()) + ":" + os.Getenv("PATH"),
			"EPILOG_ENDPOINTS=" + cluster.Nodes[0].HTTP, "EPILOG_TOKEN=" + token,
		}
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != exitCode || !strings.Contains(string(output), expectedText) {
			t.Fatalf("%q: %v, expected exit code %d and %q in:\n%s", arguments, err, exitCode, expectedText, output)
		}
		return strings.TrimSpace(string(output))
	}
	requireExit("", 0, "", "git", "init")
	commitRoutes := func(routes, subject string) (tag string) {
		cluster.WriteFile("routes.yaml", routes)
		requireExit("", 0, "", "git", "add", "routes.yaml")
		requireExit("", 0, "", "git", "-c", "user.name=ci", "-c", "user.email=ci@example.com", "commit", "-m", subject)
		return "git-" + requireExit("", 0, "", "git", "rev-parse", "--short=12", "HEAD")
	}
	review := []string{getExamplePath("git-ci/review.sh"), "routes/", "routes.yaml"}
	publish := []string{
		getExamplePath("git-ci/publish.sh"), "routes/", "routes.yaml", "ring=canary:200ms",
		`test "$(epilog get routes/shop --as-site "$EPILOG_ROLLOUT_SITES")" = green`,
	}

	tag := commitRoutes("api: blue\nshop: green\nwww: blue\n", "--move $(shop) "+strings.Repeat("é", 3000))
	requireExit(reviewToken, 0, "\n    -blue\n    +green\n", review...)
	requireExit(reviewToken, 5, "", publish...)
	requireExit(publishToken, 0, "is applied at all 3 nodes", publish...)
	requireExit(publishToken, 0, "", publish...) // A repeated job.
	cluster.RequireExit(0, tag, "history", "--prefix", "routes/")
	cluster.RequireExit(0, "--move $(shop)", "history", "--prefix", "routes/")

	commitRoutes("api: blue\nshop: broken\nwww: blue\n", "Break the shop")
	requireExit(publishToken, 9, "", publish...)
	commitRoutes("api: blue\n", "Truncate the file")
	requireExit(publishToken, 6, "--yes", publish...)
	cluster.RequireExit(0, "green", "get", "routes/shop", "--as-site", "replica-1")

	cluster.RequireSuccess("freeze", "--prefix", "routes/")
	requireExit(reviewToken, 6, "frozen", review...)
}
