package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
)

func parseReplicaConfig(arguments []string) (node.Config, error) {
	parsed, err := newTestParser().Parse(append([]string{"replica"}, arguments...))
	if err != nil {
		return node.Config{}, err
	}
	settings := parsed.Selected().Target.Interface().(replicaCommand).Config
	return settings.BuildNodeConfig(peer.Replica)
}

func TestAnonymousReadSetting(t *testing.T) {
	tests := []struct {
		name, file, variable string
		flags, expected      []string
		expectedError        string
	}{
		{name: "default"},
		{name: "sequence", file: `anonymous-read: [a/, "b,c/"]`, expected: []string{"a/", "b,c/"}},
		{name: "text", file: "anonymous-read: a/, b/", expected: []string{"a/", "b/"}},
		{name: "all", file: `anonymous-read: "*"`, expected: []string{""}},
		{name: "empty text", file: `anonymous-read: ""`},
		{
			name: "variable overrides file", file: `anonymous-read: "*"`, variable: "a/,b/",
			expected: []string{"a/", "b/"},
		},
		{name: "trailing comma", variable: "a/,", expected: []string{"a/"}},
		{
			name: "flags override variable", variable: "*",
			flags: []string{"--anonymous-read=a/", "--anonymous-read=b/"}, expected: []string{"a/", "b/"},
		},
		{name: "empty flag", file: `anonymous-read: "*"`, flags: []string{"--anonymous-read="}},
		{name: "empty element", variable: "a/,,b/", expectedError: "prefix 2 is empty"},
		{name: "empty element in file", file: `anonymous-read: [""]`, expectedError: `write "*"`},
		{name: "pattern", variable: "a/*", expectedError: `write "a/"`},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv("EPILOG_CONFIG", writeConfigFile(t, t.TempDir(), "address: host:1\ndata-dir: state\n"+test.file))
			t.Setenv("EPILOG_ANONYMOUS_READ", test.variable)
			config, err := parseReplicaConfig(test.flags)
			if (err != nil) != (test.expectedError != "") ||
				err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("error = %v, expected %q", err, test.expectedError)
			}
			if !slices.Equal(config.AnonymousRead, test.expected) {
				t.Errorf("prefixes = %q, expected %q", config.AnonymousRead, test.expected)
			}
		})
	}
}
