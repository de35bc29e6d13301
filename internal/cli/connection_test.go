package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestTokenFlagTakesPrecedenceOverTheFileVariable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("from-file\n"), 0o600))
	for _, test := range []struct {
		arguments                             []string
		tokenVariable, fileVariable, expected string
	}{
		{[]string{"--token", "from-flag"}, "", path, "from-flag"},
		{[]string{"--token", "from-flag"}, "from-variable", path, "from-flag"},
		{[]string{"--token", "from-flag", "--token-file", path}, "", "", "from-file"},
		{nil, "from-variable", path, "from-file"},
		{nil, "", path, "from-file"},
	} {
		t.Setenv("EPILOG_TOKEN", test.tokenVariable)
		t.Setenv("EPILOG_TOKEN_FILE", test.fileVariable)
		var flags clientFlags
		_, err := kong.Must(&flags).Parse(test.arguments)
		testutil.RequireNoError(t, err)
		config := client.Config{Token: flags.Token}
		testutil.RequireNoError(t, flags.readCredentials(&config))
		token := config.Token
		if config.GetToken != nil {
			token = config.GetToken()
		}
		if token != test.expected {
			t.Errorf("%+v: token %q", test, token)
		}
	}
}
