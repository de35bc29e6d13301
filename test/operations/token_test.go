package operations

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestTokenExpiryEndsAWatchAtANodeWithoutVoters(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	secret := strings.TrimSpace(cluster.RequireSuccess("token", "create", "bot", "--write", "a/"))
	flags := []string{"--token", secret, "--endpoints", cluster.Nodes[1].HTTP}
	cluster.RequireSuccess(append([]string{"put", "a/1", "1"}, flags...)...)
	watch := cluster.StartCommand("", append([]string{"watch", "a/"}, flags...)...)
	cluster.RequireSuccess("wait", cluster.RequireCommit("token", "rotate", "bot", "--grace", "2s"))
	cluster.Nodes[0].Kill()
	if result := watch.Wait(); result.ExitCode != 5 || !strings.Contains(result.Stderr, "expired at") {
		t.Errorf("the watch ended with %+v, expected the expiry", result)
	}
}

func TestTokenRotation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	runTokenCommand := func(arguments string) string {
		return strings.TrimSpace(cluster.RequireSuccess(strings.Fields("token " + arguments)...))
	}
	requireAccess := func(exitCode int, secrets ...string) {
		t.Helper()
		for _, secret := range secrets {
			cluster.RequireExit(exitCode, "", "put", "a/1", "1", "--token", secret)
			cluster.RequireExit(exitCode, "", "get", "a/1", "--token", secret)
			cluster.RequireExit(5, "", "put", "b/1", "1", "--token", secret)
		}
	}
	first := runTokenCommand("create bot --write a/ --expires-in 90d")
	requireAccess(0, first)
	second, third := runTokenCommand("rotate bot"), runTokenCommand("rotate bot")
	requireAccess(0, first, second, third)
	tokens, err := cluster.NewClient().ListTokens(t.Context())
	if err != nil || len(tokens) != 2 || tokens[1].ExpiresAt.Sub(tokens[1].CreatedAt).Hours() != 90*24 ||
		tokens[1].PreviousExpiresAt.IsZero() {
		t.Errorf("tokens = %+v, %v; expected one for bot, with its lifetime and a previous secret", tokens, err)
	}
	runTokenCommand("revoke bot --previous")
	requireAccess(5, first, second)
	requireAccess(0, third)

	expired := runTokenCommand("rotate bot --grace 0 --expires-in 1ms")
	requireAccess(5, third, expired)
	cluster.RequireExit(0, "(expired)", "token", "list")
	renewed, newest := runTokenCommand("rotate bot --expires-in 1h"), runTokenCommand("rotate bot")
	requireAccess(0, renewed, newest)
	runTokenCommand("revoke bot")
	requireAccess(5, expired, renewed, newest)

	cluster.RequireExit(2, "positive duration", "token", "create", "zero", "--read", "a/", "--expires-in", "0")
	runTokenCommand("create temporary --admin --expires-in 1h")
	cluster.RequireExit(2, "does not expire", "token", "revoke", "admin")
	cluster.RequireExit(2, "does not expire", "token", "rotate", "admin", "--expires-in", "1h")
	cluster.RequireSuccess("token", "list", "--token", runTokenCommand("rotate admin --grace 0"))
	cluster.RequireExit(5, "", "token", "list")
}
