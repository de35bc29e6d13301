package features

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
)

// commandCount is the number of calls of a command.
const commandCount = 5

func (b *benchmark) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, b.executable, arguments...)
	command.Env = append(os.Environ(), "EPILOG_ENDPOINTS="+b.replica.HTTP, "EPILOG_TOKEN="+b.cluster.AdminToken)
	return command
}

// runCommand runs epilog against the replica, and returns its output.
func (b *benchmark) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := b.buildCommand(ctx, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("epilog %s: %w: %s", strings.Join(arguments, " "), err, errorOutput.Bytes())
	}
	return output, err
}

// checkCommand requires that text occurs expectedCount times in the output.
func (b *benchmark) checkCommand(ctx context.Context, text string, expectedCount int, arguments ...string) error {
	output, err := b.runCommand(ctx, arguments...)
	return checkEqual(bytes.Count(output, []byte(text)), expectedCount, err)
}

// runUntil starts a command, and kills it once check has passed.
func (b *benchmark) runUntil(ctx context.Context, check func() error, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	command := b.buildCommand(ctx, arguments...)
	if err := command.Start(); err != nil {
		return err
	}
	err := check()
	for err != nil && syncutil.Sleep(ctx, 2*time.Millisecond) {
		err = check()
	}
	_ = command.Process.Signal(syscall.SIGKILL) // If it has exited, check has the error.
	_ = command.Wait()
	return err
}

func (b *benchmark) measureRender(ctx context.Context) {
	count := commandCount
	// Each case must print text once for each key.
	measureRender := func(name, prefix, text string, arguments ...string) {
		b.measure("render-"+name, count, func(i int) error {
			path := b.getPath(fmt.Sprint(name, i))
			defer os.Remove(path)
			_, err := b.runCommand(ctx, append([]string{"render", "--once", "--prefix", prefix, "-o", path},
				arguments...)...)
			output, readErr := os.ReadFile(path)
			return checkEqual(bytes.Count(output, []byte(text)), b.keyCount, errors.Join(err, readErr))
		})
	}
	measureRender("haproxy-map", routePrefix, "pool-", "--format", "haproxy-map")
	measureRender("haproxy-ip-map", blockPrefix, " 1\n", "--format", "haproxy-ip-map")
	measureRender("nginx-map", routePrefix, "pool-", "--format", "nginx-map", "--nginx-ignore-case")
	measureRender("nginx-geo", blockPrefix, ";\n", "--format", "nginx-geo")
	for _, t := range []struct{ name, prefix, text, body string }{
		{"template", routePrefix, "pool-", "{{.Key}} {{.Value}};"},
		{"template-quoted", routePrefix, "pool-", "{{nginx .Key}} {{nginx .Value}};"},
		{"template-printf", routePrefix, "pool-", `{{printf "%-40s %s" .Key .Value}};`},
		{"template-json", poolPrefix, "upstream", "{{$pool := fromJSON .Value}}upstream {{.Key}} { " +
			`{{range $pool.servers}} server {{.}} {{printf "weight=%v" $pool.weight}};{{end}} }`},
	} {
		path := b.writeFile(t.name+".tmpl", []byte("{{range .Items}}"+t.body+"\n{{end}}"))
		measureRender(t.name, t.prefix, t.text, "--template", path)
	}
}

// measureCopies times what copies or checks the whole state.
func (b *benchmark) measureCopies(ctx context.Context) {
	count := commandCount
	measureCommand := func(name string, getArguments func(iteration int) []string) {
		b.measure(name, count, func(i int) error {
			_, err := b.runCommand(ctx, getArguments(i)...)
			return err
		})
	}
	b.measure("list", count, func(int) error { return b.checkCommand(ctx, "\n", b.keyCount, "list", poolPrefix) })
	b.measure("export", count, func(int) error { return b.checkCommand(ctx, "\n", b.keyCount, "export", poolPrefix) })
	measureCommand("verify", func(int) []string { return []string{"verify"} })

	getPath := func(name string, iteration int) string { return b.getPath(fmt.Sprint(name, "-", iteration)) }
	measureCommand("backup", func(i int) []string { return []string{"backup", "-o", getPath("backup", i)} })
	measureCommand("backup-verify", func(i int) []string { return []string{"backup", "verify", getPath("backup", i)} })
	measureCommand("backup-restore-plan", func(i int) []string {
		return []string{"restore", "plan", getPath("backup", i), "-o", getPath("plan", i), "--yes"}
	})
	measureCommand("backup-restore", func(i int) []string {
		return []string{
			"restore", getPath("backup", i), "--plan", getPath("plan", i), "--yes", "--data-dir", getPath("voter", i),
			"--config", b.getPath("cluster/config/nodes/voter-1/epilog.yaml"), "--witness", getPath("witness", i),
		}
	})
	index := b.readIndexHeader(ctx, "Epilog-Index")
	b.measure("archive", count, func(i int) error {
		return b.runUntil(ctx, func() error {
			// The name of an object has the index at its end. The patterns are valid.
			checkpoints, _ := filepath.Glob(getPath("archive", i) + "/checkpoint/*/*")
			newest, _ := filepath.Glob(fmt.Sprintf("%s/*/*/????-%x-*", getPath("archive", i), index))
			return checkEqual(len(checkpoints) > 0 && len(newest) > 0, true, nil)
		}, "archive", "-o", getPath("archive", i), "--segment-interval", "1s")
	})
	measureCommand("archive-restore-plan", func(i int) []string {
		return []string{
			"restore", "plan", "--archive", getPath("archive", i), "--at", "latest",
			"-o", getPath("archive-plan", i), "-y",
		}
	})

	address := fmt.Sprint("127.0.0.1:", b.basePort+2*devcluster.PortsPerNode)
	for _, follower := range []struct{ name, scope string }{
		{"follower-copy", ""}, {"follower-copy-scoped", routePrefix},
	} {
		token, err := b.runCommand(ctx, "token", "create", follower.name, "--join", b.replica.Name, "--read",
			follower.scope, "--yes")
		b.err = cmp.Or(b.err, err)
		tokenPath, route := b.writeFile(follower.name+".token", token), b.routes[len(b.routes)-1]
		b.measure(follower.name, count, func(i int) error {
			defer os.RemoveAll(getPath(follower.name, i))
			return b.runUntil(ctx, func() error {
				value, err := b.callHTTP(ctx, http.MethodGet, address, "/v1/kv/"+route.Key, nil)
				return checkEqual(string(value), route.Value, err)
			}, "follower", "--upstream", b.replica.HTTP, "--token-file", tokenPath, "--http", address,
				"--data-dir", getPath(follower.name, i), "--name", fmt.Sprint(follower.name, i), "--ephemeral", "1s")
		})
	}
}

// measureRuleSets changes the data, so it runs last. Each write is followed by a read of its result.
func (b *benchmark) measureRuleSets(ctx context.Context) {
	count := commandCount
	write := func(expected item, arguments ...string) error {
		if _, err := b.runCommand(ctx, append(arguments, "--yes", "--wait", "--site", b.replica.Name)...); err != nil {
			return err
		}
		value, err := b.callHTTP(ctx, http.MethodGet, b.replica.HTTP, "/v1/kv/"+expected.Key, nil)
		return checkEqual(string(value), expected.Value, err)
	}
	// measureWrites gives each call a file of its own, and returns the first item of each.
	measureWrites := func(name string, generate func(int) []item, arguments ...string) (firstItems []item) {
		var paths []string
		for i := 0; i < count && b.selection.MatchString(name); i++ {
			items := generate(i + 1)
			paths, firstItems = append(paths, b.writeItems(fmt.Sprint(name, i), items)), append(firstItems, items[0])
		}
		b.measure(name, count, func(i int) error { return write(firstItems[i], append(arguments, paths[i])...) })
		return firstItems
	}
	const stride = 100
	changedPath := b.writeItems("changed", b.generateItems(poolPrefix, 1, stride))
	b.measure("diff", count, func(int) error {
		return b.checkCommand(ctx, ".example.com", 2*((b.keyCount+stride-1)/stride), "diff", "--prefix", poolPrefix,
			changedPath, "--json")
	})
	measureWrites("apply-1%", func(i int) []item { return b.generateItems(poolPrefix, i, stride) },
		"apply", "--prefix", poolPrefix)
	firstItems := measureWrites("apply-all", func(i int) []item { return b.generateItems(poolPrefix, 100+i, 1) },
		"apply", "--prefix", poolPrefix)
	if len(firstItems) > 0 {
		b.measure("apply-all-rollback", count-1, func(i int) error {
			return write(firstItems[count-2-i], "rollback", "--prefix", poolPrefix, "--to", "previous")
		})
	}
	var paths []string
	for i := range count {
		paths = append(paths, b.writeAddresses(i+1))
	}
	b.measure("apply-addresses", count, func(i int) error {
		return write(item{blockPrefix + b.getAddress(0, i+1), "1"}, "apply", "--prefix", blockPrefix, paths[i])
	})
	measureWrites("import", func(i int) []item {
		return b.generateItems(fmt.Sprint("import/", i, "/"), 0, 1)
	}, "import")
	measureWrites("import-non-atomic", func(i int) []item {
		return b.generateItems(fmt.Sprint("stream/", i, "/"), 0, 1)
	}, "import", "--non-atomic")
	b.measure("history", count, func(int) error {
		_, err := b.runCommand(ctx, "history", "--prefix", poolPrefix)
		return err
	})
}
