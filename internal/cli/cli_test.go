package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
)

var (
	examplePattern = regexp.MustCompile(`(?m)^\t(?:.*\| )?epilog ([^|<>\n]*)`)
	wordPattern    = regexp.MustCompile(`'[^']*'|\S+`)
)

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"voter-1", "fra-1"} {
		writeConfigFile(t, name, "address: 127.0.0.1:1")
	}
	for _, command := range newTestParser().Model.Leaves(false) {
		examples := examplePattern.FindAllStringSubmatch(strings.ReplaceAll(command.Detail, "\\\n", ""), -1)
		if len(examples) == 0 {
			t.Errorf("%s has no example", command.FullPath())
		}
		for _, example := range examples {
			parsed, err := newTestParser().Parse(wordPattern.FindAllString(example[1], -1))
			if err != nil || parsed.Selected().FullPath() != command.FullPath() {
				t.Errorf("example %q does not select %s: %v", example[1], command.FullPath(), err)
			}
		}
	}
}

func writeConfigFile(t *testing.T, directory, content string) string {
	t.Helper()
	path := filepath.Join(directory, bundle.ConfigFile)
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFlagOverridesVariableOverridesFile(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("EPILOG_CONFIG", writeConfigFile(t, directory,
		"address: file:1\nregion: file\nfailure-domain: file\ndata-dir: state\nlog-retention: 90s\nuplink-mbit: "+
			"50\nserve-stale-on-start: true\n"))
	t.Setenv("EPILOG_REGION", "variable")
	t.Setenv("EPILOG_FAILURE_DOMAIN", "variable")
	parsed, err := newTestParser().Parse([]string{"replica", "--failure-domain", "flag"})
	if err != nil {
		t.Fatal(err)
	}
	settings := parsed.Selected().Target.Interface().(replicaCommand).Config
	actual, err := settings.BuildNodeConfig(peer.Replica)
	expected := node.Config{
		Role: peer.Replica, BundleDirectory: directory, DataDirectory: filepath.Join(directory,
			"state"), Address: "file:1",
		Region: "variable", FailureDomain: "flag", LogRetention: 90 * time.Second, UplinkBytesPerSecond: 6_250_000,
		ServeStaleOnStart: true,
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("configuration = %+v, error = %v, expected %+v", actual, err, expected)
	}
}

func TestTLSErrorsNameTheirRemedy(t *testing.T) {
	secured, plain := httptest.NewTLSServer(http.NotFoundHandler()), httptest.NewServer(http.NotFoundHandler())
	defer secured.Close()
	defer plain.Close()
	for endpoint, expected := range map[string]string{
		secured.URL: "--tls-ca", "https://" + plain.Listener.Addr().String(): "has no TLS",
	} {
		var stderr strings.Builder
		Run(t.Context(), []string{"get", "a", "--endpoints", endpoint, "--retry-timeout", "0s"}, nil, io.Discard,
			&stderr)
		if !strings.Contains(stderr.String(), expected) {
			t.Errorf("error for %s = %q, expected the text %q", endpoint, stderr.String(), expected)
		}
	}
}

func newTestParser() *kong.Kong {
	return newParser(context.Background(), &console{stdout: io.Discard, stderr: io.Discard})
}
