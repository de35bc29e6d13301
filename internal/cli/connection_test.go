package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestTokenFlagTakesPrecedenceOverTheFileVariable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("from-file\n"), 0o600))
	for _, test := range []struct{ token, tokenVariable, fileVariable, expected string }{
		{"from-flag", "", path, "from-flag"},
		{"from-flag", "from-variable", path, "from-flag"},
		{"from-flag", "", "", "from-file"},
		{"from-variable", "from-variable", path, "from-file"},
		{"", "", path, "from-file"},
	} {
		t.Setenv("EPILOG_TOKEN", test.tokenVariable)
		t.Setenv("EPILOG_TOKEN_FILE", test.fileVariable)
		flags, config := clientFlags{Token: test.token, TokenFile: path}, client.Config{Token: test.token}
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
